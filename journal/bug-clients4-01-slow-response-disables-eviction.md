# One slow response kept silent connections in the pool

**Found by** a language model that tested the clients. The [fix for slow links](bug-clientfix3-02-slow-connections-evicted.md) had caused it.

**Symptom.** A Python verifier without UDP and with a timeout of 5 s had two slow calls, and a firewall then forgot its connections. Its calls failed for 40 s, although a new process worked.

**Cause.** The Rust client waited for four times the last latency before it dropped a silent pool. That wait ended with its request, which the call's timeout cancelled first.
So the pool stayed, and no response came to correct the latency.

**Fix.** The wait follows the least latency since the pool was created. A request that is cancelled after twice that latency, and at least 750 ms, also drops the pool unless the server has responded meanwhile.

**Cost.** A link that slows down loses its connections once, and the next pool measures it anew. On a link that was always slow, a call with a short timeout can fail before the pool is dropped.

**Tests.** `one_slow_response_does_not_keep_silent_connections_in_the_pool` and `call_with_a_short_timeout_evicts_the_silent_connections_of_a_slow_link` failed before the fix.

**Wrong guess.** The least latency and a bound of 7.5 s seemed enough, but a call's timeout can be shorter than any bound.

**Rerun.** In the reproduction, the first call now succeeds in 0.3 s. With 0.4.0, eight calls failed.
