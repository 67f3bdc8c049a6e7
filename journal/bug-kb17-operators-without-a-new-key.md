# Operators that cannot learn of a rotation refuse logins and session checks

**Found by** language models that read the login's rules (KB17), and tested session checks (core-05, operator-07). **It is only partly fixed.**

**Symptom.** Two operators are down. Of the other three, one has rotated. If the other two have missed that, logins are `unavailable`. If one has, session
checks and writes are.

**Cause.** Nodes learned updates only over peer connections, and a client cannot give them one.

**Fix.** A node that cannot reach an operator's peer ports [asks its client ports](bug-keys-02-rebuild-after-rotations.md), and so has the key within
seconds. The reproductions of core-05 and operator-07 no longer show the bug. No test in the suites cuts only the peer ports.

**What remains.** A node that clients reach, but that can reach no port of any operator with the update. A login under a key that only its owner holds
could be one that applications refuse. A session check on two verified signatures would let two operators forge a token that `isCurrent` accepts. A
document from a client would let a thief of a retired key show the node a fork.

**Tests.** `login_succeeds_through_two_operators_that_cannot_learn_of_a_rotation` and
`session_is_checked_through_an_operator_that_cannot_learn_of_a_rotation` are expected failures.
