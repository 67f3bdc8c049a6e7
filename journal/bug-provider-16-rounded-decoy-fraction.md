# Early in a migration, one lookup proved an account

- **Found by:** a language model that tested the login service.
- **Symptom:** `isLegacy: false` was the answer for moved users and for no unknown address.
- **Cause:** The fraction was rounded up to a whole percent.
- **Fix:** It is stored in millionths, stays below 1 if the sample is not the whole table, and follows every minute.
- **Cost:** A query of 10,000 rows a minute at each instance.
- **Test:** `apps/login/test/decoys.test.ts`, "is below 1 while under a hundredth of the users have moved".
- **Rerun:** The script no longer shows it.
- **Notes:** Two tests expected the rounded value, and now require the exact one. With at most 10,000 accounts, the first fix left the
  fraction at 1 for up to a minute after the first move. While it is 1, each lookup now samples the accounts again, which costs a commit
  ("falls below 1 with the first move, before the job runs").
