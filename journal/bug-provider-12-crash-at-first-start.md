# A crash at the first start broke SQLite for good

- **Found by:** a language model that tested the login service.
- **Symptom:** Every later start failed with `table "accounts" already exists`.
- **Cause:** Migration 001 ran without a transaction.
- **Fix:** All migrations and their records are one transaction. Empty tables that an earlier release's crash left are replaced.
- **Cost:** None.
- **Test:** `apps/login/test/database.test.ts`, "keeps nothing of a migration that fails at any statement".
- **Rerun:** The script no longer showed it. Since then `serve` refuses the deleted file with which the script begins. At release 0.4.0, a copy
  killed `create-database` at every sync and every seventh write, 22 times in all. Each time the command's repetition, the start and a sign-up
  succeeded. The test was not run on the earlier code.
