# An operator that missed a new token lifetime formed no quorum

**Found by** a language model that reviewed the code (review/02).

**Symptom.** Three operators answered, one of them with outdated settings, and the login was `unavailable`.

**Cause.** Each operator computed the claim `exp` from its own settings, and a token needs three equal statements.

**Fix.** After unequal tokens, the client's retry puts the latest expiry that three operators allow in `Finish`, whose field `expiry` sessions
did not use. An operator signs the earlier of that and its own. No other claim depends on the settings.

**Cost.** One retry in that state, and a token with the shorter lifetime. No format changes. It needs the new client, and the new node at each
operator with the longer lifetime.

**Test.** `login_succeeds_through_an_operator_that_missed_a_new_token_lifetime` failed before the fix. The reproduction no longer shows the bug.
