# Moves that forgot attempts, or never ended

**Found by** a language model that read commits 5ec776ff and 3b2734c2. Faults 3 and 5 were found during the fix.

Two liars report no attempt, so a guess that they share with one honest operator is only on that operator's node. A flood can make the node slow, and a balancer then moves
its partitions. The tests in `tools/sim/tests/simulation/recovery/resharding/placement.rs` fill one operator's 8 open entries, move the partition, and guess again.

| | Fault | Before | Fix |
|---|---|---|---|
| 1 | The successor fetched only the predecessor's first 1 MiB of attempts. | 8 more guesses behind 30,000 unknown names | It copies all pages before the fence. After the fence it fetches the first page and the newer entries: two requests in place of six. |
| 2 | Any corrupt row cleared every fenced epoch, and a predecessor without one was skipped. | 8 more guesses after a corrupt row of the feed | Only lost records, Paxos state and attempts clear an epoch, and only in their partitions. A predecessor without one still gives the attempts that it has. |
| 3 | A node that had claimed and never served was the predecessor of the next claimant, as when a second balancer's placement wins. | 8 more guesses | The claimant also asks that node's predecessors, by their [links](bug-balance-02-review-of-moves.md). |
| 4 | A fenced predecessor that reported to the balancer, but whose export failed or took over 8 s, blocked the takeover for ever. | Unserved when the tests ended, after 3 and 69 minutes | See below. |
| 5 | A node that was fenced while it probed its peers for a repair kept its fenced epoch. | A source despite a lost row | The repair clears the epoch again after the probes. |

The tests of 1 to 3 now get no further guess. With a 20 ms round trip, the flooded partition is unserved for under a simulated second. Each transfer holds one page in memory.

## Bounding the wait

| Option | Result |
|---|---|
| Give up after some tries, or let the balancer list the node as lost | Rejected. A flood causes exactly those timeouts, and would free guesses. |
| Give the partition back | Not built. That is another takeover by the failing node, and needs a balancer that runs. |
| Do not fence before the copy has succeeded | Built. A predecessor whose export always fails keeps serving. |
| Double the timeout after each failure, from 8 to 64 s | Built. A predecessor that takes 20 s for each response is succeeded within three minutes. |
| Give up once the attempts have expired | Built. The bound is the attempt lifetime plus five minutes, 66.5 minutes by default. Four operators serve meanwhile. |

The wait must begin when three peers have granted the claim. If it began at the claim, a successor that is cut off at that moment would use it up while the predecessor still serves.
A predecessor that serves five minutes after the grant has heard no honest holder of the claim for that long, which the threat model already counts as a lost disk.

Copying only from the predecessor would spare the peers' pages. It was not built, because a failure of the predecessor would then put their whole copy behind the fence.

## What remains

- After a restart of either node, or with a predecessor of release 0.4.1, the whole log crosses behind the fence.
- An administrator's resharding does not wait for a predecessor, so that it can remove a dead one.
- The wait is in memory, so a restart of the successor begins it again.
- Residual evaluations do not move.

## Changed earlier

`node/src/balance/tests.rs` tests both.

- A move from a slow node ignored the lost ranges. A partition could return to a node that was listed as lost and leave it again, with a second loss in one window.
  Such partitions now stay until the loss expires.
- A node without partitions, and so without a measured cost for one, could get all of a dead node's in one step. Its steps are bounded again.
