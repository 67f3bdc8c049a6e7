# The repetition of a committed reset called the recovery code incorrect

- **Found by:** a language model that tested the core.
- **Symptom:** On a throttled account, a repeated reset that timed out gave `invalid_credentials`, and a repeated registration `conflict`. Their first copies had committed.
- **Cause:** The repetition [logs in](bug-history-02-follow-up-login-replaces-result.md) to find the first copy, and took `throttled` for proof that there is none. But a login that
  times out soon after the refusal of its first device key reports `throttled` too.
- **Fix:** A `throttled` at that login's deadline gives `unavailable`.
- **Cost:** A repetition that really lost gives `unavailable` in that case too.
- **Test:** `repeated_write_whose_follow_up_login_times_out_on_a_throttled_account_is_unavailable` failed before the fix.
- **Rerun:** With the programs of 13adf738, the reproduction no longer shows the bug. Timeouts of 1 to 1.4 s give `unavailable`, and those of 1.6 and 1.8 s `ok`.
