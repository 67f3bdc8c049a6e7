# Redirected moves that forgot attempts, and copies that kept deleted credentials

**Found by** a language model that had written none of commits 63de0d37, b0d339a7 and e259abf5. Fault 1 was [known](bug-balance-01-review-of-takeovers.md).
Each fault has a simulator test that failed before its fix. A, B and C are nodes of one operator, whose 8 open entries only two liars share.

| | Fault | Before | Fix |
|---|---|---|---|
| 1 | An unfinished move went from A to B to C and back to B. B's second claim overwrote its only reference to A. | 4 more guesses | Links, below |
| 2 | No peer heard of B's claim, and C then served under the same epoch or a lower one. When the partition went to B, it still took A as its predecessor. By the code, it also got the approvals from before C. | 8 more guesses | Links, and A gives its state only to its first successor. |
| 3 | No write reached a staged copy, or a moved one that awaited its slow deletion. Both outlast the bound on [erasure](../docs/internals/storage.md#erasure). | A deleted credential stayed until the copy was deleted | The node reads the peers' feeds every 10 s, and replaces the records that it still holds. |
| 4 | A slow deletion held the flag that repairs of corrupt rows and of lost votes need. | The row was not repaired during the deletion | The deletion stops for them, as for a takeover. The lost vote has no test. |
| 5 | Recent resets in a staged copy counted against the destination's share of the ticket cap, for an hour even if the copy was abandoned. | `CapReached` with an unused share | Only those of partitions that it serves or owns count. |
| 6 | Since commit 760dea03, a stalled login asked one random operator for the placements, once. With two replaced nodes, an operator that refused the start and then fell silent ended the login, although four served. Its reply also stopped the search among the siblings. | 6 of 12 logins by datagram failed | It asks up to three operators, 1.5 s apart. The cost at full size is not measured. |
| 7 | The repair of a corrupt metadata row did not write the links again. Another model found that in the fix of 2. Its test was not run before the fix. | By the code, 2 again after a restart | It writes them from memory. |

## Finding every node that may have served

| Option | Result |
|---|---|
| Keep a list of predecessors in place of one | It fixes 1 only. In 2, B has never succeeded C. |
| Notice C's claim in a probe | B's higher claim replaces it at the peers as soon as a heartbeat carries that. |
| Ask all siblings | Any dead sibling would delay the takeover by the attempts' lifetime. |
| Links | Built. A node stores whom it has succeeded and who has succeeded it, until it next serves. C cannot serve without asking A, so A links B to C. |

The claimant follows the links itself, with a set of visited nodes, in place of the nested calls between siblings. It does so only if the predecessor gives no state.
An ordinary move has no further request, and one more sync at the predecessor.

For fault 3, deleting faster would make a relieved node shed again. Comparing digests would list 64 versions for each write.

## Tried without a finding

- 300 seeds of 30 random steps: moves among three nodes, stagings, restarts, unannounced claims and lost exports. No guess was freed, and the last owner always served.
  Without the links, one of the 12 committed seeds fails.
- A new client logs in, is told of a wrong password, and deletes its account while the previous owners of up to four operators are down or cannot forward.
- By reading: serving, voting, attesting and exporting to peers all need a complete partition, which only the takeover's last step sets. A node clears its fenced epoch before
  it deletes a row. Staging skips a partition of which the node has anything. The guess window cannot change, so no update invalidates a watermark.
- The three commits do not touch the history checker, and weaken no assertion. One test gained a staging round before its two balancers plan.

## An unrelated failure

The first fix of fault 3 ran a timer on every node, which changed the simulator's random schedule. `claims_that_slow_nodes_lose_leave_no_entry_at_the_others` moves no
partition, but then left 4 entries at two operators where it permits 3. The task now runs only while a node has such a copy, which restores the schedule.
That test's bound therefore did not hold under every schedule: [lost-claims.md](lost-claims.md#claims-to-an-operator-that-is-not-yet-known-as-slow) has the cause.

## Lost links, losses and placements

A later pass reproduced the remainders that touch a promise. Each test failed before its fix. Faults 8 to 12 each freed 8 guesses. In 8, 9 and 11, no peer has heard of B's claim, as in 2.

| | Fault | Fix |
|---|---|---|
| 8 | A's link to C was corrupt at a restart, or A was restored from an earlier image. | A suspect or rolled-back store links every partition to all siblings until it serves it again. The link is the node number 0 in the existing row. |
| 9 | A's disk refused the link, C served, and A restarted. | Under a placement, A answers only once the link is durable. An administrator's resharding still gets an answer. |
| 10 | B restarted with a corrupt metadata row after it had fenced A. A suspect store deleted its predecessor, so B served as after a rebuild. | It keeps the predecessor for its attempts and links. If that row is the lost one, it starts from a link. |
| 11 | C did without A, which was listed as lost and later returned. "C cannot serve without asking A" above is wrong in that case. | B links itself to each later owner that it sees, and then distrusts A's state. |
| 12 | A key's retirement dropped the first placement, and the return waited only 1 s for the predecessor. | A node remembers the shard map under which it has seen a placement. |
| 13 | A competing placement displaced a lost range, which permitted a second loss in the window. | The sequence number is at least `loss_time_s` times 2^32, and a balancer restores the losses that it has seen. |
| 14 | After a restart, a moved copy kept a credential whose deletion preceded the feed's last 4,096 entries. | A copy that outlasts a start by 30 s is compared with each peer's versions once. |

| Rejected | Reason |
|---|---|
| Treat an empty store as one that has lost links | Every new node has one, so each redirected move from it would wait for any dead sibling. The threat model counts an emptied disk as lost. |
| Infer a lost link at A's restart | If the disk refused everything, A's store equals that of a node that B has just fenced. |
| Delete B's predecessor when the partition is assigned elsewhere | A takeover in progress would find none, and serve without it if the partition came back. |
| Sign an empty placement at every `rotate activate` | It closes 12 across restarts, but gives every operator a placement. |

## What remains

Only the first has a test, which is expected to fail. The others were found by reading.

- Fault 11 stays if B is down for the whole placement that names C, and the next one names B. A balancer chooses only a node that has its current placement, so that takes two balancers.
- Faults 8 and 10 stay if the whole disk is lost, fault 12 after a restart of the returning owner, and fault 13 if two balancers list different losses and both then exit.
- The fixes of 8 and 10 can make a takeover wait for a dead sibling that never had the partition, until the attempts have expired. Another model reproduced that for a move whose destination
  restarts as suspect, and for a backup that was taken while the partition was moved away. Four operators serve meanwhile.

- A balancer lists only a direct predecessor as lost. If a linked node is dead, the takeover waits until its attempts have expired, while four operators serve.
- Links have no age. After a redirected move, a claimant may wait for a node that served long ago, or import entries that a later owner had confirmed.
- A staged record that a stale source delivers over 20 s after its replacement stays until the copy is used or deleted.
- Since commit 6e9e6037, the planner subtracts 10% from a copying destination's utilization even if the copy costs less. It can thus fill that node to 90%, which counts as a lag.
