# The example application gave HTTP 500 in an outage

- **Found by:** a language model that tested the login service's pages in Chromium.
- **Symptom:** Its callback failed when the token endpoint answered 503.
- **Cause:** Authlib raises the HTTP library's error there, which had no handler.
- **Fix:** Any failed request shows the page for an outage.
- **Cost:** None.
- **Test:** `apps/login/test/example.test.ts`, "reports an outage that begins before its token request".
- **Rerun:** It has no script. The test follows its steps.
