# `show-attempts` omitted evaluations that count against the limit

**Found by** a language model, by reading [the fix that keeps them](bug-kb43-two-states-free-guesses.md).

**Symptom.** The command could print "counts 0 of 12 attempts" and that every login is throttled. Its verdicts were right, and its list was not.

**Cause.** The report listed only entries. An evaluation whose entry a token has removed still counts at its credential.

**Fix.** The report also lists the evaluations at the current credential, with the class `total`. They store no version, so it shows the current one.

**Cost.** None. The response's encoding is unchanged.

**Test.** `report_lists_the_evaluations_that_count_at_the_current_credential` listed 0 of 11 before the fix.
