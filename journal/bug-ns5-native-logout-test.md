# A logout test timed out with the full Chromium

- **Found by:** a language model that ran CI with the full Chromium installed.
- **Symptom:** "and a logout reach a native application" timed out with the full browser, and passed with the headless shell.
- **Cause:** The test, not the logout. It first navigates to a native redirect URI, after which the full browser delivers no input to
  that tab, as its dialog "open the application?" would. A listener saw no click and the service no request. In a new tab, or with a
  click by script, the logout succeeded. A user answers that dialog first.
- **Fix:** The test logs out in a new tab, and now also checks that the session has ended.
- **Cost:** None.
- **Test:** `apps/login/test/sessions.test.ts`, "and a logout reach a native application".
- **Rerun:** It passes with both browsers.
