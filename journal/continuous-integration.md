# The order of CI's jobs

## Problem

A run with empty caches on 32 cores failed one test of the login service, "logs out here, and then everywhere" with SQLite. The
error was lost: every job printed its whole log, the failure was in the middle, and the CI system kept only the end.

That run started the Rust tests, the npm package's tests and the login service's tests at once, beside the simulator, the fuzzers and
five builds. The browser tests use the product's own timeouts, such as the client's 10 s.

## The search for the cause

**The failure was not reproduced.** Each row ran on a machine with other jobs, at a load average of 60 to 230.

| Attempt | Result |
|---|---|
| The test alone, with each database | 100 of 100 passed |
| With random processes paused for up to 1 s, 50 times a second | 12 of 12 passed, in 100 s each |
| With all nodes, the relay, the service, the relying party, the test or the browser paused for 2 to 6 s, every 9 s | 75 of 80 passed. The other five found no script, because the service was rebuilt by mistake at that moment. |
| With the fixes below | 208 of 208 passed |
| The three suites at once | All passed. An earlier attempt failed with timeouts, because a load generator had all of the machine's ephemeral ports. |

| Guess | Finding |
|---|---|
| The revocation lease, or a race of the logout with the session's store | No. The test changes no password, and both logouts are stored before their responses. |
| Playwright's `reload` right after a navigation between processes | Not seen in 350 rounds of only that step |
| The test process stalls its own browsers | Possible, and fixed. It is their proxy, and it ran `initdb` and the generation of an RSA key synchronously for the PostgreSQL deployment, which starts later than SQLite's first five tests. The failed test is the fourth. |
| A heading or the subject is read before the parser has added its text | Possible, and fixed: the helpers wait for the document to load. |
| The relying party does not listen yet | Possible, and fixed: Flask prints its banner first. |

So a single pause of up to 6 s fails nothing, and the likeliest cause is a delay beyond the client's 10 s. A wait that times out
now reports the page's URL and text.

## Decision

| Option | Cost |
|---|---|
| Everything at once, with `nice` for the jobs that only compute | The earlier design. `nice` does not order disk writes, and the three suites delayed each other. |
| Longer timeouts in the tests, or retries | They would hide the product's own failures. |
| **First all jobs that only compute, then one suite with real processes at a time** | Idle cores in the second stage, which took 490 s |

A job now prints its result and its counts. The output of a failed run ends with the tails of the failed jobs' logs and the names of
the failed tests. A test that hangs fails under its name, before the CI system's own limit.
