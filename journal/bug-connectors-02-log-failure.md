# A failing log ended the service

- **Found by:** a language model that tested the connectors.
- **Symptom:** Exit status 1 at the next line, with a full disk or a closed pipe.
- **Cause:** Nothing handled the stream's `error` event.
- **Fix:** The service ignores it.
- **Cost:** Those lines are lost.
- **Test:** `apps/login/test/faults.test.ts`, "serves while its log ...".
- **Rerun:** The script no longer shows it. The test was not run on the earlier code.
