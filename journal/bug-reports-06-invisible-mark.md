# An address with an invisible mark was refused

- **Found by:** a language model that tested the system against other projects' bug reports.
- **Symptom:** `invalid_address` for a pasted address that looked correct.
- **Cause:** The pattern refused all format characters.
- **Fix:** Those that Unicode calls ignorable are removed first. No stored address has one.
- **Cost:** None.
- **Test:** `apps/login/test/security.test.ts`, "has a stable username, which a sign-up keeps".
- **Rerun:** The script no longer shows it.
