# A login's CPU in the node, against its targets

## Method

One node with a million accounts on a Zen 5 machine, whose other cores ran builds. A generator that talks to this node alone sends logins with a Zipf exponent of 0.5,
and verifies every reply. Figures are microseconds of the process's CPU time per login. The host's speed varied: one binary took 68 to 105 us on an otherwise idle core.

So a change's gain comes from **two nodes that share one core at the same time**, with their data in memory, and then swap roles. That resolves about 1%.

## Results

| Work | Before (855170ec) | After | Target |
|---|---|---|---|
| The peak's mix at 12,000/s on four cores, 1.7 of them busy, IFMA | 144, 134, 151 | 138, 144, 133 | 130: **missed** |
| A plain login on one saturated core, IFMA | 84, 85, 87 | 98, 90, 107 | 85: **missed** |
| `opaque-ke`'s cryptography, just before each of those runs | 251, 236, 214 | 233, 254, 246 | 2.3 times: met, with 2.4, 2.8 and 2.3 |
| The same login with AVX2 | 170, 176, 189 | 161, 175, 141 | |
| The same with IFMA, both nodes on one core | 95, 99, 106, 93 | 90, 95, 101, 89 | |
| An unknown name after 72 s at 4,000/s, both nodes on one core | 119 | 109 | 70: **missed** |
| The median login at one node, at 5,000/s on loopback, ms | | 7.2, 7.7, 8.6 | 8: not shown for a quorum |

A later run of the second row, on a slower host, took 117 beside 294 for `opaque-ke`. The second and the fifth row disagree. I trust the fifth, which has the same host at the same time: **the gain is 4.5%.** The second also includes 6 to 9 us for checks of
an earlier flood, which a node repeats after each start. In the first row the real generator sent the changes, the typos, the botnet and 500 of the logins. The
single-node generator counts a reservation as a failure, which befell 0.1 to 0.2% of its logins. The runs were too short for a checkpoint or a scrub, which add 11 us at full size.

At full size, with 5,000 logins/s per node in the pause, a node still took 244 us. Its SIMD kernels took 41 us there, against about 28 here, so those hosts are slower.
An unknown name also costs about 10 us at the peers that are asked about it.

On a Zen 3 machine with only AVX2 and 32 cores, 855170ec and 3ab92f38 alternated three times. `opaque-ke` took 270 to 296.

| Work | Before | After |
|---|---|---|
| The peak's mix from the real generators, at 7,500/s on four cores | 352, 319, 323 | 312, 314, 279 |
| Its context switches per login | 0.54, 0.61, 0.62 | 0.30, 0.33, 0.57 |
| A plain login on one saturated core | 195, 183, 192 | 267, 166, 161 |

The host was busiest in the run with 267. The generators lagged by 0.2 to 1.6 s at p99, which fills batches and voids the latencies, so **the median login through five nodes
was not measured.** The new nodes also carry that day's other changes to admission and repair.

## Each change

| Change | Its own gain |
|---|---|
| [SIMD formulas](simd-formulas.md) | 1.4 us with IFMA and 5 with AVX2, in a microbenchmark |
| An unfinished attempt is checked without reading its log, until a proof arrives or a peer is silent | The background threads fell from 18.4 to 8.7 us per unknown name. Real and unknown accounts take the same path. |
| The memtable has 4,096 trees per table | At full size its lookups fell from 3.4% of the workers' profile to 2.5%, on different clusters |
| One lookup of a packet's channel, inline reply slots, cached metric series, an exact buffer for a row | About 2% together, as the remainder of the 4.5% |
| [Fewer wake-ups](wake-ups.md) | |
| A search of a branch by cache lines, so that its misses overlap | None, in the store's example `lookups` or at full size. Reverted. |
| A larger thread cache in jemalloc | None: 89.1 and 101.7 against 87.9 and 102.0 |
| Huge pages for the heap | 3.3%, although only 51 MB of 390 got them. Still off, for [their stalls](node-cpu.md). |
| Skipping the peers' checks for unknown names | Not built: the traffic between operators would show which accounts exist |

## What stands in the way

A profile of plain logins at 7,000/s, by the nearest function of the node:

| Part | Share | What would lower it |
|---|---|---|
| SIMD kernels | 23% | Nothing that I found |
| Two datagrams out and two in, in the kernel | 11% | The prototype spends the same 11 us |
| The log and the guard file | 7% | Only fewer commits |
| Reading and verifying one leaf, and the branches and memtable above it | 11% | Digests in memory would save the second `pread`, 1.7% |
| ChaCha20-Poly1305, scalar hashes and the token's JSON | 10% | Three hashes could move to lanes: 1% |
| Channels, handshakes, confirmations, signatures and leases | 10% | One table for confirmations and signatures: 1%, for 40 MB more |
| Checkpoints | 4% | |
| Everything else, each under 0.8% | 24% | |

