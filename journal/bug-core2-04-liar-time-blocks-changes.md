# One operator that reported an early time made every change abort

**Found by** a language model that tested the core with a lying operator.

**Cause.** The client takes the third-latest reported time, which of three is the earliest. The liar's gave an authorization with 50 ms left. Each retry
had the same three reports, because those of the write's own requests were dropped.

**Fix.** A write keeps those reports. After an abort, if the reported times differ by over 1 s, it also waits up to 1 s for the silent operators.

**Cost.** The liar can still cause one abort.

**Test.** `liar_whose_time_is_early_does_not_keep_a_change_expiring` failed before the fix.
