# The page told the user to discard the only valid recovery code

- **Found by:** a language model that tested the login service's pages in Chromium.
- **Symptom:** A request for a new code that never led to a write made the current code count as replaced.
- **Cause:** The service counted a code when it issued the ticket.
- **Fix:** It keeps the requested serial number apart from the created one. The page reports the write's outcome, and a confirmation
  implies it. Without a report, the pages say that a newer code may exist. The mail no longer says that one does.
- **Cost:** A column. After a lost report the account shows a notice until the user creates a code.
- **Test:** `apps/login/test/outcomes.test.ts`, "a request for a code that was never created leaves the shown one valid".
- **Rerun:** It has no script. The test follows its steps.
