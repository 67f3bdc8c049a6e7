# Silent pooled connections made calls `unavailable` for up to 50 s

**Found by** a language model that tested the clients.

**Symptom.** After a firewall forgot a back end's open connections, its calls failed one after another, although a new process succeeded at once.

**Cause.** Each retry took the next idle connection, and an unanswered request discarded only its own.

**Fix.** An overdue request closes its server's idle connections. Node.js closes those that have had no response since the request began, after 750 ms.
hyper's pool cannot close single connections, so the Rust client drops the server's whole pool: after 750 ms if the server has answered nothing meanwhile,
and otherwise after 2.5 s. Browsers manage their own connections.

**Cost.** A server that is merely slow gets new TLS handshakes afterwards.

**Tests.** `retry_takes_a_new_connection_if_the_idle_ones_are_silent`, `working_connection_does_not_keep_silent_ones_in_the_pool`, and in the npm
package "a call succeeds although all idle connections have fallen silent". All three fail without the fix.

**Rerun.** Python and Node.js succeed in their first call, after 1.0 and 1.2 s. Java was not rerun.

**Rejected.** Dropping the Rust pool whenever any request takes 750 ms. An overloaded node delays refusals for 1 s, so a busy back end would lose its connections
just when it cannot open new ones.
