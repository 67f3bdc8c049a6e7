# `show-attempts` reported a wrong version and the wrong admission

**Found by** two language models, which reviewed the guess limit and tested the keys. The command printed the version 2^63 + 1, called an
owner throttled whose login succeeded, and called a ticket admitted while its registrar was suspended.

**Cause.** The report restated the admission rule. It left out the verification of imported proofs and the registrar's suspension, and printed
the version with its flag bit.

**Fix.** It calls admission's `select_class` and `check_registrar`, verifies proofs as an owner's start does, and masks the bit through
`EntryKey::get_account_version`. The fix has no cost.

**Tests.** `report_names_the_version_of_an_attempt_that_spans_a_reset`, `report_admits_the_owner_beside_false_proofs_that_a_rebuild_imported` and
`report_admits_no_ticket_of_a_suspended_registrar` failed before the fix. Neither reproduction shows its bug now.
