# A reload required a factor, but allowed the removal of the last one

- **Found by:** the author of the second factors, and reproduced in a language model's review. No release had them.
- **Cause:** `SIGHUP` applied `factors.minimumAcr` to the clients, but a removal read the configuration from the start.
- **Fix:** Both read the reloaded files.
- **Test:** `step-up.test.ts`, "keeps the last factor once a reload has made it required". It failed before the fix.
