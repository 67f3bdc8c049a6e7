# One lying operator made logins return expired tokens

**Found by** a language model that tested the core. The liar signed a lifetime of 0, and two distant honest operators then did too.

**Cause.** The fix in `bug-review-02-missed-token-lifetime.md` asked every later finish for the third-longest lifetime so far. Among three statements that is the liar's.

**Fix.** The client asks for a shorter lifetime only at a retry, and only for one that a version of the settings has. Three operators have signed each version.

**Cost.** None. A liar beside two slow operators can still choose an earlier lifetime of the cluster, as an operator that missed the update would.

**Test.** `liar_that_signs_an_expired_token_does_not_shorten_the_result`. The reproduction no longer shows the bug.
