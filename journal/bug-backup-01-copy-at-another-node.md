# `accept-data-loss` deleted accounts that a backup held

**Found by** a language model that tested backups (backup/01).

**Symptom.** After a total loss, a backup from before a resharding lost 4 to 12% of its accounts. So did an intact disk beside a waiting resharding.

**Cause.** A takeover copied only from other operators, and they asked one node of each. The node with the data then deleted it as soon
as the new owner served.

**Fix.** `accept-data-loss` first has each owner merge the records, shares, instances and attempts of its operator's other nodes
(`takeover/own_copies.rs`). Peers ask that owner, unless the previous one serves. Before a node deletes a moved partition, it offers the
owner each record that it lacks (`repair/handover.rs`), unless the owner's was decided later: a lost write can have the higher version.

**Cost.** Two new administrative requests. `accept-data-loss --yes` runs as long as the copy between the operator's nodes. A resharding
compares one digest per partition before a deletion, and lists the versions if that differs.

**Tests.** `recovery::loss::own_copies` in the simulator, whose tests all failed before the fix, and `data_loss` among the process tests.
The reproduction no longer shows the bug, with a backup or with an intact disk.
