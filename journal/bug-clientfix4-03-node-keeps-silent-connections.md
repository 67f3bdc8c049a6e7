# Node.js kept the silent connections of a slow link for a whole timeout

**Found by** a language model that tested [the fix for slow links](bug-clientfix3-02-node-closes-slow-connections.md). That fix caused it, and no release has it.

**Symptom.** A verifier's connections had seen only round trips of 2.6 s, and a firewall then forgot them. Its next session check was `unavailable` after 10 s.

**Cause.** The eviction waited for four times the least latency, up to 10 s, which is the default timeout.

**Fix.** It waits for at most 5 s, and so does a cancelled request.

**Cost.** Such a call still takes over 5 s, where 0.4.0 took 1.1 s, and fails if its timeout is shorter. The eviction outlasts it, so the next one succeeds.

**Test.** "a call succeeds although the connections of a slow link have fallen silent" in `sdk/test/network.test.js` failed before the fix.
