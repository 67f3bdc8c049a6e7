# An aborted login deleted an unseen code, and refreshed the account

**Found by** a language model that tested the clients, and another that tested the connectors (clients/12, connectors-14).

**How it showed.** Two aborted logins, eleven minutes apart, removed the backup of a code that nobody had seen. An aborted login also
committed a refresh.

**Cause.** An aborted operation continues for 2 s, and only its own write was suppressed.

**Fix.** Before it touches a backup or starts a refresh, a login asks `Platform::admit_result`. That fails if it is cancelled, and otherwise
makes it uncancellable. The removal after ten minutes starts only as the login returns, so dropping a Rust future loses nothing either.

**Cost.** A signal has no effect during the end of such a login. A program that exits at once may get the code once more.

**Test.** "an aborted login does not end the retention of a code" and "an aborted login starts no refresh" in `sdk/test/client.test.js`. The
reproductions no longer show the bug.
