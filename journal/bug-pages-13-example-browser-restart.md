# The example application lost a sign-up across a browser's restart

- **Found by:** a language model that tested the login service's pages in Chromium.
- **Symptom:** The sign-up ended at `mismatching_state`.
- **Cause:** The request's state was in a cookie without a lifetime.
- **Fix:** The cookie lasts 14 days, as the service's session does.
- **Cost:** None.
- **Test:** `apps/login/test/example.test.ts`, "finishes a sign-up across a restart of the browser".
- **Rerun:** It has no script. The test follows its steps.
