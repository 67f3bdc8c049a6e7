# Another schema's migration tables prevented the start

- **Found by:** a language model that tested the system against other projects' bug reports.
- **Symptom:** `relation "kysely_migration_lock" does not exist`.
- **Cause:** Kysely looked for its tables in every schema.
- **Fix:** The service uses the readable table on its `search_path` that has its own migrations, and otherwise creates one.
- **Cost:** None.
- **Test:** `apps/login/test/database.test.ts`, "creates its tables in its own schema beside another deployment's".
- **Rerun:** The script no longer showed it. Since `serve` refuses an empty schema, a copy runs `create-database` first. It passes at release 0.4.0,
  where each schema has only its own deployment's account. The test was not run on the earlier code.
- **Notes:** Always using the first schema was rejected: a schema that is created later would hide an existing deployment's accounts.
