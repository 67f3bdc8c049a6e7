# Sizing machines for the peak

## Problem

The peak needs a p99 of 30 ms on virtual machines whose traffic passes one single-threaded tunnel each. Every trial
below is a single run with new connections; `docs/performance.md` has the commands.

| Trial | Result |
|---|---|
| One node of 8 vCPUs per operator, 7,500 logins/s | Tunnels at 80 to 94% of a core, generators saturated; 3.9% of logins failed |
| The same at 2,500 logins/s | p50 18 ms, p99 49 ms |
| The same at 1,200 logins/s | p50 13 ms, p99 26 ms, of which four round trips are 8 ms |
| 2,500 logins/s, with idle-priority busy loops that keep the vCPUs from halting | Worse: p50 rose from 13 to 33 ms |
| Ten nodes of 4 vCPUs per operator, 30,000 logins/s | No failure; p50 101 ms, p99 262 ms, worst 5 s p99 968 ms |
| 900 nodes of one vCPU | All became ready. The machines were lost before any load ran. |

## Wrong guesses

- I took wake-ups from halted vCPUs for the main cost at low load. Preventing the halts doubled the latency.
- I took the tunnel for the only limit, and so chose more and smaller nodes, at 750 logins/s per vCPU. The runs with
  low latency had 150 to 310. Queueing at the nodes is the likely cause of the miss, but no profile was taken.

The next trial should give each operator about 96 vCPUs.
