# After a slow link, one call of the Rust client takes only silent connections (open)

**Found by** a language model that tested the [fix for Node.js](bug-clientfix4-03-node-keeps-silent-connections.md).

**Symptom.** A process without UDP had seen only round trips of 2.6 s, and a firewall then forgot its connections. One login was `unavailable` after 10 s, and the next succeeded.
At 0.9 s the same happened with a timeout of 3 s.

**Cause.** The pool is dropped after four times its least latency, or when the call ends.

**Why it stays.** Until then a silent connection looks like one that is being opened on the slow link. The Rust client drops its whole pool, and an earlier eviction
[failed writes on such links](bug-clientfix3-02-slow-connections-evicted.md). A bound of 5 s, as in Node.js, was not tried.

**Test.** `known_issue_silent_connections_of_a_slow_link_are_evicted_within_a_short_timeout` is expected to fail.
