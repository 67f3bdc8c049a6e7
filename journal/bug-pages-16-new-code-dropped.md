# A reset used up the recovery code and dropped the new one

- **Found by:** a language model that used the pages as an owner who had forgotten the password.
- **Symptom:** After enough wrong passwords in the owner's browser, a reset by code succeeded and its login was throttled. The page showed an error and no code.
  A second submission called the old code wrong.
- **Cause:** The page showed a new code only after the login that follows the reset. It relied on the library to repeat a reset from its backup, which needs
  a login too.
- **Fix:** Any failure of that login leaves the new code on the page, after a reset by code or by link and after a sign-up. A throttled login leads to the request for a link. The form
  remembers its completed reset, so a second submission repeats only the login.
- **Rejected:** Showing the code before the login in every case. Its confirmation needs a session, so each user would get a second step.
- **Tests:** `new-code.test.ts`. All ten failed before the fix.
