# Overlapping logins gave a browser two sessions

- **Found by:** a language model that tested the login service.
- **Symptom:** The application's tokens outlived the logout.
- **Cause:** Only the session's cookie named a browser's session, and neither request had one.
- **Fix:** A session also records its browser's cookie, which now lasts as long as the session. Logins and logouts of a browser take a
  lock, and find its session by either cookie. The session's id derives from the browser's cookie, so a late login keeps the tokens
  valid.
- **Cost:** Two columns and an index (migration 004), and a few more statements in a login.
- **Test:** `apps/login/test/transitions.test.ts`, "gives overlapping logins of one browser one session".
- **Rerun:** The script no longer shows it.
- **Notes:** Replacing the browser's cookie at a logout was rejected: a late login's response would restore the old one and orphan a
  newer session.
