# In Node.js, a change through a relay failed at a round trip of 1.3 s

**Found by** a language model that checked whether Node.js had [the Rust client's bug](bug-clientfix3-02-slow-connections-evicted.md).

**Symptom.** The npm package ran against real nodes and a relay, behind a router that delays packets, with timeouts of 30 or 40 s. By HTTPS, every call succeeded at up to 2 s.
With `transport: "relay"`, most changes at 1.3 s ended as `unavailable`, each after dozens of connections.

**Cause.** The end of a round cancels its retries and background requests, and Node.js then closed their connections. The next round opened new ones, and the write's authorization expired meanwhile.
The eviction after 750 ms also closed the idle ones.

**Fix.** A request on a reused connection is overdue only after four times that connection's least latency. Until then a cancellation leaves it open for its response. The eviction waits as long.

| Single changes that succeeded, on a busy machine | 1.0 s | 1.3 s | 1.6 s | 2.0 s |
|---|---|---|---|---|
| 0.4.0 | 2 of 2 | 2 of 5 | 0 of 3 | 1 of 2 |
| With the later eviction alone | 0 of 1 | 0 of 3 | 0 of 2 | 0 of 1 |
| With the fix | 2 of 2 | 4 of 4 | 2 of 3 | 0 of 2 |

**Cost.** A cancelled request, even a download, can continue for up to 5 s on a slow link, and keeps the process alive until then.

**Tests.** "idle connections stay open on a slow link" and "the connections of cancelled requests stay open on a slow link" in `sdk/test/network.test.js` failed before their parts of the fix.

**Wrong guess.** The eviction was the suspect, but a build without it failed too. A trace of the requests showed the cause.

**Open.** Through a relay alone, a change still fails at times from 1.6 s on. The Rust client's succeeded at 1.3 and 1.6 s and failed at 2 s, in one run each. No test shows that, because the simulator has no connections.
