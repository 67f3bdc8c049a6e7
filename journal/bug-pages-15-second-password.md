# A finished reset called a new password wrong

- **Found by:** a language model that tested the login service's pages in Chromium.
- **Symptom:** After a lost response, a different password got "The address or the password is wrong".
- **Cause:** The page tried a plain login, and showed its error.
- **Fix:** It asks the service whether the link is spent, and says that an earlier submission has set the password.
- **Cost:** None.
- **Test:** `apps/login/test/outcomes.test.ts`, "a finished reset tells a second, different password that the first was set".
- **Rerun:** It has no script. The test follows its steps.
