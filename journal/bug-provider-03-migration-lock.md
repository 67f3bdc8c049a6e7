# A paused start blocked all starts and commands

- **Found by:** a language model that tested the login service.
- **Symptom:** `suspend-account` hung, and a restarted instance never listened.
- **Cause:** Kysely's `Migrator` takes a session lock at every start, and no timeout releases it.
- **Fix:** A current database needs no lock. Migrations run in one transaction with a transaction's lock, which PostgreSQL ends after 5
  s of idleness.
- **Cost:** About 60 lines replace the library's class. PostgreSQL 12 or later.
- **Test:** `apps/login/test/database.test.ts`, "needs no lock for a command on a current database". Also "ends the migration of an
  instance that is cut off".
- **Rerun:** The script no longer shows it. The test was not run on the earlier code.
