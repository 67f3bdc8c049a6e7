# What a password change costs a node

## Problem

A change [had cost](session-checks-and-changes.md) a node 2,270 us, against a target of 1,200, and that profile explained under half of it.

## Method

Five nodes had one core each of an AMD EPYC with IFMA, and the generator three. There were 200,000 accounts. A change's cost is the nodes' mean CPU time beyond a run with only the
logins, from each thread's `schedstat`, divided by `splitpass_adopted_records_total`. Builds ran on the machine's other cores, and identical runs differed by up to 1.5 times.

## Result

| Logins/s | Changes/s | Run | us per change |
|---|---|---|---|
| 10 | 100 | 6 s | 2,570 |
| 1,500 | 200 | 6 s without a checkpoint, before the changes below | 673, 866, 587 |
| 1,500 | 200 | The same, after them, alternately | 801, 885, 1,008 |
| **1,500** | **150** | **62 s with two checkpoints and the scrub, at 31091d5c** | **1,263, 973, 1,010** |

**The target is met in the median, but not in the worst run, and mostly by measuring beside logins.** Alone, a change pays for its own five syncs and about 45 wake-ups. Beside logins the log
syncs at its full cadence anyway. A larger store was not measured. Its checkpoints write more branch pages per change.

| Part, at 400 changes/s before the changes below | us |
|---|---|
| The login, the write's two halves and its reply, and what no row below has | about 270 |
| Peers' frames: about five `writev` calls, and as many reads | 120 |
| Verifying about eight signatures, and making two | 100 |
| Hashing states, values and the keys of the signature cache | 60 |
| Opening the share, one X25519 outside a batch | 50 |
| Looking up four copies of approvals that do not exist | 45 |
| Reading the record seven times, without its hash | 20 |
| The audit log's thread | 30 |
| Checkpoints and the scrub, from the long runs | 70, and 45 to 75 |

The cryptography, ten frames and one login add up to about 350 us, so a change costs about three times that limit. No signature is verified twice, and each write took one ballot.

## Changes

| Change | Its own gain, in the profile |
|---|---|
| A node notes which partitions hold no copy of an approval. | From 44 to 2 us. A partition's first write pays four scans, about 90 us. |
| An acceptor reads the record once per message, and a client's request once less. | From 41 to 33 us |

Neither shows in the totals, whose noise is larger. In the short runs of the third row, about half of the writes were their partition's first.

| Not built | Estimated gain, us | Reason |
|---|---|---|
| No response to an announcement | 35 | A new kind of frame, which 0.4.1 refuses |
| The wall clock in place of the thread's CPU clock, for a peer's budget | 30 | A starved thread would throttle honest peers. |
| Prepare and accept at only two peers | 80 | One slow peer would cost each write a timeout. |
| No prepare in the first ballot | 120 | Stored proposals contain their three promises, so it needs a new format and a new proof. |

## Too many changes

Five nodes shared two cores, beside 200 logins/s for 8 s. Each row is one run. No result was wrong, and no outcome unknown.

| Changes/s | Changes that succeeded | Logins that succeeded | Logins' p99, ms |
|---|---|---|---|
| 400 | All | All | 50 |
| 800 | 6,399 of 6,400 | All | 3,505 |
| 1,600, of which the generator dropped 40% | 7,151 of 7,696 | 956 of 981 | Infinite |

## Wrong guesses

I expected syncs, or signatures that are verified twice, to be the large item. There is none. My first figures beside logins were about 140 us too low, because a run of 6 s has no checkpoint.
