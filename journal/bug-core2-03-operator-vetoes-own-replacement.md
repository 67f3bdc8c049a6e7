# An operator could block its own replacement

**Found by** a language model that tested the core with a malicious peer. The [reservation of replacements](bug-kb03-share-recovery-races.md) caused it.

**Symptom.** Operator 1 kept reserving the replacement of operator 2, and `apply` of its own replacement always failed.

**Cause.** A node held one reservation, whoever had asked for it.

**Fix.** It holds one per requester, and the replacement of an operator ignores that operator's.

**Cost.** An operator can be replaced while it applies another's replacement. A third cannot overlap those two, so three operators keep their shares.

**Test.** `operator_cannot_block_its_own_replacement_with_a_reservation` failed before the fix. The reproduction no longer shows the bug.
