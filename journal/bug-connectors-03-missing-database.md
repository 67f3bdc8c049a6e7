# The service started from an empty database

- **Found by:** a language model that tested the connectors.
- **Symptom:** With its volume not mounted, users signed up again under new subjects, and suspensions were gone.
- **Cause:** Every command created a missing file and its tables.
- **Fix:** Only `create-secrets`, when it writes new secrets, and `create-database` create them. Other commands refuse a missing or
  empty database.
- **Cost:** A new deployment that writes its secrets on another machine runs `create-database` once.
- **Test:** `apps/login/test/faults.test.ts`, "creates a missing database only on request".
- **Rerun:** The service now refuses the script's restart, with the file's name. The test was not run on the earlier code.
