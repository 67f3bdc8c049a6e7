# One clock that was seconds off blocked the writes of three operators

**Found by** a language model that tested the core.

**Symptom.** With three operators running and one clock 4 s fast, every write was `unavailable`. Logins worked, and all three were ready.

**Cause.** A node kept its wall clock within 15 s of its peers, and an authorization tolerates only 3 s.

**Fix.** If three peers agree with the wall clock, a time that is over 1 s from their median moves to that median. The correction is stored, and a restarted
node resumes it once two peers answer.

**Cost.** A heartbeat that takes over 2 s no longer confirms the time.

**Tests.** Four in `recovery::clock`. The reproduction no longer shows the bug.

**Wrong guesses.** A language model that tested the first fix found three faults in it.

- It let two peers move a node that no third had seen since its start. Two liars could then shift it by 15 s, so that rule is gone.
- A pause during a round of heartbeats skewed all samples by half the pause, and the node followed them.
- A restart forgot the correction, which two fast clocks among four could not restore.

**Left.** A clock that goes wrong while only three operators run still blocks writes, until a fourth returns. The node sees exactly what it would see with a correct
clock and two liars, so it must not follow them. Nor can the write tolerate the difference: an authorization that clocks 15 s apart accept lasts 18 s, for which an abandoned
write could commit, and by which its writer could void later tickets. That would weaken the order of 6 s for every account. `node_that_starts_with_a_fast_clock_beside_only_two_peers_commits_a_change` is expected to fail.
