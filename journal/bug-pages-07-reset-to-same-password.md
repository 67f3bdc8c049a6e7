# A reset by link to the same password reset nothing

- **Found by:** a language model that tested the login service's pages in Chromium.
- **Symptom:** The page showed the sign-up's code, other sessions stayed, and any recovery code was accepted.
- **Cause:** The page registered before every reset, and a repeated registration returns the unconfirmed code.
- **Fix:** For an account that has had a login it resets. It registers only if that is refused, and then requires a new subject. This
  also removes the login that was throttled in the fault pages/1.
- **Cost:** None.
- **Test:** `apps/login/test/outcomes.test.ts`, "a reset to the password of an unconfirmed sign-up ...".
- **Rerun:** It has no script. The test follows its steps.
