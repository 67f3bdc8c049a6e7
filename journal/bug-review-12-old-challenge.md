# A verifier accepted a challenge of over five minutes

**Found by** a language model that reviewed the code (review/12).

**Symptom.** With a store that keeps entries beyond their lifetime, a login for a challenge of 320 s was accepted.

**Cause.** The verifier left the expiry to the store.

**Fix.** It compares the stored creation time with its wall clock, and with its monotonic clock if it issued the challenge.

**Cost.** A forward step of the wall clock by over five minutes ends the open challenges.

**Test.** `challenge_expires_after_five_minutes_in_a_store_that_keeps_it`. It failed before the fix. The reproduction no longer shows the bug.
