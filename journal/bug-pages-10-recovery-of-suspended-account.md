# A reset by code hid its effect on a suspended account

- **Found by:** a language model that tested the login service's pages in Chromium.
- **Symptom:** The page said only "This account is suspended", after it had replaced the password and the code.
- **Cause:** It showed the login's error alone.
- **Fix:** It says that the password was set, and shows the new code. Every other refusal after a reset or change names the write too.
  Refusing earlier would show a suspension to anyone.
- **Cost:** None.
- **Test:** `apps/login/test/outcomes.test.ts`, "a reset by code of a suspended account says that it was set, and shows the new code".
- **Rerun:** It has no script. The test follows its steps.
