# An operator with several nodes exceeded its hourly cap

**Found by** a language model that reviewed the code.

**Symptom.** With three nodes per operator and `--hourly-cap 1`, three resets succeeded.

**Cause.** Each node rounded its share of the cap up.

**Fix.** Shares are rounded down. The holder of partition 0 counts the remainder, and a node whose share is used asks it.

**Cost.** One request and one sync for a ticket in the remainder. While that node is down or runs the previous release, the operator accepts only
the shares. With a cap below the number of nodes, that is no ticket.

**Test.** `operator_with_more_nodes_than_its_cap_accepts_exactly_the_cap`.
The reproduction no longer shows the bug.

**Rejected.** Rounding down alone refuses every ticket under a small cap. Giving the remainder to some nodes leaves the other nodes' accounts
without resets. One counter for the whole cap is exact, but makes every reset depend on one node, also during a rolling upgrade.

**Left.** Counts move with their partitions. For an hour after a resharding, one node can hold more than its new share while another still admits its own.
