# A client whose `cluster.json` listed no running node could not connect

**Found by** the fault harness (KB18).

**Symptom.** After every operator had replaced all its nodes, a client with the earlier file failed, even through a relay that had followed the updates.

**Cause.** The relay answered `Unreachable` for a node that it no longer lists, and a client did not ask an operator with one listed node for the document.

**Fix.** The relay passes an unsealed request for the document to any reachable node of that operator, and a client with a relay sends one
unless it is being shed. A first version lacked that exception, and doubled the connections in an overload.

**What remains.** Without a relay, the file is the client's only source of addresses. If none of them leads to a node, there is nobody to ask, so no
change to the client can help. Host names that outlast the nodes avoid that.

**Cost.** While three operators are silent, a client with a relay also asks those that have one node for the document.

**Tests.** `client_whose_listed_nodes_are_all_gone_learns_the_new_ones_from_its_relay` and `a_relay_gets_cluster_json_for_a_client_that_names_a_removed_node`.
