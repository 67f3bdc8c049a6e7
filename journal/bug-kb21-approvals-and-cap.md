# Takeovers dropped approvals, and restarts cleared a registrar's count

**Found by** a language model, by reading (KB21). One that tested the core showed that a resharding clears the count too (core-03).

**Cause.** No other operator holds an approval, so every takeover deleted them. The count was in one process's memory.

**Fix.** A node stores each accepted ticket before it signs. In a resharding, the new owner takes approvals and tickets from the node that it fences, if
that was the last to serve (`takeover/succession.rs`).

**Cost.** One sync for each `reset` or `erase` ticket, and a new row in the metadata. A silent predecessor delays a takeover by one second.

**Tests.** `approval_of_a_reset_and_its_withdrawal_survive_a_resharding` and `cap_keeps_its_count_across_restarts_and_reshardings` failed before the fix.
The reproduction of core-03 no longer shows the bug.

## Without a predecessor

A lost disk, `node rebuild` or a dead predecessor still lost both.

**Fix.** The peers hold copies of approvals, and a takeover restores those on which all four agree (`takeover/approval_copies.rs`). The count is rebuilt from the copied records,
which have the time of their last reset or erasure.

**Cost.** Two new requests, and a new row. `approve-reset` waits up to 1 s ([now 3 s](bug-kb21-approvals-on-slow-links.md)) for the peers, and a withdrawal fails unless three have it, although it takes effect locally. A record names no
registrar, so for an hour a rebuilt node counts those resets against every key. It counts an account's repeated resets once.

**Tests.** `recovery::approvals` and `cap_counts_the_last_hours_resets_after_lost_disks` failed before the fix. The reproduction of KB21 no longer shows the bug.

## Beside an absent peer

An approval was still lost if one peer had missed it, was down during the takeover, or had had a takeover of its own since.

**Fix.** Every 30 s a node sends its valid approvals again, and fetches the copies that a takeover lacked (`takeover/approval_repair.rs`). An approval or withdrawal that the node has stored
meanwhile stays. Copies are compared without their dates.

**Cost.** Four requests, and a sync at each peer, for each valid approval and 30 s.

**Tests.** `approval_survives_a_rebuild_beside_a_stopped_operator_...`, `approval_survives_the_rebuilds_of_all_operators_in_turn` and `approval_reaches_an_operator_that_missed_it` failed before the fix.

## After a restart

A node forgot in a restart which partitions still lacked their copies, so the approval was lost. It also forgot that a new approval there [replaces one](bug-core3-01-replaced-approval-returns.md),
and reported success without three peers.

**Fix.** After each start, a node asks for the copies in every partition that it has taken over. The rules of a takeover apply: all four peers must agree, a stored approval or withdrawal stays, and no write may have
ended the approval. The node stops asking as soon as the reachable peers agree on none that it lacks.

**Cost.** Four requests for each such partition and start. Until they are answered, normally at once and otherwise in a pass every 30 s, a first approval needs three peers as a withdrawal does.
At first that [never ended on slow links](bug-kb21-approvals-on-slow-links.md), and [failed approvals after a start](bug-nodefix4-02-first-approval-fails-after-start.md).

**Tests.** `approval_survives_a_restart_of_a_rebuilt_node_that_has_yet_to_fetch_it` and `replacement_of_an_unfetched_approval_needs_three_peers_after_a_restart` failed before the fix.
`restart_restores_no_withdrawn_or_replaced_approval` and `restart_restores_no_used_approval` guard the other direction.

**The first version had a race**, which the first of those guards found. `approve-reset` looked for unfetched copies only after it had stored its row, which let a pass end the fetch in between. It now looks under the same lock.

## Still open

An approval is lost if one peer lacks it when its disk is lost. Three peers would suffice only if a withdrawal needed all four: two of the three
may be liars that hide it, and a revived approval is worse than a lost one. Signatures do not help, because a liar can withhold the later one. The expected failure is
`known_issue_approval_survives_a_rebuild_before_it_has_reached_all_peers`.

After a lost disk, the cap counts an account's repeated resets once, because the node rebuilds its count from each record's last reset. An exact count needs the peers' accepted tickets, which is a
new request. No fix was tried. The expected failure is `known_issue_cap_counts_repeated_resets_of_one_account_after_lost_disks`.
