# The peak on twenty vCPUs per operator

## Problem

Release 0.1.0 carried 30,000 logins/s on [60 vCPUs per operator](measurements-over-tls.md). With sealed datagrams the target is 20, with
a p99 of 30 to 300 ms by network. On one machine a node needs 147 us per login, or 4.4 cores at the peak, so 20 looked ample. **It is not:
the target is missed.** Every trial is a single run on virtual machines whose traffic passes a user-space tunnel.

## Rehearsals, with one node per operator

| Commit | Node | Load | Result, ms |
|---|---|---|---|
| `cea76b7` | 4 vCPUs, 3 workers | 6,000/s | p50 13, p99 27 |
| `cea76b7` | The same | Also 100 changes/s | p50 31 to 75, p99 123 to 1,047 |
| `cea76b7` | 4 vCPUs, 2 workers | 6,000/s | p50 413 |
| `cea76b7` | Two relays of 6 vCPUs | 3,000/s | p99 59. At 6,000/s it collapsed. |
| `e33ef2f` | 8 vCPUs | 12,000/s with changes, for 15 s | p50 16, p99 35, no failure |

## Twenty vCPUs and 40 million accounts

| Commit | Nodes per operator | Network | Logins/s | Result |
|---|---|---|---|---|
| `ccd6aed` | 3 | Local | | Abandoned: the host took 47% of the CPU |
| `ccd6aed` | 3 | 50 ms, and unequal delays; by datagram and through relays of 128 vCPUs | 30,000 | All four collapsed before the pause, and were stopped after 150 s |
| `ccd6aed` | 3 | Unequal delays, datagrams | 20,000 | 3.6% failed, beginning with the pause |
| `ccd6aed` | 3 | Unequal delays, relays, one of them paused too | 10,000 | The result files were lost. One generator's 5 s p99 was 272 to 332 ms in a sample. |
| `25d4f2c` | 4 | Local | 30,000 | p50 about 50 ms, then a collapse after 45 s |
| `25d4f2c` | 4 | Unequal delays | 30,000 | p50 about 150 ms, then a collapse after 90 to 130 s |
| `25d4f2c` | 4 | 50 ms | 30,000 | p50 about 155 ms and p99 300 to 1,200 ms for 190 s. It collapsed in the pause, and had not recovered 35 s after it. |

The last three rows are one generator's view, and those runs were stopped after 290 s. [performance.md](../docs/performance.md) has the five other runs and the
flood. None of them lasted ten minutes. Neither 300,000 logins/s nor a thousand machines were tried.

## Where the time goes

| CPU per login at one operator, us | Node | Whole machine |
|---|---|---|
| Floor: loopback, full batches, no changes | 147 | |
| Four nodes at 20,000/s, with the changes, typos and botnet | 376 | 634 |
| Four nodes at 15,000/s | 472 | 824 |

At 634 us the peak needs 19 of the 20 vCPUs. One thread of the tunnel carries all of a machine's packets, and ran at 76 to 98% of a core
in the collapsed runs. During the flood, one machine's node used 230% of a core, and the tunnel's process 95%.

A relayed login costs a relay about 1,030 us and its tunnel 1,100 us. That is 64 vCPUs at 30,000/s with no margin.

## The collapse

Overload sustains itself. A node that sheds makes its clients retransmit and then open TLS connections. At `ccd6aed` one such node
received 55,000 packets a second for 10,000 logins, and shed 87% of them.

