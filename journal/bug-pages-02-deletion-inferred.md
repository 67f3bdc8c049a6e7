# "Your account was deleted" for an account that existed

- **Found by:** a language model that tested the login service's pages in Chromium.
- **Symptom:** After a lost request and a password change elsewhere, the second submission reported success.
- **Cause:** The page took a wrong password for proof of the deletion.
- **Fix:** The page sends a random id, which the deletion's transaction stores, and asks for it after a failure.
- **Cost:** One row per deletion for 30 days, which names no account.
- **Test:** `apps/login/test/outcomes.test.ts`, "a lost deletion is not inferred from a password that another browser has changed".
- **Rerun:** It has no script. The test follows its steps.
