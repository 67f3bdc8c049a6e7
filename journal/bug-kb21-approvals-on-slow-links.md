# `approve-reset` always reported a failure on slow peer links

**Found by** a language model that read [the fetch after a restart](bug-kb21-approvals-and-cap.md#after-a-restart).

**Symptom.** A node that had once been rebuilt restarted, with its peers at a round trip of 1.2 s. Ten minutes later a first approval still took effect but was reported as failed.
A withdrawal or replacement was reported as failed at any node on such links, as in 0.4.0.

**Cause.** Requests for and with copies of approvals timed out after 1 s, although a heartbeat may take 1.5 s. The fetch after the start never ended, so each approval needed three peers, whose answers came too late as well.

**Fix.** The background fetch and the sending of a copy have the takeover's general timeout of 3 s. The fetch within a takeover keeps 1 s, because the partition waits for it and the background fetch repeats it.

**Cost.** Beside a silent peer, `approve-reset` takes 3 s instead of 1 s, and so does each group of 16 approvals in the periodic pass.

**Tests.** `restarted_node_ends_its_fetch_of_approvals_on_slow_links` and `withdrawal_succeeds_on_slow_links` failed before the fix. No real processes were run.
