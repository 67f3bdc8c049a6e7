# A forwarded port disabled the rate limits

- **Found by:** a language model that tested the login service, and again as reports/01.
- **Symptom:** Behind a proxy that writes `ADDRESS:PORT`, every connection had its own limit, and events had no source.
- **Cause:** Express keeps the port, and the limiter and the events each read its text.
- **Fix:** The service removes ports and brackets before Express reads the header. Limits and events use one function.
- **Cost:** Sources that are no address share one limit.
- **Test:** `apps/login/test/security.test.ts`, "one source cannot send more than its share of mail".
- **Rerun:** Neither script shows it any more.
