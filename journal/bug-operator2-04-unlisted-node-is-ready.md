# A node with a mistyped number was ready, and gave up its data

**Found by** a language model that tested the operators' tools.

**Symptom.** With a `node` that `cluster.json` had never listed, `node check` passed and `/readyz` was 200, but no login worked. With the right number again,
the node needed three peers.

**Cause.** Nothing checked the number. A node without partitions is ready, and it marks another node's data as incomplete.

**Fix.** `node check` and the start refuse a number that is neither listed nor removed, before they change a file.

**Cost.** A new node needs a `cluster.json` that lists it, as the one from `add-node` does. The number of another listed node still passes, because that is how a disk moves.

**Test.** `a_node_number_that_was_never_listed_fails_the_check_and_leaves_the_data_intact` failed before the fix. The reproduction no longer shows the bug.
