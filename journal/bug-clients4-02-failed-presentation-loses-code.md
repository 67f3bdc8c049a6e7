# The example dropped a recovery code when its back end failed

- **Found by:** a language model that tested the clients.
- **Symptom:** A reload hid the code of a reset. Ten minutes later, a login's `POST /api/login` failed. No later login showed the account's only valid code.
- **Cause:** That login returned the code for the last time, and the page showed it only with a session. The guide's `main.js` had the same order.
- **Fix:** The example shows the code with the error, unless the user has logged out meanwhile. The guide shows it before it calls the back end.
- **Cost:** None.
- **Test:** `sdk/test/example-page.test.js`, "a login that returns a code shows it although the back end fails". It failed before the fix. No test has this failure on the guide's page.
- **Rerun:** In Chromium, the script now sees the code after the failed login.
- **Left:** A page that closed during that last login still lost the code, until [the time limit was removed](bug-guide-01-late-login-loses-the-code.md).
