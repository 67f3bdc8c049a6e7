# Correct logins throttled an account at operators without peers

**Found by** a language model that tested the fix in `bug-kb43-two-states-free-guesses.md`, on the real programs. After 15 logins through a relay during a partition, two operators throttled the
owner for an hour, also after the partition had healed.

**Cause.** That fix. Each login that only a token confirmed left a residual evaluation. The node stopped asking its peers after a minute, and they kept no credential for a silent peer.

**Fix.** Residual evaluations count toward the three that a node gives without a reservation. A client claims a reservation only if it needs the operator, and then sends it `KE3`. Peers
store the credential with the confirmations for a silent peer, and the node asks until they answer.

**Cost.** A row of stored confirmations has up to 17 more bytes per attempt, in format version 6. An account with three logins in a second through a relay can need a third round trip.

**Test.** `logins_beside_two_operators_without_peers_leave_them_few_evaluations_and_none_after_healing` got `throttled` before the fix. The reproduction no longer shows the bug.

**Found later.** [`show-attempts` omitted the evaluations](bug-show-attempts-omits-evaluations.md), and [claims through a relay still added them](bug-core4-01-claims-leave-residual-evaluations.md).
