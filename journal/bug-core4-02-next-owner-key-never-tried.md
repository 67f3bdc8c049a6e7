# Beside one paused operator, a login never tried its valid owner key

**Found by** a language model that tested the core. 0.3.0 and 339ba26 have it too.

**Symptom.** Wrong passwords had filled the open part at operators 1 to 3, and operator 1 was paused or rebuilding. A device with an obsolete first key got `throttled` for an hour,
although it had a valid device key, the recovery code or an `admit` ticket.

**Cause.** Two operators throttled the key and two admitted it. The login counted the fifth as able to complete the quorum unless its connection failed, so it kept the key.

**Fix.** If an operator throttles, the login tries each other key once when a quorum needs an operator that refuses or has been silent for 1 s, or when version tags differ.

**Cost.** A change of the key discards the answers so far. If no key is valid and the third operator is distant, the login takes longer. In the simulator it succeeds with two invalid keys
at a round trip of 2 s. At 2.5 s it now times out, and it succeeded before. The fix stays, because the old bug refused the owner for an hour. The expected failure is
`known_issue_login_without_a_valid_key_succeeds_at_a_round_trip_of_2500_ms`.

**Tests.** The three `login_tries_its_next_key_*` tests in `client::owner_keys` failed before the fix. `login_without_a_valid_key_still_succeeds_through_a_distant_operator` guards the cost.

**Wrong guesses.** The first tests passed without the fix: a cluster without `admit` tickets has eight open entries, not six. A last turn back to the first key seemed only to delay the login, but [it is needed](bug-clientfix4-01-login-stays-on-throttled-key.md).

**Left.** A device with more than ten keys, or whose key an outdated save has removed, tries those only after `throttled` before its timeout. Beside a silent operator that does not happen, as
`known_issue_login_tries_its_eleventh_key_beside_a_silent_operator` shows. No fix was tried.

**Rerun.** With the real programs, all 18 logins of the reproduction succeed beside a paused operator, and beside a rebuilding one.
