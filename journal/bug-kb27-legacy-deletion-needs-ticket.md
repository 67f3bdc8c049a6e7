# `check-legacy --delete` where changes need a ticket

**Found by** a language model's [security review](security-review.md), as finding 40.

**Symptom and cause.** The command had no registrar key, so it could not issue the ticket that such a cluster requires for a deletion.

**Fix.** `check-legacy` takes `--registrar-key`. That option and its test existed at commit 339ba26 already, and only the review's table still called the bug open.

**Test.** `deletion_needs_the_registrar_key_where_change_tickets_are_required`.
