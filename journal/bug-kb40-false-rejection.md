# Liars beside slow operators made a correct password look wrong

**Found by** a language model, in the simulator.

**Cause.** Any three evaluations lie on one polynomial, and two liars can make four consistent, so the client cannot see the lie. It gave the silent operators 1.75 s, and reported
`invalid_credentials`.

**Fix.** The client waits for a silent operator until the timeout. Two things end the wait after 1.75 s: its connections fail, or the four others have evaluated and all report that
it has answered no heartbeat for 10 s (`GetSilentOperators`). Two of the four are honest. The rule reads no password, and asks for no further attempt, so the guess bound is as it was.

The wait alone would have made every typo last 10 s for as long as one operator's machine is off. The reports limit that to the outage's first 10 s. With only three
evaluations the client does not ask: the reports would give one liar a new way to a wrong answer, beside two slow operators without peers.

**Cost.** A wrong password takes the whole timeout in these cases: two operators drop packets; one has done so for under 10 s; one is silent only toward this client; or one is silent while another runs
release 0.3.0 or earlier. In a longer outage of one operator it takes 1.75 s and one more round trip. A shorter wait is the bug above, because a silent operator looks like a slow one.
`wrong_password_beside_two_silent_operators_is_reported_before_the_timeout` is the expected failure.

**Tests.** `fast_liar_beside_two_slow_operators_blocks_no_login` and `client::login::outages`. The expected failures with the same faults passed, and are deleted.
Three tests of a typo's duration changed: two let the operator's outage last 13 s first, and one lets a timeout of 2 s run out.

**A wrong first version** waited until the extended deadline, so a typo with a timeout of 300 ms took 3 s. It also reported `unavailable` if the timeout came just after a retry
with a new timestamp (random seed 232), and for a change that had lost to a reset, which took every rejection at the deadline for one by three operators (seed 314).

## What remains

**Liars beside fewer than three honest operators in service.** No login can succeed then, but the result should be `unavailable`. The replies are those of a typo during an outage.
`two_liars_and_a_stopped_operator_do_not_reject_the_correct_password` is the expected failure. An operator that is slow and also cut off from all its peers counts as out of service.

| Option (only reasoned about) | Verdict |
|---|---|
| Report `unavailable` without five evaluations | No typo gets a verdict while one operator is down. |
| Prove each evaluation against the commitment to the shares | Credentials of earlier clients have none. An unknown account could prove its fake credential or not, and either way would differ from one kind of real account. |

**A login that outlasts its timeout.** Two liars cause up to ten Argon2id runs, and only a run shows whether a subset is the honest one. If the third honest evaluation arrives
just before the deadline, the client must either overrun it or let two liars deny a login with three honest operators. `login_completes_after_a_subset_search_that_outlasts_the_timeout` requires the
first, and the expected failure `login_beside_two_liars_ends_within_its_timeout` the second, with the same faults. `ClientConfig::timeout` states the extension.
