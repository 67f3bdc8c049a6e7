# A restarted node with slow peer links never confirmed its time

**Found by** a language model that tested [the measurement of downtime](bug-core3-03-step-during-restart-frees-guesses.md), which had caused it.

**Symptom.** At a round trip of 0.6 s to its peers, a node's entries did not age over its downtime, and it refused logins after the next clock step.

**Cause.** The measurement timed out after 500 ms, and each round without it discarded the heartbeats' samples.

**Fix.** It has the heartbeat's timeout of 1.5 s.

**Cost.** A peer that falls silent between the two requests delays that round by 1 s more.

**Test.** `downtime_counts_at_a_round_trip_of_600_ms` failed before the fix. The reproduction script no longer shows the bug.
