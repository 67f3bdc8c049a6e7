# Keeping a flood's attempts

## Problem

Each unknown name became a row at a random position of LMDB. That cost a scattered insertion, a scattered deletion an hour later, and 250
bytes of a file that never shrinks. No attempt may be dropped early, since a node must not treat unknown names differently.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A smaller row in LMDB | About 150 bytes with its header and part-filled pages. The writes stay scattered, and no space returns. |
| One LMDB file per time bucket | Each needs the checks of pages, its digests and its salvage, and the writes stay scattered. |
| All attempts in sorted files | One path, but every corrupt byte would force a rebuild, and every lookup would probe dozens of filters. |
| Sorted files below LMDB, for new names only | A name that is sent twice moves to LMDB, so a flood could choose the expensive path. |
| **Sorted files during a flood, with each key in LMDB or in the files** | Chosen. Deleting the oldest file can reveal no older row. Without a flood there is no file. |

A row names its own last expiry, so the store deletes a run by the rule with which the node ignores an entry. A bound from log positions was
rejected, because it would depend on the lifetime and the clock never changing.

A row with one attempt has 58 bytes in place of 116: it stores the attempt and the expiry once. With its key, filter and index it takes 95.
Twelve buckets per lifetime would exceed 100 bytes at the worst moment, so there are twenty.

## Measurements

Five nodes of four cores on one idle machine with 32, on loopback, with a million accounts. For 70 s, 15,000 unknown names and 100 logins
a second. Three alternating runs; the third of release 0.4.1 lost much time to the host.

| | 0.4.1 | With runs, and the batch pipeline |
|---|---|---|
| Names that were evaluated in time | 55, 58, 39% | 98, 98, 96% |
| Logins that failed, of 7,000 | 1,277, 1,135, 1,327 | 0 |
| Disk per name sent | 184, 185, 166 bytes | 97, 97, 96 |
| Checkpoints, per name sent | 7, 6, 5 us | Below 1 |
| The whole node, per name sent | 225, 225, 212 us, saturated | 208, 207, 200 |
| A rebuild before the flood | 38, 39, 50 s | 22, 22, 25 |
| A rebuild after it | 51, 47, 53 s | 29, 27, 26 |

One run on four shared, busy cores had 100,000 accounts, a guess window of ten minutes, and 1,500 names and 50 logins a second for 1,400 s.
From 800 s on, the runs stayed at 97 MiB in 20 files, for 1.03 million attempts: 99 bytes each. LMDB and the anonymous memory did not grow.
All 70,000 logins succeeded. The CPU time per name went from about 250 us to 275, on a machine whose load varied by more than that.

## What is missed

- **70 us per name.** The workers take 190 of the 207, the receiver 6, the log 3, and background tasks 6. A profile of the workers is flat
  below the curve arithmetic. The store is no longer what stands in the way. At low rates the background costs 35 to 45, because each
  unconfirmed attempt is loaded and sent to four peers several times.
- **A rebuild takes twice as long from about five names per account,** by extrapolation: a name costs about a fifth of an account. In the
  long run, with ten names per account, it took 20 s in place of 2, partly because the machine was busier. Every source sends each attempt,
  and each import is a write of its own.
- **Filters under a small memory limit.** At 256 MiB a run's filter has 350 KB, which suits 1,500 names a second. Far above that, a lookup
  reads one block of most runs. The index of blocks, 0.55 bytes per attempt, is outside the budget.

## A mistake

The index held the first eight bytes of each block's first key, on the assumption that keys are hashes. A review by a model noticed that a
client chooses all 32 bytes, so that a lookup could be made to read a whole run. Blocks with one prefix are now searched by bisection.

## Two guess windows

Five nodes shared two cores of a busy machine, with 400,000 accounts and a window of ten minutes. They got 3,200 names and 50 logins a second for 1,200 s, which a short ramp
put at about half of their capacity. The first such run found [a bug](bug-flood-01-restart-stops-expiry.md). In the second, the runs stayed at 194 to 208 MiB from 800 s on, for 2.1 million attempts, and
the anonymous memory below 400 MB. An hour therefore takes about 370 MB for each 1,000 names a second.

**It does not show that logins are unharmed.** The generator's one core lagged by up to 27 s. It dropped 4,298 of 63,000 logins, and 205 more ended as `unavailable`, for a cause that was not isolated. A node's CPU time per scheduled
name was about 105 us from 300 s on, and 115 at the end.

**The rebuild took 47 s, against 18 without the flood,** with five names per account, and the sources on the same two cores. An import now writes in batches and skips repeated entries, and later
copies skip the runs that the first covered. Each source still sends every attempt, so a name costs 344 bytes and four imports. Comparing digests first would help only against a flood that reaches all operators alike.

## Two guess windows again

`scripts/measure-flood` repeats that run, and keeps each second's metrics. **The earlier run was not at half of the capacity.** Five nodes on two cores evaluated at most 3,500 to 4,300 names a second in one ramp, and up to 3,400
in a later one. A name also costs the generator 320 us, so 3,200 a second filled its one core, and the logins shared that process. They now have their own, and no login failed in any run. The 205 failures were not reproduced,
so the generator's backlog is their likely cause, and not a proven one.

Each row is one run with 50 logins a second. Builds competed for the cores, and the host took up to a sixth of their time.

| Names/s; seconds; accounts | Failed logins | Node's CPU per attempt, us | Stored names per account | Rebuild before; after, s |
|---|---|---|---|---|
| 2,000; 1,200; 280,000. Another job saturated the machine, and the generator dropped a third of the names. | 0 of 60,000 | 160, rising to 625 | 1.8 | 19.6; 53.3, void |
| **1,400; 1,200; 200,000,** with the larger scans below | 0 of 60,000 | 231 at first, 218 at the end | 4.6 | 19.3; 29.2: **1.5 times** |
| 1,500; 360; 110,000 | 0 of 18,000 | 222 to 233 | 4.9 | 11.3; 21.2: **1.9 times** |

In the second run the database stayed at 435 MB from 700 s on, and the anonymous memory at about 270 MB. It grew by 101 bytes per attempt, which confirms the sizing guide's 370 MB for each 1,000 names a second.

The rebuild's ratio follows the names per account, so **it still exceeds two above about five.** No single cause stands out. At four names per account, decoding and importing attempts is about a quarter of the claimant's
background threads, and reading runs 8% of a source's.

| Option | Why not |
|---|---|
| Export 512 rows per scan in place of 128, because each scan first reads a block of every run, and remove a partition's progress by key, which is 2% of the claimant | Built for the second run, and not kept. Its own gain was not measured, and the host's speed varied by more than the estimated tenth. |
| Round imported expiries up, so that a later source rarely rewrites the row | Entries would count for longer. |
