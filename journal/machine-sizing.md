# Sizing machines for the peak

## Problem

The peak needs a p99 of 30 ms on virtual machines whose traffic passes a user-space tunnel. The round trip between idle
machines is 2 to 3 ms, and a login on new connections takes four. Every trial below is a single run with new connections;
[measurements-over-tls.md](measurements-over-tls.md) has the commands and the final runs.

## Trials without a profile

| Trial | Result |
|---|---|
| One node of 8 vCPUs per operator, 7,500 logins/s | Tunnels at 80 to 94% of a core, generators saturated; 3.9% of logins failed |
| The same at 2,500 logins/s | p50 18 ms, p99 49 ms |
| The same at 1,200 logins/s | p50 13 ms, p99 26 ms |
| 2,500 logins/s, with idle-priority busy loops that keep the vCPUs from halting | Worse: p50 rose from 13 to 33 ms |
| Ten nodes of 4 vCPUs per operator, 30,000 logins/s | No failure; p50 101 ms, p99 262 ms, worst 5 s p99 968 ms |

## Where the time goes

The kernel's `schedstat` gives each thread's running time and its time in the run queue. One node of 4 vCPUs per operator and
six generators of 4 vCPUs, at commit `af2284f`. CPU is in percent of one core, and latencies are one generator's.

| Logins/s per node | Node's threads | Tunnel and kernel workers | Workers' time in the run queue | p50, ms | p99 of each 5 s, ms |
|---|---|---|---|---|---|
| 300 | 44 | 44 | 2 | 12 | 17 to 20 |
| 750 | 69 | 73 | 9 | 13 | 19 to 20 |
| 1,500 | 103 | 104 | 35 | 16 | 24 to 31 |
| 2,000 | 121 | 122 | 62 | 18 | 29 to 34 |
| 3,000 | 153 | 126 | 105 | 40 | 62 to 119 |

The tunnel costs as much as the node, and both compete for the same cores. A login is nine packets at each operator, which is
the minimum for TCP, TLS 1.3 and two requests. Once the machine is half busy, every packet waits for a core several times.

The tunnel also batches per pair of machines, so its cost per packet rises with the number of peers. At the final size, with
1,500 logins/s per node from 58 generators, it took 127 to 134% of a core where six generators had needed 104%.

In the final peak run, the sampled nodes answered 99% of starts within 5 to 20 ms and of finishes within 5 to 10 ms. The 58
generators shared those nodes, yet their own p99 ranged from 36 to 112 ms, so most of the tail arises on their machines.

## Decision

Twenty nodes of 4 vCPUs per operator and 58 generators of 6 vCPUs: 748 vCPUs. The table suggested that 750 logins/s per node
and 125 per 4 generator vCPUs would reach 30 ms, which is about 1,760 vCPUs in all. A later small run at those rates with a pause had
a p99 of 29 ms, but 34 ms in its worst 5 s, so even that size would miss. On a physical network the tunnel's half of the cost should
disappear, but that is not measured.

## The peak on a smaller cluster

The peak was repeated at `f83f20e`, after [the commit and wake-up limits](node-cpu.md), on 576 vCPUs because no more were available.
Size, code and build profile (`production`) all changed, so the difference cannot be assigned to one of them.

| Commit | Nodes per operator; generators | Logins/s per node | p50 | p99 | p99.9 | Worst 5 s p99 | Change p99 |
|---|---|---|---|---|---|---|---|
| `106b6b0` | 20; 58 | 1,500 | 22 | 78 | 114 | 116 | 142 |
| `f83f20e` | 15; 46 | 2,000 | 30 | 105 | 183 | 262 | 202 |

Two sampled nodes used 102 to 124% of a core in their three workers, 7 to 10% in the log thread, and 138 to 159% in the tunnel and the
kernel's workers. They made 334 commits a second and answered 99% of starts within 10 to 20 ms. Among 14 sampled generators, p99 ranged
from 53 to 215 ms, and their worst intervals fell at different times, so the spikes again arise on single machines. The worst 5 s were
at the end of the run, not during the pause.

## A thousand machines

On 1,000 one-core machines, a node had 93 peer machines and sent them 13 KB/s, against 9 and 7 KB/s in a cluster of 20 nodes with
the same load per node. Each second a node sent one heartbeat to a random node of its own operator, and an idle connection stays
open for a minute. So nearly every such heartbeat paid for a TLS handshake. The simulator's test had passed because it counted
requests, and peers at other operators only.

| Option | Verdict |
|---|---|
| Keep it | Bounded near 120 connections, but wasteful |
| Neighbors at power-of-two distances | Connections grow with the logarithm of the size (reasoned) |
| A ring and a de Bruijn graph: three fixed neighbors | Chosen: constant degree, logarithmic diameter |

The test now counts all peers, with 8 and 200 nodes per operator. The fix was not measured on 1,000 machines.

## Wrong guesses

- I took wake-ups from halted vCPUs for the main cost at low load. Preventing the halts doubled the latency.
- I took the tunnel's main thread for the only limit, and so chose more and smaller nodes. Its other threads and the kernel's
  workers cost more than that thread, and more machines make each packet dearer.
- I then took queueing at the nodes for the cause of the tail. With 1,500 logins/s per node it is the smaller part.
- I expected a one-core machine to carry 700 logins/s. It carries 400: near saturation the host took 28% of its core, the
  tunnel 46% and the node 24%.
