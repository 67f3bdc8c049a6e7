# Simultaneous updates split `cluster.json`

**Found by** a language model that read the rules for chains (KB9).

**Symptom.** Two proposals that were applied at once both reported success, and left nodes with different settings. `rotate prepare` in two copies of
an operator directory forked the operator's chain.

**Cause.** A node kept the settings that it saw first, and `apply` compared only the number of updates. A node also took an administrator's document
that contradicted its own operator's chain, and spread the proof.

**Fix.** A node that meets a competing update asks each operator's owner of partition 0, and follows the update that three hold. The same five nodes
answer everybody, because a majority among each partition's nodes could differ between partitions. `apply` compares the updates, and fails if it has lost.
A command gives its document to the lowest-numbered running node first, and a node refuses one that contradicts its operator's chain.

**Cost.** Every command that publishes makes one more round trip. Only `add-node` still signs while no own node runs.

**Rejected.** A fixed order, such as the lower hash, would let an abandoned proposal win at any later time. One signature per operator and predecessor
would forbid a corrected proposal.

**What remains.** Three simultaneous proposals can leave none with three holders. With several nodes per operator, three nodes of one partition can
hold the losing update for a few seconds, in which a client could write under its Argon2 profile. `add-node` in two copies, while no own node runs,
forks the chain if both new nodes are started.

**Tests.** `of_two_simultaneous_applies_exactly_one_succeeds`, `nodes_and_directories_follow_the_proposal_that_three_operators_hold` and
`a_rotation_in_two_copies_of_a_directory_forks_no_chain` failed before the fix. There is no reproduction script.
