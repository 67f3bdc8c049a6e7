# A suspension did not count on slow peer links

**Found by** a language model that tested the core.

**Symptom.** At a round trip of 0.6 s to its peers, a node's entries did not age over its suspension, so it throttled for that much longer.

**Cause.** The question to the peers timed out after 500 ms, and the same round then took the jump for a step. [The fix for downtime](bug-clientfix3-01-slow-peers-confirm-no-time.md) had missed this timeout.

**Fix.** It has the heartbeat's timeout of 1.5 s.

**Cost.** After a jump forward, a peer that falls silent between the two requests keeps the node from serving for 1 s more.

**Test.** `suspension_counts_at_a_round_trip_of_600_ms` failed before the fix. The reproduction no longer shows the bug.
