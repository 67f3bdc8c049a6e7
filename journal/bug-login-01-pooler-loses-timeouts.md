# Behind PgBouncer, a paused instance kept its locks

- **Found by:** a language model's review of the login service.
- **Symptom:** With PgBouncer in transaction mode, an idle transaction still held its lock after 7 s. The timeout is 5 s.
- **Cause:** The service set its timeouts once per connection. The pooler runs each transaction on any of its server connections.
- **Fix:** Each transaction sets both timeouts with `SET LOCAL`, in the round trip of its `BEGIN`.
- **Cost:** Two more statements per transaction.
- **Test:** `apps/login/test/database.test.ts`, "has its timeouts in a transaction on a connection that has lost its settings". It failed before the fix.
- **Rerun:** Behind Debian's PgBouncer the lock is now released. Twelve concurrent sign-ups with a change and a logout succeeded through it, before and after.
- **Left:** In that mode, a statement outside a transaction may have only the service's socket timeout of 10 s. A transaction around each would
  triple its round trips, so the guide gives the role's setting instead.
- **Notes:** All advisory locks end with their transaction. PgBouncer refuses a `search_path` in the URL with a message.
