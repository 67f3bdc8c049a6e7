# One operator that missed a rotation blocked clients that missed it too

**Found by** a language model that tested key rotation and settings (keys/08).

**Symptom.** With two operators down and one cut off from its peers during another's rotation, an older client's login was `unavailable`.

**Cause.** The client accepted keys only from the adopted document, which needs three reports. It had two.

**Fix.** After a retry, a session's login accepts a key that two operators' documents add, if no quorum has replied without it. It adopts
nothing. Using such keys at once would let two fast liars make every token one that applications refuse.

**Cost.** One retry in that state. While an honest operator is down, two liars can give a client a token that the application refuses.

**Not changed.** The operator that lacks the key cannot verify an authorization or a token under it, so writes and session checks wait until
it has the update.

**Tests.** `outdated_client_logs_in_through_an_operator_that_also_missed_a_rotation` failed before the fix.
`login_accepts_no_key_that_only_its_owner_holds` guards the limit. The reproduction no longer shows the bug.
