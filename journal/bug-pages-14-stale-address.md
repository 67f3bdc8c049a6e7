# A second tab kept the old address

- **Found by:** a language model that tested the login service's pages in Chromium.
- **Symptom:** It said "You are logged in as" the address before a change.
- **Cause:** Tabs announced only the username.
- **Fix:** They announce the address too.
- **Cost:** None.
- **Test:** `apps/login/test/outcomes.test.ts`, "another tab shows a new address".
- **Rerun:** It has no script. The test follows its steps.
