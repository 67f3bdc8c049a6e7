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

**Three more cases** were fixed later, each after a new test had shown it:

| Symptom | Fix | Cost |
|---|---|---|
| Three simultaneous proposals split the nodes 2, 2 and 1 for good. | If all five voters hold one and none has three, they take the lowest hash. An abandoned proposal cannot win later, because a majority is never left. | It needs all five. |
| Three nodes of one partition held the losing `--argon2` for seconds. A password that was set then never logged in. | A node without a vote takes a new profile only once three voters hold it. | Such a node has it a second or two later, and `apply` needs its operator's owner of partition 0. |
| `add-node` in two copies, while no own node ran, forked the chain once both new nodes started. | Each offers its update to the same peer first, which takes only one. The other node is not ready, and says why. | A new peer request. Nodes of earlier releases refuse it, and two nodes that reach different first peers at the same moment can still fork. |

One signature per operator and profile index would also have prevented the second case. But a split of 2, 2 and 1 signatures would then forbid any new profile.

**Tests.** `of_two_simultaneous_applies_exactly_one_succeeds`, `nodes_and_directories_follow_the_proposal_that_three_operators_hold` and
`a_rotation_in_two_copies_of_a_directory_forks_no_chain` failed before the first fix. `nodes_agree_on_one_of_three_simultaneous_proposals`,
`password_that_is_set_beside_two_competing_argon2_profiles_logs_in` and `nodes_that_two_copies_of_a_directory_have_added_fork_no_chain` failed before the later ones. There is no reproduction script.

## What stays open

**Two proposals with two holders each, and one operator down.** That operator may hold either one. `apply` has then reported success, and clients may have set passwords under its Argon2 profile. The four
cannot tell which, so they must wait. Requiring four holders would decide it, but any three operators must suffice for an update.
`known_issue_four_operators_agree_on_one_of_two_simultaneous_proposals` shows it.

**A split of 2, 1 and 1, and one operator down.** Only the proposal with two holders can have a third, so an attempt let the other two nodes take it. The four then agreed. But a node cannot tell a stopped operator
from one that it does not reach. In a split of 2, 2 and 1, two nodes that each missed their own partner saw different pluralities and changed sides. One proposal had three holders and then lost one,
after `apply` could have reported it and clients could have set passwords under it. That is worse than waiting, so the attempt was undone. A safe rule needs ballots, which are new messages and stored state.
`proposal_that_has_had_three_holders_wins_although_nodes_see_different_peers` failed with the attempt, and `known_issue_four_operators_agree_on_one_of_three_simultaneous_proposals` shows the bug.

**Two new nodes that reach different peers.** Both updates are signed before any node sees either, and one peer that takes an update spreads it. A reservation at three peers was designed, and not built. If it expires,
a node that reached one peer just before a partition still forks the chain. If it does not, a split of 2 and 2 blocks the operator until its replacement, as the fork does. Only a further
consensus protocol avoids both. `known_issue_nodes_of_two_directories_that_reach_different_peers_fork_no_chain` shows it. Peers of an earlier release take no offer, so any two such nodes
fork beside them: `known_issue_nodes_of_two_directories_fork_no_chain_beside_peers_of_an_earlier_release`.