| Option | Result |
|---|---|
| Four smaller nodes in place of three, for one more tunnel thread | The collapse came later |
| Clients that get a hint retransmit after 1 s, and connect once ([sealed-transport.md](sealed-transport.md)) | At 50 ms and 30,000/s, 93% succeeded, but p99 passed 2 s within 20 s. The runs differ in more than this change. Under the flood it did not help. |
| Retries and handshakes rank last, and a shed client sends far fewer packets | It cured the collapse on small clusters: see [overload-control.md](overload-control.md#an-overload-that-sustained-itself). These runs were not repeated. Their generators may also have run out of ports. |

## On one machine, after the overload fixes

No separate machines were available, so `scripts/measure-peak` scales the load and the cores together. The runs used three fresh 32-core
EPYC virtual machines with AVX2 and no IFMA, and five data directories on one ext4 disk. The kernel has no `netem`, and the repository's
proxies add no delay, so **none of the runs with round trips or loss was repeated**. The workload includes the busy accounts. There was no wrong result and no violation.

The tables have every run, by its machine and the commit of its product code. The arguments are the scenario, the cores per operator, the seconds and the accounts.
Steal on A and B is the host's figure for the whole command, with the preload, and on C the script's. Times are in ms.

| Machine | Arguments | Steal | Generator lag p99 | Failed logins | p50, p99, worst 5 s | Changes: failed, p99 | Node, us per login |
|---|---|---|---|---|---|---|---|
| A, `e54cbfd` | `datagram 4 100 400000` | 3% | 5,007 | 1,827 of 600,000 | 1,685, 11,276, 14,020 | 940 of 10,000 | 437 |
| A | `datagram 2 100 400000` | 0.05% | 1.7 | None | 8.0, 13, 23 | None, 72 | 406 |
| A | `relay 2 100 400000` | 0.02% | 1.9 | None | 14, 21, 32 | None, 42 | 335, and the relay 891 |
| B, `e54cbfd` | `datagram 2 600 2000000` | 3% | 2.8 | None | 7.9, 33, 61 | None, 110 | 410 |
| C, `c5e1945` | `datagram 2 600 1000000` | 3% | 3.3 | None | 7.6, 53, 705 | None, 157 | 401 |
| C | `relay 2 600 1000000` | 0.04% | 2.1 | None | 16, 24, 33 | None, 48 | 355, and the relay 879 |

The floods lasted 60 of 90 s, on 400,000 accounts:

| Machine | Cores | Steal | Generator lag p99 | Failed before, during, for 2 s after, later | Stuffing evaluated per second | Returning: failed, p99, worst 5 s | Failed changes | Memory, MiB |
|---|---|---|---|---|---|---|---|---|
| A | 2 | 1.2% | 3.4 | 0, 26,710, 0, 0 | 3,916 | 0, 38, 43 | 90 | 409 |
| A | 4 | 0.4% | 75,467 | 0, 78,234, 3,508, 16,956 | 17,588 | 3,179 of 18,000 | 5,599 | 745 |
| B | 2 | 23% | 70 | 1,822, 94,183, 297, 24 | 1,029 | 0, 374, 691 | 510 | 359 |
| B | 2 | 17% | 1,382 | 0, 76,660, 0, 2,174 | 1,429 | 0, 2,554, 3,870 | 526 | 389 |
| C | 2 | 26% | 24 | 74, 61,922, 665, 4,234 | 1,940 | 0, 131, 237 | 302 | 386 |
| C | 2 | 0.1% | 4.7 | 0, 23,148, 0, 0 | 3,789 | 0, 42, 58 | 88 | 409 |
| C | 2 | 0.2% | 2.8 | 0, 22,686, 0, 0 | 4,008 | 0, 35, 44 | 86 | 409 |

- **The two runs on four cores measure the generators.** A login costs them 2.0 to 2.3 ms, and 6,000 a second saturate the 12 cores that remain.
- **The misses coincide with steal.** On C, the run by datagram had 25 to 32% of steal in its first 35 s and 5 to 11% in the next 25, and one generator's
  p99 exceeded 30 ms only in its first 50 s. On B it had 8 to 25% in its first 35 s, and the rest of that record was cut off. That generator's p99 exceeded 30 ms until 85 s, and once at 120 s.
  No profile was taken, and no run of ten minutes by datagram was free of steal.
- **The disk is busiest after the preload.** The five nodes wrote about 90 MB/s in the first minute of each long run, and 11 to 56 MB/s in later samples on C. That fits
  a first scrub at 16 MiB/s per node, which was not verified. The run through the relay had those writes too, and a worst interval of 30 ms during them.
- **There is no control.** Three floods at `c059505` did not start, because its generator has no `source_count`. So it is not known whether this
  setup would show that commit's collapse.
- **A node's cost is as on separate machines**: about 400 us, against 376 and 472 there. At the peak that is 12 of 20 cores. The tunnels are what this machine lacks.

`compare --whole-node --accounts 100000 --run-seconds 4` gave ratios of 2.81 on A and 2.63 on C, with no failed login.

## Wrong guesses

- I took a rehearsal of 15 s for proof. The collapse needs a stall to begin, and took up to 190 s to come.
- I expected the transport's saving on loopback to carry over. On separate machines a login cost four times as much, and 40% of that was outside the node.
- I sized for the mean load. With a collapse that sustains itself, the margin has to cover the worst second.
- I expected 32 cores to hold a fifth of the peak. The generator needs as much CPU per login as the five nodes together.
