# Open: a later write hides a rollback's lost vote

**Found by** a language model that tested [the detection of short rollbacks](bug-kb06-rollback-of-a-machine.md).

**Symptom.** A machine was restored from a snapshot of 0.4 s before, without `node rebuild`. It had voted since, but that account was written again before the node started.
It forgot six guesses, and an outsider got 12 in place of 10.

**Cause.** The only proof is the lost vote in the certificate of a record, and the later write replaces that certificate. By the code, a certificate of three can also omit the vote.

**Attempt, not kept.** A node also took over its partitions if a record from before its start skipped a version, because it never sees the skipped certificate. The expected failure then passed.
But a plain restart looks the same if any account was written twice meanwhile. In the simulator such a restart took over all four partitions, and counted eight guesses that only its peers had
answered, in place of none. In a busy cluster most restarts would so become rebuilds, which [throttle early](bug-kb12-rebuilt-node-throttles-tickets.md), and any user could cause one with two changes.
The skipped write's time would narrow that to the rollback's seconds, but a record keeps only the time of its latest write.

**Test.** `known_issue_node_whose_lost_vote_a_later_write_has_replaced_keeps_its_attempts` is expected to fail.
