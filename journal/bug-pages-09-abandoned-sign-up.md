# An abandoned sign-up blocked its address

- **Found by:** a language model that tested the login service's pages in Chromium.
- **Symptom:** A change to that address got "This address already has an account".
- **Cause:** The row that a claim creates counted as an account.
- **Fix:** A change of address, and `set-address`, delete a row that was neither imported nor suspended and never had a login.
- **Cost:** None.
- **Test:** `apps/login/test/transitions.test.ts`, "gives the address of an unfinished sign-up to another account".
- **Rerun:** It has no script. The test follows its steps.
