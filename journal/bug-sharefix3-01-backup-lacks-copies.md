# A backup right after a rebuild lacked the other operators' copies

**Found by** a language model that tested the [copies of shares](bug-kb04-three-lost-disks-without-old-keys.md). It took a backup as soon as a replaced or rebuilt node was ready, as the runbook advises. Restored as the
only data, that backup logged in none of ten dormant accounts.

**Cause.** A takeover fetches records without their copies. The owners send those afterwards, and the backup did not wait.

**Fix.** Before a backup, the node asks each peer that has a retired key to send what is missing, and waits for the answer.

**Rejected.** Fetching the copies in the takeover, from any source: a liar could supply garbage that the owner's counts then take for its own. Refusing the backup until all copies are there: one stopped or malicious
operator could prevent every backup.

**Cost.** One new request. A silent peer delays a backup by 15 s, and a peer that sends at least 4,096 copies in that time is waited for again. A backup still lacks the copies of a peer that has not answered
since the takeover, which the command [now reports](bug-operator4-01-backup-of-second-node-lacks-copies.md). The other three operators' copies still make the passwords work. `known_issue_node_that_rebuilds_beside_a_stopped_operator_collects_its_copies` is an expected failure.

**Tests.** `node_that_has_just_rebuilt_collects_the_copies_beside_a_silent_peer` asserts that the copies are missing before the new step. `backup_right_after_a_rebuild_restores_the_shares_of_all_operators` runs the
real programs, and was not run without the fix. The reproduction script now gets ten logins, after a replacement and after a rebuild.
