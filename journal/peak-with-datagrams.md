# The peak on twenty vCPUs per operator

This is the record of release 0.2.0. [holding-the-peak.md](holding-the-peak.md) continues it.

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

The last three rows are one generator's view, and those runs were stopped after 290 s. [The last section](#figures-published-with-release-020) has the five other runs and the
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

## Figures published with release 0.2.0

### Logins on separate machines

**On separate machines, twenty vCPUs per operator did not carry the design peak of 30,000 logins/s.** They carried 15,000 with one operator paused and a p99
under 300 ms throughout. This release has not been measured on more vCPUs. These runs precede its present [overload control](#overload),
so the failures at 30,000 logins/s include a collapse that may no longer occur. The present code has run the peak only [at a tenth of its size](#a-tenth-of-the-peak-on-one-machine).

Each row is one run. Every login uses a new client, and one operator is paused for 60 s. The workload is `peak.toml` without its busy
accounts. The machines' traffic passes through user-space tunnels, which take much of their CPU. No run had a wrong result or
violated a promise about guesses or writes.

    splitpass-bench preload --accounts 40000000 --seed 1 --bulk --shard I/COUNT
    splitpass-bench load --workload FILE --rate 10000,RATE --duration 5,120 --transport datagram --shard I/COUNT --start-at TIME

Commit `c059505`, four nodes of 5 vCPUs per operator, 40 million accounts, 500 changes/s, 125 s. Times are in ms.

| Datagrams | Logins/s | Failed | p50 | p99 | Worst 5 s p99 | Change p99 | Target at 30,000/s |
|---|---|---|---|---|---|---|---|
| Operators at 10, 20, 35, 50 and 100 ms, 0.05% loss, the nearest paused | 15,000 | None | 107 | 180 | 215 | 614 | 300 in every 5 s |
| Local network | 20,000 | 4 of 2.45 million | 22 | 233 | 1,156 | 421 | 30 in every 5 s |
| 50 ms to every operator | 30,000 | 6.9% | 912 | | | | 125 |

![Latency over time in the first run](images/paused-operator-0.2.0.svg)

Commit `ccd6aed`, three nodes and 20 vCPUs per operator, 39 million of the accounts, all rates in proportion, 200 s:

| Carrier | Logins/s | Failed | p50 | p99 | Worst 5 s p99 | Change p99 | Target at 30,000/s |
|---|---|---|---|---|---|---|---|
| Datagrams, 50 ms to every operator | 20,000 | 18 of 4 million | 114 | 289 | 3,575 | 705 | 125 |
| Relays with 128 vCPUs in all, 8 ms from clients and 45 ms from operators | 10,000 | None | 142 | 183 | 206 | 413 | 170, with 64 vCPUs |

[journal/peak-with-datagrams.md](peak-with-datagrams.md) has every run and the profile.

### A tenth of the peak on one machine

**These runs do not show that the peak's targets are met.** They scale both `peak.toml` and the cores by a tenth: 3,000 logins/s and 50 changes/s, on one
node of two pinned AVX2 cores per operator. All processes share one 32-core machine and its disk, and all traffic is on loopback. Its kernel has
no `netem`, so no run has network delay or loss. No run had a wrong result or violated a promise.

    scripts/measure-peak datagram --cores-per-node 2 --duration 600
    scripts/measure-peak relay --cores-per-node 2 --relay-core-count 6 --duration 600
    scripts/measure-peak flood --cores-per-node 2 --accounts 400000

Each row is one run of ten minutes, with one operator paused from 180 to 240 s. Steal is the share of the machine's CPU time that the hypervisor took. Times are in ms.

| Carrier | Commit, accounts | Steal | Failed of 1.8 million | p50 | p99 | Worst 5 s p99 | The same from 180 s on | Change p99 |
|---|---|---|---|---|---|---|---|---|
| Datagrams | `e54cbfd`, 2 million | 3% | None | 7.9 | 33 | 61 | 25 | 110 |
| Datagrams | `c5e1945`, 1 million | 3% | None | 7.6 | 53 | 705 | 27 | 157 |
| A relay with TLS on 6 cores | `c5e1945`, 1 million | Under 0.1% | None | 16 | 24 | 33 | 33 | 48 |

Both runs by datagram miss the local target of 30 ms in every 5 s. They miss it in their first minutes, which began with 35 s of steal at up to 25 and 32%.
A run of 100 s without steal met it, with 23 ms. No change failed. A login cost each node 400 to 410 us by datagram, which is 61% of its cores. Through the
relay it cost each node 355 us and the relay 880 us.

The flood adds 9,000 stuffing attempts a second for 60 s, and 100 returning devices a second for all 90 s. No operator is paused. Each row has three runs, at those two commits.

| Steal | Returning devices that failed, of 9,000 | Their p99, ms | Logins without a token that succeed in the flood | Changes that failed, of 4,500 | Failed from 2 s after the end, of 54,000 |
|---|---|---|---|---|---|
| Up to 1.2% | None | 35 to 42 | 85 to 87% | 86 to 90 | None |
| 17 to 26% | None | 131, 374 and 2,554 | 48 to 66% | 302 to 526 | 24, 2,174 and 4,234 |

The first row meets the targets of 300 ms and of no failure after 2 s. The second misses them, apart from one p99, and two of its runs had failures before the
flood too: this size has no margin for losing a quarter of its CPU. A node's anonymous memory reached 409 MiB. Its data directory held 700 to 764 MiB before the flood, and at most 812.

### Overload

`scripts/measure-overload 3500` at commit `b4205f3`: five nodes of one AVX2 core each on an idle machine, three runs. Other runs on such
machines measured their capacity as 2,500 to 4,000 logins/s, mostly 3,500, so the percentages of 3,500 are uncertain by a seventh or more.
Goodput counts successful logins, and stuffing attempts that three operators evaluate within 200 ms. Before and after each overload there are 1,750 logins/s.

| Load | Goodput per second | Target | Logins without a token that succeed | Returning devices' p99, ms | Failed from 2 s after the end, of 14,000 |
|---|---|---|---|---|---|
| 10,500 logins/s that retry, for 16 s | 2,830, 3,170 and 3,640: 81% or more | 85% | 27 to 35% | 60 to 67 | 0, 0 and 1 |
| 10,500/s with stuffing, for 12 s | 4,220 to 4,460 | 85% | 89 to 90% | 27 to 29 | 0 |
| 35,000/s with stuffing, for 12 s | 3,150 to 3,200: 90% | 60% | 57 to 60% | 128 to 169 | 0 |

Every login of a returning device succeeded, and no result was wrong. The targets are not met in every run. One at `24c1b04`, without link-time
optimization, measured its own capacity as 3,500. It reached 70% in the first row, and a p99 of 367 ms in the third, where the target is 300. A stuffing attempt costs less than a login. The successes without a token include retries after the flood's end.

**Recovery needs spare capacity.** On separate machines at 80% of their capacity, logins went on failing for 15 s after a flood, and at 56% for 2 to 5 s.
Those were single runs at `dd410ca`, on nodes of 2 vCPUs. The peak with 90,000 stuffing attempts a second has not been repeated on 20 vCPUs per operator since it collapsed at `c059505`.
In that run a node's anonymous memory reached 1.1 GB, and its data directory stayed under 17 GB.
[journal/overload-control.md](overload-control.md) has the other runs and the profile.

### Processor time against `opaque-ke`

Cells give the median and the range of alternating runs. A ratio above 1 means that Splitpass uses less.

    splitpass-bench compare
    splitpass-bench compare --whole-node --accounts 100000 --run-seconds 4

| Cryptography | IFMA | AVX2 | Portable | Target |
|---|---|---|---|---|
| An operator's login, in batches of eight | 6.8 (6.5-7.1) | 2.25 (2.18-2.53) | 0.90 (0.86-0.90) | 4 with IFMA and 2 with AVX2: met |
| The same, one login alone | 2.63 (2.51-2.68) | 1.45 (1.39-1.52) | 0.84 (0.82-0.86) | The same: missed |
| A client's login, against five of `opaque-ke` | 6.2 (5.9-6.5) | 3.1 (2.8-3.3) | 1.66 (1.61-1.73) | 2: met with IFMA and AVX2 |

This table is from five runs with the cryptography of commit `2a05265`, by thread CPU time, on one loaded Zen 5 machine where `opaque-ke` took 344 to 444 us.
An operator's login includes the HPKE decapsulation of its sealed channel, while `opaque-ke`'s includes no TLS handshake. Neither
client's time includes a channel. [journal/avx2-lanes.md](avx2-lanes.md) has the cost of each part.

A whole node has one worker at 85% of a core, and serves new clients by datagram on loopback. Its peers are a server of `opaque-ke`, axum
and rustls on new connections, and `opaque-ke`'s cryptography alone. Times are CPU per login in us, from three runs. The IFMA machine was busy, and the AVX2 machines were idle.

| Back end | Node | `opaque-ke` server | Ratio | `opaque-ke` alone | Ratio |
|---|---|---|---|---|---|
| IFMA; `264fe3f`, 50,000 accounts | 147 (146-149) | 720 (716-755) | 4.91; the target of 5 is missed | 292 (265-294) | 1.99; the target of 2 is missed |
| AVX2; `e54cbfd` | 254 (253-285) | 712 (699-716) | 2.81; the target of 2.5 is met | 269 (269-273) | 1.06 |
| AVX2; `c5e1945` | 256 (233-258) | 672 (662-748) | 2.63 | 274 (270-275) | 1.07 |

These ratios need a busy node, which fills its batches. [journal/node-cpu.md](node-cpu.md) has the profile and the roofline.
