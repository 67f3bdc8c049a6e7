# Refreshed ID tokens of 0.2.0 had no `sid`

- **Found by:** a language model that tested the login service.
- **Symptom:** Their logout notice matched no session of the application.
- **Cause:** Migration 002 did not store the `sid` in the tokens.
- **Fix:** Migration 004 does, also in databases that 002 has already converted.
- **Cost:** It reads every stored token once.
- **Test:** `apps/login/test/upgrade.test.ts`, "accounts, sessions, tokens and links of version 2 keep their state".
- **Rerun:** The script no longer shows it. The test was not run on the earlier code.
