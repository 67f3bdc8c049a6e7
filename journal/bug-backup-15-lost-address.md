# `reshard` and `accept-data-loss` waited for each other

**Found by** a language model that tested backups (backup/15).

**Symptom.** If one of three operators that lost their disks also lost its node's address, no account logged in again.

**Cause.** `accept-data-loss` needed every listed node, and `reshard` removes a node only after the takeover that needs the consent. Peers
also asked only the node that last claimed a partition.

**Fix.** A node that owns no partition may be down, and the command says that its data is left out. After an accepted loss, peers ask the
shard map's owner unless the previous one serves.

**Cost.** None.

**Tests.** `operator_that_lost_the_address_of_its_node_accepts_a_loss` and `successor_of_a_lost_node_is_a_source_in_its_place`. The reproduction no longer shows the bug.
