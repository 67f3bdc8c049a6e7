# The example application logged out a user who declined

- **Found by:** a language model that tested the login service's pages in Chromium.
- **Symptom:** "Stay logged in" returned to "Log in".
- **Cause:** It dropped the token before the user decided.
- **Fix:** It drops the token when userinfo answers 401.
- **Cost:** None.
- **Test:** `apps/login/test/example.test.ts`, "stays logged in if the user declines the logout".
- **Rerun:** It has no script. The test follows its steps.
