# One hung client delayed every client's logout notices

- **Found by:** a language model that tested the connectors.
- **Symptom:** Median delays of 2 s.
- **Cause:** Each batch waited for all of its notices.
- **Fix:** Each client's part of a batch runs by itself, with at most 2,500 notices in flight.
- **Cost:** None.
- **Test:** `apps/login/test/faults.test.ts`, "sends a client's logout notice while another client's is unanswered".
- **Rerun:** The script no longer shows it. The test was not run on the earlier code.
