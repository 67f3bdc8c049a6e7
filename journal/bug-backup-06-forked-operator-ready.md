# `status` counted a forked operator as ready

**Found by** a language model that tested backups and administration (backup/06).

**Symptom.** `status --check` passed while no login worked, because one of three running operators had forked its chain.

**Cause.** Neither the node's readiness nor `status` looked at the proof of the fork. `status` also ignored which settings a node had.

**Fix.** A forked operator's nodes are not ready, which keeps an alert firing until the replacement. `status` says so whatever the node reports, and
also does not count a node that lacks a settings update or a replacement. `add-node` warns if it reached no node.

**Cost.** `status` downloads each distinct `cluster.json` once. A node is shown as not ready for the second in which new settings spread.

**Tests.** `a_forked_operator_is_not_ready` and `status_does_not_count_a_node_that_lacks_a_settings_update` failed before the fix. The reproduction no
longer shows the bug.
