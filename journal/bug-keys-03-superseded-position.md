# A position under a superseded key disabled the detection of rollbacks

Found by a language model that tested keys and settings.

**Symptom.** After a replacement that superseded a rotation, the new node never noticed a rollback, and the old password logged in.

**Cause.** Peers replace a node's position only after that node has checked it. The old organisation's position did not verify, so it was
never replaced.

**Fix.** A position whose partitions the node no longer serves under those epochs is void, whoever signed it. One whose signature is invalid
is released too, unless it names a key epoch that the rollback may have lost.

**Cost.** None.

**Tests.** `rollback_is_noticed_after_a_replacement_that_supersedes_a_rotation` failed before. The script no longer shows the bug.
