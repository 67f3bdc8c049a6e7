# One clock that was seconds off blocked the writes of three operators

**Found by** a language model that tested the core.

**Symptom.** With three operators running and one clock 4 s fast, every write was `unavailable`. Logins worked, and all three were ready.

**Cause.** A node kept its wall clock within 15 s of its peers, and an authorization tolerates only 3 s.

**Fix.** A time that is over 1 s from the median of the agreeing wall clocks moves to that median. A node that has seen only two agreeing peers
since its start moves by 500 ms per heartbeat.

**Cost.** Two malicious operators can move the time of a node that starts without contact to the other two, by at most 15 s and until that contact.
The threat model already allows such a node 30 s.

**Tests.** Three in `recovery::clock`, which failed before the fix.
The reproduction no longer shows the bug.

**Wrong guess.** I first let any two peers move the time slowly. `two_peers_cannot_move_the_time` failed, so a time that three have confirmed now stays.

**Left.** A clock that drifts by 3 s while only three operators run stays off until its node restarts or a fourth operator returns.
