# Mail was confirmed and then dropped

- **Found by:** a language model that tested the login service.
- **Symptom:** A request during a database restart got the status 200 and no link.
- **Cause:** The service answered first, and read the database once afterwards.
- **Fix:** It stores the request, for any address, before it answers. Notices commit with their change.
- **Cost:** The response waits for a commit.
- **Test:** `apps/login/test/mail.test.ts`, "is not confirmed unless it is stored".
- **Rerun:** The script no longer shows it. The test needs the new table, so only the script shows the earlier fault.
