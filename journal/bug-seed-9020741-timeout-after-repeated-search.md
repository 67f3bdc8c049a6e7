# A timeout just after a repeated search hides a rejection (open)

**Found by** a language model that ran the simulator's seed 9020741. It fails with 0.4.0 too.

**Symptom.** A change with a password that had just been replaced ended as `unavailable`, although three operators had rejected it in each of 8 searches. One operator was down and one silent.

**Cause.** A login that awaits a silent operator renews its timestamp after a third of the context's lifetime, and then repeats its search. That operator is excluded only 500 ms after
the latest search, and the timeout came 77 ms after one. The scenario's guess window of 36 s renews the timestamp every second. By reading, the default window does so after 10 s, so it takes a longer timeout.

**Why it is open.** Counting the 500 ms from the first search may cure it, but that rule also keeps a correct password from being reported as wrong beside liars. No fix was tried. The result is a refusal to decide, and not a wrong verdict.

**Test.** `known_issue_wrong_password_is_rejected_beside_two_silent_operators_with_a_short_window` is expected to fail. Its control has the default window.
