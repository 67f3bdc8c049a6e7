# Concurrent downloads of `cluster.json` still failed logins on a slow link

**Found by** a language model that tested the clients. It is a remainder of [bug-keys-16-slow-link.md](bug-keys-16-slow-link.md).

**Symptom.** After 30 rotations per operator, 3 of 10 commands with the first document failed at 400 kbit/s, where one download takes 3 s.
And `update_cluster`, which a verifier runs every minute, downloaded five copies even of a document that it had.

**Cause.** The client could not tell a download that was arriving from one that was stalled, so others joined it after 1, 3, 5 and 7 s. Sealed downloads began three at once.

**Fix.** Carriers report whether a response is arriving, and the next download then waits 3 s. Sealed copies of one document are staggered too, until
the phase has its result. `update_cluster` asks for digests, and downloads only an unknown document.

**Cost.** An operator that begins a download and never completes it delays a login by 3 s, and two by 6 s. Before, that was 1 and 3 s after a retirement, and nothing
after an activation. `update_cluster` takes one more round trip when there is an update.

**What remains.** A download that alone takes over about half of the timeout can still miss it. Waiting longer would let two malicious operators stop the login.
Concurrent operations of one client stagger their downloads separately. The two `known_issue_login_succeeds_if_one_download_*` tests are expected to fail.

**Tests.** `client::transport::downloads`. `login_and_update_succeed_if_one_download_takes_half_of_the_timeout` failed in all eight cases with the old schedule.
`update_cluster_does_not_repeat_a_slow_download` now expects one download in place of five.

**Rerun.** All 10 commands of the unchanged script succeeded, in 3.8 to 7.6 s. An earlier run with this fix failed 1 of 10, and 3 of 14 in a variant with only registrations.
The script's relay downloads the document over the same limited link, and those failures recurred at about the period of its polls. With the relay stopped, 20 of 20 succeeded.
`verify` with a current document transfers 2 kB in place of 723.

**Wrong guess.** The fix was undone once, because two random seeds failed with it and passed without it. Their cause was [another](bug-clients-23-wait-for-a-vanished-document.md).

**What the first version broke.** It staggered different documents too, so a liar's private one cost each login a round trip, which the equivocation tests
caught. And a queued download lost its position when its permit was renewed, so two stalling operators took turns for ever.
`two_fast_operators_that_never_complete_their_downloads_stop_no_login` showed that.
