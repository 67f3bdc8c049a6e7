# A cancelled `BEGIN` left an aborted transaction in the pool

- **Found by:** a language model that tested the login service. It was not seen in 0.4.0.
- **Symptom:** After a `pg_cancel_backend` hit the start of a transaction, up to 90% of an instance's requests still failed 21 s later.
- **Cause:** Since `bug-login-01-pooler-loses-timeouts.md`, `beginTransaction` can fail after its `BEGIN`. Kysely then releases the connection without a rollback.
- **Fix:** `beginTransaction` rolls back if it fails. Kysely's driver discards the connection if that rollback fails too.
- **Cost:** One round trip after such a failure.
- **Test:** `apps/login/test/database.test.ts`, "rolls back a transaction whose setup fails". It failed before the fix.
- **Rerun:** After the reproduction's 72 bursts of cancellations, all 4,698 requests of the next 21 s succeeded.
- **Notes:** A first version also closed connections on SQLSTATE `25P02`, on the wrong guess that a cancelled `ROLLBACK` returns one to the pool.
