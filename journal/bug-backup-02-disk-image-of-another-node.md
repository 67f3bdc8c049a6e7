# A new node served another node's disk image

Found by a language model that tested backups and restores.

**Symptom.** Node 2 started on a block-level copy of node 1 and served without a takeover. Its operator answered 12 guesses, and an old
password logged in.

**Cause.** Such a copy keeps the inode, so the guard file agreed. Nothing compared a complete partition's claimant with the node's own
number.

**Fix.** A store with a complete partition that another node claimed, or initially owned, is suspect. That needs no new row, so it also
covers images of earlier releases, and nodes that are already in this state. The store now also names its cluster and operator (format 4),
and a start or restore refuses any other, even with no account in it.

**Cost.** Format 4, which earlier releases cannot open. A store of an earlier format gets its owner at its first start, so only the storage
key protects that start.

**Tests.** `new_node_on_the_disk_image_of_another_node_takes_its_partitions_over` in the simulator, and
`data_of_another_operator_or_cluster_is_refused_even_without_accounts`. Both failed before. The script no longer shows the bug in any of its
three modes.

**Wrong guess.** The first version did not write the owner again after the loss of a metadata row.
`lost_metadata_is_written_again_from_memory` caught that.
