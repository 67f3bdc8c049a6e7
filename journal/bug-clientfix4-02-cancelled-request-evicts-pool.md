# A cancelled request dropped the working connections of a slow link

**Found by** a language model that tested [the fix for silent connections](bug-clients4-01-slow-response-disables-eviction.md). That fix caused it, and no release has it.

**Symptom.** Without UDP, at round trips of 1.05 to 1.2 s, 2 of 20 changes succeeded within the default timeout. With 0.4.0, all 20 did.

**Cause.** A cancelled request dropped the pool if it was older than twice the least latency. One that opens a connection needs three round trips, and each round cancels such requests.

**Fix.** That age counts from the moment at which the request got its connection.

**Cost.** None.

**Test.** `request_that_is_cancelled_while_it_connects_evicts_no_connection` failed before the fix.

**Rerun.** At 1.1 s, the reproduction's four changes succeed, and take as long as with 0.4.0.
