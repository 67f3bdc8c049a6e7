# An operator with several nodes exceeded its hourly cap

**Found by** a language model that reviewed the code.

**Symptom.** With three nodes per operator and `--hourly-cap 1`, three resets succeeded.

**Cause.** Each node rounded its share of the cap up.

**Fix.** Shares are rounded down. The holder of partition 0 counts the remainder, and a node whose share is used asks it. That node also counts the total, because
a language model that tested the first fix exceeded the cap by changing it.

**Cost.** One request and one sync for each ticket, which waits 500 ms for a silent node. While that node is down or runs the previous release, the operator accepts only
the shares. With a cap below the number of nodes, that is no ticket.

**Test.** `operator_with_more_nodes_than_its_cap_accepts_exactly_the_cap` and `new_cap_counts_the_tickets_that_all_nodes_accepted_under_the_old_one`.
The reproduction no longer shows the bug.

**Rejected.** Rounding down alone refuses every ticket under a small cap. Giving the remainder to some nodes leaves the other nodes' accounts
without resets. One counter for the whole cap is exact, but makes every reset depend on one node, also during a rolling upgrade.

**Left.** The total lacks the tickets that nodes accepted while that node did not answer. If the cap or the shard map changes within the hour, they can exceed the cap.
