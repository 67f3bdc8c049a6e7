# The example application failed when its access token expired

- **Found by:** a language model that tested the login service's pages in Chromium.
- **Symptom:** 401 with `token_invalid`, in a valid session.
- **Cause:** Nothing handled the expiry.
- **Fix:** It repeats the authorization with `prompt=none`.
- **Cost:** None.
- **Test:** `apps/login/test/example.test.ts`, "replaces an expired access token while the session lasts".
- **Rerun:** It has no script. The test follows its steps.
