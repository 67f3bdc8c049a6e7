# A new cluster could require tickets that nobody may issue

**Found by** a language model that reviewed the code.

**Symptom.** `setup assemble` accepted `--require-change-ticket true` without a registrar that has `change`, so no user could change a password.

**Cause.** Only updates of the settings had that check.

**Fix.** `setup assemble` runs it too. An existing cluster's genesis is verified as before, so that it still opens.

**Cost.** None.

**Test.** `a_new_cluster_cannot_require_tickets_that_nobody_may_issue` failed before the fix. There is no reproduction script.
