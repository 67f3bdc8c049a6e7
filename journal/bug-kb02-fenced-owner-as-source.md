# A fenced owner with all the data was no source

**Found by** a language model, by reading (KB2). One that tested the core later reached the same state with three simultaneous reshardings
whose new nodes could not reach their predecessors (core-01).

**Symptom.** A partition had two serving operators and one or three fenced owners. It stayed unavailable until the administrators accepted a loss.

**Cause.** A takeover needed three serving peers. The leaving marks that prevent three simultaneous fences do not reach an unreachable predecessor.

**Fix.** If a claim cannot be completed, the predecessor takes the place of the third peer (`takeover/succession.rs`). It must report that it
served the epoch before this process's first claim, and has kept its data since. The two remaining peers must grant the claim.

Both facts were at first only in memory, so a restart of either node still needed `accept-data-loss`. They are now rows of the metadata. A suspect store drops them, and so does one
that a peer's signed position shows to be rolled back: a successor that has served since must not return to its predecessor's data.

A remaining peer also knew only in memory that the claim was the first for its epoch, so after a restart it refused to grant it. That is a third row, written in the batch of the claim and deleted
whenever the partition is not complete.

**Cost.** A new request between an operator's nodes, and three new rows. Three owners can still be fenced at once while they
are unreachable, and the partition returns only when one is reachable again.

**Tests.** `recovery::resharding::predecessor` in the simulator. `resharding_beside_two_lost_disks_completes_without_a_loss` failed before
the fix. `three_operators_that_fence_their_owners_at_once_recover` reached its race only after the fix was written, so it was not seen to
fail for this cause. Two more tests check that an outdated or restored node is no source. `resharding_beside_two_lost_disks_completes_after_a_restart_of_either_node` and
`predecessor_that_was_down_during_the_claim_is_a_source_unless_it_is_rolled_back` failed before the rows were stored, and so did `resharding_beside_two_lost_disks_completes_after_a_restart_of_a_remaining_peer`. The reproduction of core-01 showed the bug before the fix, and no longer does.

**Rejected.** Waiting for the predecessor to acknowledge the mark would stop the replacement of a dead node.
