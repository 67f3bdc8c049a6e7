# A node never rebuilt after five rotations of its peers

**Found by** two language models, which tested key rotation (keys/02) and backups (backup/14).

**Symptom.** A node with an empty disk stayed unready, with `UnknownIssuer` on every peer connection.

**Cause.** It had only its configured `cluster.json`. Peers' certificates chain back four roots, and a node learned updates only over TLS.

**Fix.** While its heartbeats reach no quorum, a node asks the other operators' client ports for their documents, with the client library's sealed
requests, and merges [what two of them list](bug-keyfix-02-blocked-operator-updates.md). That also reaches operators that were replaced meanwhile, and updates a node whose peer connections alone are cut.

**Cost.** Such a rebuild starts about 3 s later, and needs outgoing access to two other operators' client ports. A node sends an unreachable operator one
status request at a time, at least 3 s apart.

**Rejected.** Fetching over an unverified peer connection would let anyone on the path with a retired key show a fork.

**Test.** `a_node_rebuilds_after_five_rotations_of_all_its_peers` failed before the fix. Neither reproduction shows the bug any more.
