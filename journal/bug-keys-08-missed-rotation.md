# One operator that missed a rotation blocked clients that missed it too

**Found by** a language model that tested key rotation and settings.

**Symptom.** With two operators down and one cut off from its peers during another's rotation, an older client's login was `unavailable`.

**Cause.** The client accepts keys only from the adopted document, which needs three reports. It had two.

**A fix that was undone.** After a retry, a login accepted a key that two operators' documents add, if no quorum had replied without it. Six of the
first few thousand random scenarios then failed: beside slow honest operators, two liars gave the client a token under keys that only they
list, which applications refuse. A half-accepted login is worse than a refusal.
`login_accepts_no_key_that_two_liars_hold_while_the_honest_operators_are_slow` failed with that fix, and passes without it.

**Fix.** A node now fetches `cluster.json` from other operators' client ports, so the third operator learns the rotation unless it cannot reach both of the others.

**Open.** `rotate activate` now [waits for all five operators](bug-kb17-operators-without-a-new-key.md). After `--immediately` the login is still refused in that case: `known_issue_outdated_client_logs_in_through_an_operator_that_cannot_learn_of_a_rotation`.
The reproduction no longer shows the bug.

**With 0.4.1,** `rotate activate` refuses the script's rotation beside an isolated operator. A copy that passes `--immediately` does not show the bug.
