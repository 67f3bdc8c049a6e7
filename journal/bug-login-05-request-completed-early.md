# A login ended at the account page, or answered its application twice

- **Found by:** the tests "survives a second tab", in the Rust server's first run. No release had it.
- **Symptom:** After a view about the recovery code, the user reached the account page instead of the application. With two tabs of one request, the application got two
  codes for one state, and showed an error in one tab.
- **Cause:** To save a round trip, the login's response names the redirect and deletes the request's cookie. The page ignores that redirect when it has something to show first.
  The request is also sealed in each tab's page, so no row makes it single-use.
- **Fix:** The server keeps the cookie unless the recovery code is settled. The page omits the sealed request if it has a code to show, or if another tab has announced a login, and then goes
  through the request's path.
- **Rejected:** Following the redirect after the view, because its code lasts a minute.
- **Tests:** those two, and `messages.test.ts`, "continues to the application after its question about the recovery code". All failed before the fix.
