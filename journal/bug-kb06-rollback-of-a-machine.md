# A machine that returns to a snapshot answers with its old state (open without an informed peer)

**Found by** a language model, by reading, and shown on the real programs (KB6).

## A rollback of seconds: fixed

**Symptom.** Operators 1 to 3 acknowledge a change, and operator 1 returns to its state of just before. The old password then logged in through operators 1, 4 and 5, although operator 1 reached operator 2.

**Cause.** Peers prove a rollback with a signed log position, which is up to 2 s old. The node served after one round of heartbeats, and only then began to read the peers' feeds.

**Fix.** A node reads the feeds of its reachable peers before it serves, and before it trusts its time again after a suspension (`repair::read_feeds`). Its cursors were rolled back with its
records, so the lost writes are the first that it gets.

**Cost.** A start takes one more round trip, or up to 1.5 s more after a long downtime or beside a slow peer. A peer that is slower than that counts as unreachable.

**Test.** `node_that_lost_seconds_revives_no_password_beside_an_informed_peer` failed before the fix. The simulator cannot restore a snapshot of memory, so that case has no test.

## The votes and attempts of those seconds: fixed if the node voted

**Symptom.** The node above had the records again, but answered eight more guesses.

**Fix**, which a model proposed in a review. A certificate with the node's own vote, which its store lacks, proves the rollback. The node stores that proof, and takes over its partitions once three
peers can be the sources. It serves until then, so three nodes that one power loss rolls back need not accept a loss.

**What failed.** The first version took any such certificate as a proof. Records that a test forged with the node's key then started a takeover, during which a record under retired keys raised
no alarm. Now only a vote from before the node's start or suspension counts, and none under a retired key.

**Cost.** A new row, and a takeover after such a rollback.

**Tests.** `node_that_lost_a_vote_serves_until_a_takeover_can_restore_its_attempts` differs only by one registration from the expected failure below.
`three_nodes_that_lost_a_vote_at_once_all_take_over_without_accepting_a_loss` covers the wait.

**Open, if no write was decided with the node's vote in those seconds.** Peers keep no sign of who else evaluated an attempt, so they look the same as after a crash just before
those attempts. Only copying their attempts at every start would count them. Each restart would then throttle early, as a rebuild does, and need three peers to be complete. Holding every reply until a peer has the
node's log position would add a round trip between operators to each login. `known_issue_node_that_lost_seconds_without_a_vote_keeps_its_attempts` shows it.

## No informed peer: no fix

Take two runs. In the first, operator 1 restarts while operators 2 and 3 are down, and no change has happened. In the second, operators 1 to 3 acknowledged a change while 4 and 5 were down, and operator 1 returned to its
snapshot. Operators 1, 4 and 5 have the same disks and messages in both. The first run must let the password log in, so the second does too.

| Attempt at a refutation | Why it fails |
|---|---|
| Acknowledge a write only at four operators | Any three must suffice for a change. |
| Compare the clock with the time of the last stored row | A snapshot looks like downtime. |
| A counter outside the machine's disks, such as a TPM's or a hypervisor's generation id | It would tell the runs apart where it exists and is not restored too. A node has no such source today, and containers have none. |
| Have the client remember the version | The thief's client does not. |

The expected failure is `snapshot_that_no_informed_peer_notices_revives_no_password`.
