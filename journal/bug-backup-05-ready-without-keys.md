# A node without the current keys was ready

**Found by** a language model that tested backups and administration (backup/05).

**Symptom.** A node that was reinstalled with files from before `rotate activate` rebuilt and reported ready, but no client could use it.

**Cause.** Keys were compared with `cluster.json` only at a start or reload, and the node learned the newer document later.

**Fix.** `/readyz`, the metric and both status commands report a node as ready only while it holds the keys in use, so `SplitpassNodeNotReady` fires. The
log names the missing epoch, and a reload with the current files ends the state.

**Cost.** None.

**Test.** `a_node_without_its_operators_current_keys_is_not_ready_until_it_reloads` fails without the fix. Its first version let the node
learn of the keys during its start, in which case the node exits. The reproduction no longer shows the bug.
