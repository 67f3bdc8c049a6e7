# Without UDP, writes failed at a round trip of one second

**Found by** a language model that tested the clients. The [eviction of silent connections](bug-clients-20-silent-pooled-connections.md) had caused it.

**Symptom.** By HTTPS, 4 of 12 writes succeeded at a round trip of 1 s and none at 1.2 s, with hundreds of connections.

**Cause.** Every request outlasted the 750 ms after which the Rust client drops a silent server's pool. Each round then needed new handshakes, and the authorization expired.

**Fix.** The client waits for twice the server's last latency, if that is longer, and at most 2.5 s.

**Cost.** After a slow response, silent connections are dropped up to 1.75 s later.

**Test.** `requests_with_a_round_trip_of_one_second_share_a_connection` failed before the fix.

**Not changed.** By its code, Node.js closes only idle connections, so the request's own stays. It was not run on such a link.
