# After a switchover the service kept connections to the standby

- **Found by:** a language model that tested the system against other projects' bug reports.
- **Symptom:** Logins failed, and `/healthz` answered 200.
- **Cause:** The pool kept connections that could not write, and the health check only read.
- **Fix:** A connection to a standby is refused, one that reports a read-only transaction is closed, and `/healthz` runs a write that
  changes nothing.
- **Cost:** One more query per connection. No request is served from a standby.
- **Test:** `apps/login/test/database.test.ts`, "is unhealthy while its address leads to a standby, and recovers".
- **Rerun:** The script no longer shows it. The test was not run on the earlier code.
