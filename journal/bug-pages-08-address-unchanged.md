# "Use this address" logged in and changed nothing

- **Found by:** a language model that tested the login service's pages in Chromium.
- **Symptom:** A link that was refused and then ended led to the account page, as a success does.
- **Cause:** The page took `invalid_link` after any login request for a lost success.
- **Fix:** The service records which browser spent a link, and the page asks. The deletion of the address's former account no longer
  ends another account's link to it.
- **Cost:** One row per spent link for an hour.
- **Test:** `apps/login/test/outcomes.test.ts`, "an address link that was refused and then ended is not taken for a success".
- **Rerun:** It has no script. The test follows its steps.
