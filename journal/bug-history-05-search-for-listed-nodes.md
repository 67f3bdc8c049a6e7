# A client with an older `cluster.json` asked only two of the other listed nodes

**Found by** a language model that tested histories (history/05).

**Symptom.** After a resharding that switched off three of four nodes, a third of the accounts never logged in.

**Cause.** The search asked one node per retry, starting at one that depended on the account, and the same one at all five operators.

**Fix.** The search has its own timer and growing batches, and each operator's starts at a random node. A later request no longer discards an earlier
one's reply.

**Cost.** While three operators are silent, a client opens up to 16 connections per second to each.

**Tests.** `login_and_update_find_the_only_listed_node_that_runs_among_twelve`.

**Rerun.** The reproduction no longer shows the bug.
