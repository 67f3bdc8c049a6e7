# A replacement lifted a registrar's suspension

**Found by** a language model that reviewed the code, and shown by one that tested the operators' tools (operator-02).

**Symptom.** An operator suspended a registrar while its replacement was open. `apply` dropped the suspension, and the key reset an account.

**Cause.** A replacement supersedes the operator's later updates, so that a thief cannot stay ahead of it.

**Fix.** `apply` refuses a replacement that would lift a suspension or raise a cap. A new proposal keeps them. A thief could set limits to block its
replacement, so `--discard-registrar-limits` overrides the check.

**Cost.** In that case the operators sign again.

**Test.** `a_replacement_does_not_undo_a_later_suspension` failed before the fix. The reproduction now stops at the refused `apply`.
