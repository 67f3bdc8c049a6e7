# Writes outlasted their timeout by more than 4 s

**Found by** a language model that checked a record of clients' requests.

**How it showed.** 44 of 118,431 writes under faults ended later than their timeout plus 4 s.

**Cause.** Read, not traced to those writes: three tries each got 4 s more, and the follow-up login and each further ticket got a whole new
timeout.

**Fix.** One deadline covers a call, and its commits together extend it by at most 4 s. Every dealing's Argon2id run and the wait for a
ticket are excluded, where only the first dealing was.

**Cost.** A write with a short timeout that is aborted reports `outcome_unknown` where it used to try longer.

**Test.** `aborts_prolong_a_short_timeout_by_at_most_four_seconds` and `follow_up_login_shares_the_timeout_of_its_write`. The load was not
rerun.

**What remains or failed.** Letting any number of tries use the 4 s failed `repeated_aborts_extend_the_timeout_at_most_three_times`, so the
limit of three stays.
