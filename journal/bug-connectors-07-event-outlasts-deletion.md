# An event outlasted its account's deletion

- **Found by:** a language model that tested the connectors.
- **Symptom:** On PostgreSQL, rows with the id and an IP address remained.
- **Cause:** The insertion took no lock, and saw the account before the deletion's commit.
- **Fix:** It reads the account with a shared lock, in a transaction.
- **Cost:** Three more round trips per event.
- **Test:** `apps/login/test/database.test.ts`, "stores no event of an account whose deletion is about to commit".
- **Rerun:** The script no longer shows it. The test was not run on the earlier code.
