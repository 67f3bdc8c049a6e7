# Three operators cannot start a new cluster (open)

**Found by** a language model that compared the promises with the runbook. Any three operators should suffice for a login.

**Cause.** A node serves an empty partition only once [three peers confirm](new-cluster.md) that it is new.

**Why it stays.** Suppose that two peers sufficed. Operators 1 to 3 commit writes that 4 and 5 miss, operator 1 wrongly runs `node init`, and 2 and 3 are down. Operators 1, 4 and 5 then see what
a new cluster sees, and would serve without the acknowledged writes. `initialized_node_does_not_trust_two_peers_that_missed_every_write` guards that. No fix was tried.

**Test.** `known_issue_new_cluster_starts_with_three_operators` is the expected failure.
