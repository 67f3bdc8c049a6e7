# A rollback by a second restored a withdrawn approval

**Found by** a language model that tested the operator's tools.

**Symptom.** A machine stopped within 2 s of a withdrawal, and returned to a snapshot from before it. The approval reset the password, although all peers held the withdrawal.

**Cause.** No peer held a signed position after the withdrawal yet, so the node noticed no rollback, and only a takeover reads the peers' copies.

**Fix.** A withdrawal succeeds only once three peers hold such a position.

**Cost.** It takes about 2 s, and at most 9 s.

**Test.** `withdrawal_survives_an_immediate_rollback_of_the_machine`. The reproduction no longer shows the bug.

**Rejected.** If each reset compared its approval with the peers' copies, one liar could veto it.
