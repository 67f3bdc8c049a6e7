# Without UDP, writes failed at a round trip of one second

**Found by** a language model that tested the clients. The [eviction of silent connections](bug-clients-20-silent-pooled-connections.md) had caused it.

**Symptom.** By HTTPS, 4 of 12 writes succeeded at a round trip of 1 s and none at 1.2 s, with hundreds of connections.

**Cause.** Every request outlasted the 750 ms after which the Rust client drops a silent server's pool. Each round then needed new handshakes, and the authorization expired.

**Fix.** The client waits for four times the server's last latency, if that is longer than either timeout, and at most 10 s.

**Wrong guesses.** Twice the latency passed the test below, but the reproduction script still failed, also with only the second timeout raised. A request that opens a connection takes three
round trips. A build without any eviction confirmed the cause.

**Cost.** After a slow response, silent connections are dropped later, so a call after it can fail for up to 10 s.

**Test.** `requests_with_a_round_trip_of_one_second_share_a_connection` failed before the fix. It covers only an open connection. In the reproduction script, all four writes now take 10 to 11 s at 1.1 s.

**Later.** The last latency was [the wrong measure](bug-clients4-01-slow-response-disables-eviction.md), and Node.js had [a similar bug](bug-clientfix3-02-node-closes-slow-connections.md).
