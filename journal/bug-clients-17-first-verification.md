# A new verifier lost a login's lease while it waited for `cluster.json`

**Found by** a language model that tested the clients (clients/17).

**Symptom.** With three operators unreachable, a verifier's first login failed with `unavailable` although it arrived 2.2 s after its challenge.

**Cause.** The verifier read its clock for the lease only after the update of `cluster.json` had timed out.

**Fix.** The update now begins with the challenge, so the verification rarely waits for it, and [never beyond its lease](bug-clients2-01-verification-outlasts-its-lease.md).

**Cost.** The first challenge, and the first after two idle minutes, starts a request to the operators in the background.

**Test.** `first_login_of_a_verifier_needs_no_operator_within_its_lease`. It failed before the fix. The reproduction no longer shows the bug.
