# After a breach, correct passwords counted as an attack

- **Found by:** a language model's review. No release had it.
- **Cause:** A flagged account's login starts no session, so it counted as unfinished. After `require-new-passwords-by-date` that is every user's next login.
  Each would get the event `unfinished_login`, the alert would report guessing, and a shared address would lose a token until its user had followed the link.
- **Fix:** That login finishes its start, and stores the event `flagged_login`, which other instances find. The event also shows who uses an exposed password.
- **Cost:** A thief whose passwords are correct is not slowed, as with accounts that have no flag. The thief gets no session.
- **Test:** `attempts.test.ts`, "has no correct password of an account that needs a new one". It failed before the fix.
