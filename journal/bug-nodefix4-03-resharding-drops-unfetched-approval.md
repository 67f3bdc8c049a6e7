# A resharding forgot the approvals that a rebuilt node had yet to fetch

**Found by** a language model that tested the nodes. Release 0.4.0 has it too.

**Symptom.** A node rebuilt beside a stopped operator, and its partitions then moved to another node. The approval from before the rebuild was lost. A new approval there succeeded without any peer,
and after another lost disk the key that it had replaced reset the account.

**Cause.** The new owner took its predecessor's approvals as complete. The predecessor does not tell it which partitions still lack the peers' copies.

**Fix.** The new owner asks the peers for their copies after every resharding, as it would [after a restart](bug-kb21-approvals-and-cap.md#after-a-restart). No message changed.

**Cost.** Four requests for each moved partition.

**Tests.** `approval_survives_a_resharding_of_a_rebuilt_node_that_has_yet_to_fetch_it` and `replacement_of_an_unfetched_approval_needs_three_peers_after_a_resharding` fail without the fix. Neither case of the reproduction shows the bug now.
