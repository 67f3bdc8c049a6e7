# The backup of a removed node gave back no shares

**Found by** a language model that tested the operators' tools (operator-01).

**Symptom.** Three operators erased their keys, made backups, removed a node each and lost their disks. With all backups restored, the accounts of
the removed nodes stayed unavailable.

**Cause.** An owner fetches shares from its predecessor's address, and `cluster.json` has none for a removed node.

**Fix.** A node that is no longer listed sends its shares to the owner before it deletes them. `accept-data-loss` also collects the shares of a
backup that is restored on any listed node.

**Cost.** A new request between an operator's nodes.

**Test.** `backups_of_removed_nodes_return_the_shares_of_erased_keys`, which failed before the fix. The reproduction no longer shows the bug.
