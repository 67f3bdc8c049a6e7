# Claims through a relay filled the limit at operators without peers

**Found by** a language model that tested [the cap on residual evaluations](bug-writefix3-01-residual-evaluations-throttle.md), on the real programs. Release 0.3.0 does not have it.

**Symptom.** Two operators were cut off from their peers and synced 60 ms slower. After 20 correct logins of new devices through a relay, both throttled the account. With one more operator
stopped, the owner got `throttled`.

**Cause.** A reservation needs no sync, so the client got it early and claimed it. The evaluation then missed the relay's responses, and the operator got only the token, which names no credential.

**Fix.** After a success, a client delivers its password proof at once if a claim through a relay is unanswered.

**Cost.** Such a login makes one more delivery in the background. Most claims are for accounts with three entries or evaluations.

**Left.** Clients of 0.4.0 and earlier, and one that exits before that delivery, still leave an evaluation. It ends when the operator reaches its peers again.
Without the proof or its peers, an operator cannot tell which credential the login used. No fix was tried for them.
`known_issue_logins_without_a_password_proof_do_not_fill_the_limit_at_slow_operators` is the expected failure.

**Test.** `logins_of_new_devices_do_not_fill_the_limit_at_slow_operators_without_peers` left 10 evaluations in place of 3 before the fix. The reproduction now leaves 3, and the owner logs in.
