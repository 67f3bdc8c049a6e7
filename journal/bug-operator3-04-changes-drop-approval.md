# Nine changes and a rebuild ended an approval

**Found by** a language model that tested the operator's tools.

**Symptom.** After nine changes of the password, a rebuilt operator lacked its approval, although all peers had run throughout.

**Cause.** A record names its last eight writes, so the takeover could not tell that no earlier one had ended the approval.

**Fix.** A peer advances its copy's version with each write that keeps the recovery key. The takeover uses the lowest of the four versions.

**Cost.** Four more reads for each write to an existing account.

**Test.** `approval_survives_many_changes_and_a_rebuild`. The reproduction no longer shows the bug.
