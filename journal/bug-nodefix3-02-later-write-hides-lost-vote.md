# Open: a later write hides a rollback's lost vote

**Found by** a language model that tested [the detection of short rollbacks](bug-kb06-rollback-of-a-machine.md).

**Symptom.** A machine was restored from a snapshot of 0.4 s before, without `node rebuild`. It had voted since, but that account was written again before the node started.
It forgot six guesses, and an outsider got 12 in place of 10.

**Cause.** The only proof is the lost vote in the certificate of a record, and the later write replaces that certificate. By the code, a certificate of three can also omit the vote.

**No fix was built.** Without that proof, the state equals that of a rollback in which the node cast no vote.

**Test.** `known_issue_node_whose_lost_vote_a_later_write_has_replaced_keeps_its_attempts` is expected to fail.
