# A follow-up login replaced the result of a reset or registration

**Found by** a language model that checked a record of clients' requests, and another that tested the pages (history/02, pages/1).

**How it showed.** A reset by ticket that lost to a thief's change ended as `throttled`, and fetched no further ticket. So did a repeated
registration after the owner's typos.

**Cause.** After a refusal, the client logs in to learn whether another copy of the request has committed. It took its own lost write for
such a copy, and returned that login's error.

**Fix.** It logs in only if the request was sent before, or if a concurrent write has stored a device key. A race's loser therefore costs
the winner no guess. A throttled login gives the write's own error, because the device has the key of each write that it sent.

**Cost.** If the owner's typos have filled the reserved part after an interrupted reset, its repetition gives `invalid_credentials`. A later
login still returns the code. Without an evaluation, the client cannot tell its own committed reset from a wrong or used code. Reporting `throttled` was this bug, and nothing else was tried.
`known_issue_repeated_reset_is_not_rejected_after_typos_have_throttled_its_device` is the expected failure.

**Test.** `reset_that_loses_its_version_takes_another_ticket_on_a_throttled_account`,
`repeated_registration_of_a_throttled_account_is_a_conflict` and `loser_of_a_race_between_devices_costs_the_winner_no_guess`. The
reproduction no longer shows the bug.
