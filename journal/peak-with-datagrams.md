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
flood. No run lasted ten minutes. Neither 300,000 logins/s nor a thousand machines were tried.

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

## Wrong guesses

- I took a rehearsal of 15 s for proof. The collapse needs a stall to begin, and took up to 190 s to come.
- I expected the transport's saving on loopback to carry over. On separate machines a login cost four times as much, and 40% of that was outside the node.
- I sized for the mean load. With a collapse that sustains itself, the margin has to cover the worst second.