Allocation is 4% and copies are 5%, spread over all rows. A cycle of the log costs [800 us](wake-ups.md) however few logins it has, which is 53 us per login at 5,000/s.
The targets for the mix and for the median pull that interval in opposite directions. An interval of 2 ms gave 7.3 to 7.4 ms and cost 4% more.

For an unknown name, the kernels are 29%, the peers' checks 7% and the store's lookups 11%.

## Wrong guess

One slot per login in place of four tables looked like the next step. The tables' own lookups are 4% of the profile. The four have different keys and lifetimes, so a slot
would still need three indexes.

## Beside release 0.4.1, on an overloaded host

`splitpass-bench one-node` is now the generator that talks to one node. The measured node had a million accounts on the disk, and its peers had theirs in memory. The versions alternated twice, after a first run of the new one
under a profiler. The other 24 cores were overloaded, and `opaque-ke`'s cryptography took 242 to 371 us in place of 233 to 254. **So these figures compare the versions, and do not replace those above.** Each is from 4 to 13 s, too short for a checkpoint.

| Work, us | 0.4.1 | Now | Target |
|---|---|---|---|
| A plain login on one saturated core | 242, 296 | 147, 130, 152 | 85: missed |
| `opaque-ke`'s cryptography, just after it | 342, 242 | 291, 285, 371 | 2.3 times: missed in two runs, with 2.0, 2.2 and 2.4 |
| The same login with AVX2 | 346, 509 | 233, 203, 246 | |
| The peak's mix at about 5,900/s on four cores, which is below half of the capacity | 333, 493 | 213, 197, 207 | 130: missed |
| A change, at 150/s beside 1,000 logins/s | 1,784, 1,741 | 809, 513, 1,372 | 1,200: missed in one run |
| A session check, at 5,000/s | 106, 141 | 37, 30, 40 | 25: missed |
| An unknown name, at 4,000/s | 192, 211 | 175, 147, 161 | 70: missed |
| The client with its verifier, at 1,000/s | 1,329, 1,212 | 1,505, 1,476, 1,128 | 600: missed |
| The median through five nodes of one core at 600/s, with 30,000 accounts on the disk, ms | 11.7, 12.4, 14.3 | 15.4, 16.7, 15.4 | 8: missed |

In the second run of 0.4.1 the node refused half of the unknown names, and fell behind the mix. In the first run of the mix the real generator lagged by 11 s. The saturating generator gave up 0.2 to 0.9% of its logins, because it repeats nothing.

**The median is worse than that of 0.4.1 in all three pairs,** while the node uses 21% of its core in place of 34%. The cause was not isolated. The read interval of 3 ms in place of 2, and the [stretched commit interval](wake-ups.md), are
the candidates. At 2,000 logins/s, the generator's three cores lagged by seconds with either version, so the median at half of the capacity is still unmeasured.

The profiles of the first run, in percent of the samples, by symbol:

| Part | Plain | Mix | Unknown name | Checks | Changes beside logins |
|---|---|---|---|---|---|
| Curve arithmetic and hashes in lanes | 33 | 28 | 31 | 21 | 21 |
| Scalar cryptography | 7 | 6 | 4 | 3 | 6 |
| The kernel | 28 | 27 | 37 | 44 | 39 |
| The node's logic | 12 | 14 | 9 | 9 | 12 |
| The store | 4 | 6 | 5 | 5 | 4 |
| Allocation and copies | 8 | 10 | 7 | 7 | 7 |
| Other libraries | 8 | 9 | 8 | 10 | 13 |

Cryptography and the kernel are 61 to 72% of each. Outside them only `memmove`, with 3 to 5%, is well above 2%, so no change was made.

## Against 0.4.1 on an idle machine

`scripts/measure-peak datagram --cores-per-node 2 --rate 4000 --duration 30 --accounts 500000` ran three times for each commit, alternately, on an idle 32-vCPU EPYC without steal. Every login succeeded.

| | a1e78021 | 9c710151 |
|---|---|---|
| A running node's CPU time per login with the peak's mix, us | 442-473 | 276-308 |
| The median before the pause, ms | 17.0, 18.1, 19.2 | 11.7, 12.2, 13.4 |
| The p99 in the pause, ms | 74, 74, 145 | 21, 22, 25 |

So the median is worse than 0.4.1's only at the low rate on the overloaded host. It still misses its target of 8 ms. The CPU time is twice the 133 to 144 us above, which had larger batches and left out checkpoints and the scrub.
