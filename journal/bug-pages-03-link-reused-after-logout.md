# A link that had set a password worked again

- **Found by:** a language model that tested the login service's pages in Chromium.
- **Symptom:** After an interrupted reset, a login and a logout, the next person at the browser took the account.
- **Cause:** Only a login that carried the link spent it.
- **Fix:** Any login that records the link's password ends the account's links, in the same transaction. A logout also ends the
  browser's claimed links and permits.
- **Cost:** After a logout, a guarded action needs a new link.
- **Test:** `apps/login/test/outcomes.test.ts`, "a link that has set a password does not work after a login and a logout".
  `transitions.test.ts` has the variants in both databases.
- **Rerun:** It has no script. The test follows its steps.
