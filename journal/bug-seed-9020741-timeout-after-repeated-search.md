# A timeout just after a repeated search hides a rejection

**Found by** a language model that ran the simulator's seed 9020741. It fails with 0.4.0 too.

**Symptom.** A change with a password that had just been replaced ended as `unavailable`, although three operators had rejected it in each of 8 searches. One operator was down and one silent.

**Cause.** A login that awaits a silent operator renews its timestamp after a third of the context's lifetime, and then repeats its search. That operator is excluded only 500 ms after
the latest search, and the timeout came 77 ms after one. The scenario's guess window of 36 s renews the timestamp every second. By reading, the default window does so after 10 s, so it takes a longer timeout.

**Seen again** in seed 10 of commit `f752ba58`, 257 ms after a search. A relay forged `Overloaded` hints there, and the first guess blamed those. A trace of the verdict's inputs refuted it.

**Fix.** A repeated search by the same members keeps the earlier search's end time, if that was at least 500 ms before it began. The silent operators have then had their repetition, and a
timeout just before the new search would have given the same verdict.

**Test.** `wrong_password_is_rejected_beside_two_silent_operators_with_a_short_window` was the expected failure.
