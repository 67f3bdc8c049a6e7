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

## A second failure, and a search by repetition

The next run failed `three_operators_replace_the_keys_that_one_has_lost`, which had passed in every whole run before. With 48 copies in
parallel it failed 22 of 192 times. **A few whole runs cannot show that 340 tests each fail less than once in a thousand.** So every test
that depends on real time ran as its own process, in random order, 48 to 72 at once and each in a new network namespace, at a load average of 250 to 560.

| Test | Failures | Cause | Fixed in |
|---|---|---|---|
| `three_operators_replace_the_keys_` | 22 of 192 | [A refresh raced the fetch of `cluster.json`](refresh-rate.md#a-client-with-an-old-clusterjson) | The client |
| `logins_over_the_limit_cost_no_guess_budget_` | 4 of 18 | [A claimed quorum was abandoned](login-verdicts.md#a-claimed-quorum-was-abandoned) | The client |
| The same | 1 of 18 | A timeout during a retry lost the refusal from the error | The client |
| `a_client_that_missed_four_rotations_` | 1 of 21 | A retirement closes peer connections, and the command took one failed query for an operator that is down | `rotate` |
| `dev_reuses_its_directory_` | 3 of 21 | A node closes its ports before it unlocks its data directory | The test |
| `writes_and_guess_counts_survive_`, and one of the bindings | 1 of 17, and 1 of 40 | An operator that lacks the registration counts a guess at two versions | The tests that count guesses |
| `check_refuses_a_public_certificate_` | 1 of 18 | Another thread writes the log | The test |
| `an_admin_frame_from_another_operators_` | 1 of 17 | Probably the test's silence of 4 s during a backup; it now answers keepalives | The test |
| `row_that_was_deleted_before_a_restart_` | 1 of 17 | Probably the deletion of a short log segment before the test looked into it | The test |
| `bundlers.test.js` hung | 3 of 15 | Next.js waits after SIGTERM for a connection that Chromium opened and never used | The test, and the login service, which had the same fault |

Five of these were faults of the product. After the fixes, 11,295 runs of the Rust tests passed, 32 or 33 of each.

Wrong guesses and what remains:

- I took failures under load for stalls of the disk. Most were races that a wide-area network also produces.
- Load hides other races. The double count failed 67 of 1,209 runs with the data in memory, and none of 1,347 on the loaded disk.
- "Logs out here, and then everywhere" passed 150 more runs, so its cause is still unknown. Two of 33 runs of that suite timed out in a
  sign-up, at the same moment and with six files at once. That setting was reverted.
- The short `chaos` run failed 16 of 20 times at that load, and passed 23 of 23 with four copies on a machine with spare cores. Five of the failures
  reported violations of linearizability. I could examine one, and six more from later starved runs. All were timeouts of a correct password, which the checker
  had treated as rejections. It now reports those under availability.
- My first version of that change gave copies to code that identifies an operation by its address, and lost one violation of 1,364. No test noticed; a comparison of both checkers on twelve histories did.

## From 30 minutes to 17

`cargo-deny` maps the registry's index files, and died of SIGBUS when a concurrent `cargo install` rewrote one. It is now installed with the other tools, and
runs after every job that installs a crate. I did not reproduce the race.

The real-time suites ran one after another on mostly idle cores. Now one runs for every eight cores, the longest first, and `chaos` still waits for the
Rust process tests. The simulator starts when its own build ends. The login suite [runs its files in parallel](login-test-suite.md). No test, seed or check was dropped.

One run on 32 cores, with no tools installed but a filled Cargo registry, took 1,017 s. Five of its jobs failed, and two of those (`injected-faults` and `packages`) at once.
A second, in which every job ran to its end, took about as long.

| Job | Wall time, s | CPU time, s |
|---|---|---|
| `fuzz`, nearly all of it the instrumented build | 786 | 4,800 |
| `bindings-build` | 609 | 1,200 |
| `simulator`, 6,400 seeds | 603 | 7,600 |
| `lint`; `build-tests` | 364; 197 | 1,200; 2,600 |
| The whole real-time stage | 226 | 2,100 |
| `sdk`; `login`; `rust-real-time` | 193; 150; 111 | 430; 1,070; 680 |

So the first stage is bound by the cores, and by the fuzzer's build at its end. Sharing build trees would gain little, because their profiles and features differ.

## From 29 minutes again

With the balancers and the login service in Rust, a run grew from 944 to 1,739 s. The jobs were examined one at a time on a busy machine, so these are CPU times.

| Finding | Change |
|---|---|
| The sweep took over 13,000 s. | [A third less per seed](simulator-cost.md#after-the-balancers) |
| `scripts/fuzz` built the node, the server and the login service twice, one build after the other. The first only wrote the seeds. | The instrumented program writes them. The job now takes 5,550 s, of which the login service's crate takes 880, and the node, the simulator and the server 390 to 480 each. |
| That build is the longest chain of serial steps, and had the same priority as the sweep's 32 threads. | It has the normal priority, and the sweep the lowest. |
| The real-time stage leaves most cores idle. | The sweep continues beside it, because it writes no file. `chaos` checks latencies, and waits for the sweep's end. |
| `[profile.dev.package."*"]` also applies to macros and build scripts, so Clippy compiled AWS-LC, SQLite and jemalloc at `-O3`. | The lint overrides the level. |

Rejected, because each weakens a check: less optimization for the fuzzers, which run for a fixed time, and the `soak` profile for the sweep, which has no assertions in dependencies.
`porcupine-rs` lists `criterion` as a normal dependency, which costs 80 s in the instrumented build alone. It stays.
