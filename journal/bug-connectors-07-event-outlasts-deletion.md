# An event outlasted its account's deletion

- **Found by:** a language model that tested the connectors.
- **Symptom:** On PostgreSQL, rows with the id and an IP address remained.
- **Cause:** The insertion took no lock, and saw the account before the deletion's commit.
- **Fix:** It takes a shared advisory lock, which the deletion takes exclusively, before it reads the account.
- **Cost:** Four more round trips per event.
- **Test:** `apps/login/test/database.test.ts`, "stores no event of an account whose deletion is about to commit".
- **Rerun:** The script no longer shows it. The test was not run on the earlier code.
- **Notes:** The first fix locked the account's row. Anyone can send reports, and by reading, overlapping ones could then have held
  back its owner's login. A second test requires that a report locks no account.
