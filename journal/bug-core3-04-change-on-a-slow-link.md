# A change never committed at a round trip of 1.3 s

**Found by** a language model that tested the core.

**Symptom.** With five healthy operators and a timeout of 40 s, a change ended as `unavailable`. At 1.6 s a deletion did too.

**Cause.** The client put the expiry 3 s after the operators' reported time, which was half a round trip old. The finish and the write took another one and a half, and a change's datagram
400 ms more, so every authorization had expired.

**Fix.** The client adds its shortest round trip. In the first try it adds at most 750 ms, because a slow reply need not mean a slow link, and operators tolerate only 1 s more.

**Cost.** If all first replies are late on a fast link, an operator whose clock is 250 ms behind can refuse the first expiry.

**Tests.** The two tests of round trips in `client::transport::slow_writes` failed before the fix. The reproduction, at 1.6 s, no longer shows the bug. Its change took 10 s, and its deletion 5 s.

**Left.** An authorization lasts 3 s from its arrival, and the write arrives one round trip later. Above about 2.5 s it still expires. A longer lifetime would
let an abandoned write commit later, and order tickets less exactly. `known_issue_change_commits_at_a_round_trip_of_3200_ms` is expected to fail.
