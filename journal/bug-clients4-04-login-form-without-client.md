# The example showed a login form that could not work

- **Found by:** a language model that tested the clients.
- **Symptom:** `GET /api/config` failed while the page loaded. After "Log out", every login ended with "This page has failed".
- **Cause:** Only the session check created the client, and a logout skips that check.
- **Fix:** A form that is submitted without a session first creates a missing client.
- **Cost:** None.
- **Test:** `sdk/test/example-page.test.js`, "a login works after a logout from a page that could not load its configuration". It failed before the fix.
- **Rerun:** The script no longer shows the bug in Chromium.
