# A replacement inherited a chain that a thief had filled

**Found by** a language model that tested the operators' tools (operator-06).

**Symptom.** After its replacement, an operator could not rotate its keys or add a node.

**Cause.** The size limit covers an operator's own updates before and after a replacement, and a proposal followed the last of them.

**Fix.** A proposal follows the last link that leaves an eighth of the limit free, which is about 60 rotations, and supersedes the rest. It never
supersedes a key that has signed another replacement. Counting only the updates since the replacement would have unbounded the document's size, and
earlier clients would have refused it.

**Cost.** Superseded rotations become forked keys. With eight or more, that operator's signature on stored records is no longer checked.

**Test.** `a_replacement_of_a_full_chain_leaves_its_successor_room` failed before the fix. The reproduction no longer shows the bug.
