# An interrupted restore left its credentials in a running node's directory

Found by a language model that tested the operators' tools.

**Symptom.** After a crash of `node restore` the node rebuilt from its peers. `restoring/` kept the rows of accounts that were deleted
later.

**Cause.** Only a repeated restore deleted that subdirectory.

**Fix.** Every start deletes it, as does a restore that fails.

**Cost.** None.

**Tests.** `start_deletes_the_copy_of_an_abandoned_restore`. It was written after the fix, and was not seen to fail. The script no longer
shows the bug.
