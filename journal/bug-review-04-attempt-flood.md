# An outsider's guesses kept a takeover from finishing

**Found by** a language model that reviewed the code (review/04 and review/08).

**Symptom.** With 170,000 guessed accounts in one partition and 200 ms between operators, a resharding timed out for ever after it had
fenced the old node. With a guess limit of 220, one page of attempts exceeded the limit of a peer message.

**Cause.** Attempts were copied only after the fence, 512 accounts per round trip whatever their size, and from the start at each retry.

**Fix.** `takeover/attempts.rs` copies them before the fence, in pages of 1 MiB, and resumes after a failure. Each page carries a watermark on
the source's aging clock. After the fence the source sends only entries from the watermark on, or all if it has restarted or rebuilt. The first
copy leaves out entries of the last 5 s, which are mostly of correct logins in progress.

**Cost.** A new peer request. With a peer of an earlier release, a node uses the old one, which has the bug. After the fence a source still
reads all rows, and needs one round trip for every 65,536.

**Tests.** `recovery::window::attempt_flood` in the simulator. Three of its tests failed before the fix. The other two guard the watermark and the
old request. Neither reproduction shows its bug any more.
