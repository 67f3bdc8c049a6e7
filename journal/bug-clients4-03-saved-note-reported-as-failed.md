# The example reported a saved note as refused

- **Found by:** a language model that tested the clients.
- **Symptom:** After a connection closed before the response, the page said "X-Counter is not higher than the previous request's". The note was saved.
- **Cause:** The browser repeated the request, and the back end refused it as a replay.
- **Fix:** After a refusal, the page reads the stored note, and reports success if that is the submitted one. The back end still refuses replays.
- **Cost:** One more request after a refusal.
- **Test:** `sdk/test/example-page.test.js`, "a note is reported as saved after the browser has repeated its request". It failed before the fix.
- **Rerun:** The script no longer shows the bug in Chromium.
