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

**The total lacked the tickets that nodes accepted while that node was down**, so a new cap or shard map admitted too many. A node now reports each such ticket every 5 s until it gets an
answer, or restarts. `new_cap_counts_the_tickets_that_were_accepted_while_the_counter_was_down` failed before that.

**Left.** While that node is down, a small cap admits nothing, and a cap that has just been lowered can be exceeded. With two nodes, no rule avoids both: the running node cannot know whether the stopped
one has used the cap, so it refuses a ticket that was due or accepts one too many. A majority of three or more nodes could know, but that is a second consensus protocol, and was not built. One such operator
changes no result, because a write needs three. `tickets::limits` has an expected failure for each case.
