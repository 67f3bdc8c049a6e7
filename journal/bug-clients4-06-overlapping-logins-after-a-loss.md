# After a loss, overlapping logins each counted as a new password

- **Found by:** a language model that tested the clients.
- **Symptom:** A reset repeated a lost generation, and two browsers logged in together. The second ended the first one's session, and sent a second notice.
- **Cause:** The service [asks the operators](bug-provider-17-generation-after-a-loss.md) before its transaction, and took the answer as valid while the
  account's generation was unchanged. Recording such a password does not change the generation.
- **Fix:** The answer holds only for the account's `session_epoch`, which each recorded password increments. Otherwise the login asks once more.
- **Cost:** If that second answer is outdated too, the login is `unavailable`.
- **Test:** `apps/login/test/data-loss.test.ts`, "records a password with the lost generation once for overlapping logins". It failed before the fix.
- **Rerun:** The script no longer shows the bug.
