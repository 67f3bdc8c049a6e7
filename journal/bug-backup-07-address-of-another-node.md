# `reshard` took one node's status for another's

**Found by** a language model that tested backups (backup/07).

**Symptom.** With a new node's peer address pointing at another node, `reshard --remove` reported success and removed the old node.

**Cause.** A certificate names only the operator, and a status did not name its node.

**Fix.** Every command that reads a node's status also asks for its number, and treats another number as an error. `add-node` refuses a peer
address that is already listed.

**Cost.** One more request per status. A node of an earlier release cannot be checked.

**Test.** `reshard_refuses_a_node_whose_address_reaches_another_node`. The reproduction no longer shows the bug.
