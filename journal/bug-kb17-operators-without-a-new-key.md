# Operators that cannot learn of a rotation refuse logins and session checks

**Found by** language models that read the login's rules (KB17), and tested session checks (core-05, operator-07). **It is only partly fixed.**

**Symptom.** Two operators are down. Of the other three, one has rotated. If the other two have missed that, logins are `unavailable`. If one has, session
checks and writes are.

**Cause.** Nodes learned updates only over peer connections, and a client cannot give them one.

**Fix.** A node that reaches no quorum of peer ports [asks the client ports](bug-keys-02-rebuild-after-rotations.md), and has the key within
seconds if two operators list it. The reproductions of core-05 and operator-07 no longer show the bug.

**What remains.** A node that clients reach, but that reaches no peer port and fewer than two client ports of operators with the update. A login under a key that only its owner holds
could be one that applications refuse. A session check on two verified signatures would let two operators forge a token that `isCurrent` accepts.

**Why no other source helps.** Taking the rotated operator's word was tried, and [let a thief past the runbook's firewall](bug-keyfix-02-blocked-operator-updates.md).
A document from a client would do the same. For the node, an honest operator that rotated beside two others that are now down looks exactly like a blocked thief.
Only signed receipts of those two would tell them apart. Operators would have to collect and store them, and clients to carry them with the update to a node that
reaches nobody. That is a new protocol, and was not built.

**Second fix**, which a model proposed in a review. `rotate activate` waits until every node of all five operators lists the prepared keys. A node that has them serves logins and session
checks although it misses the later steps. So the case above now takes `rotate activate --immediately`, a replaced operator, or a node that is rolled back or installed from an older `cluster.json`.

**Cost.** While any node is down, or one operator withholds its confirmation, a rotation needs `--immediately`. The tests and the chaos runs that rotate beside stopped operators pass it.

**Tests.** `activation_waits_until_every_node_of_all_five_operators_has_the_new_keys` failed before the second fix.
`operator_that_has_only_the_prepared_keys_serves_logins_and_session_checks` shows that it suffices. `known_issue_login_succeeds_through_two_operators_that_cannot_learn_of_a_rotation` and
`known_issue_session_is_checked_through_an_operator_that_cannot_learn_of_a_rotation` are expected failures.
