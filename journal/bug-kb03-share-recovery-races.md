# Three races could lose shares

**Found by** a language model that reviewed share recovery (KB3). One that tested the operators' tools showed the first on the real programs.

| Race | Fix |
|---|---|
| Two replacements that were applied together both counted the other's shares | `apply` reserves the replacement at one node of each other operator, in ascending order, and then counts again. A reservation ends when the replacement is published, or after two minutes. |
| A node that had missed a record counted no account under the old key, and `rotate erase` deleted it | The command first has each node fetch the records of two peers. |
| A share under a key epoch that the node had yet to learn stayed invalid until a login | A node examines its invalid shares at its start and when its operator gains a key epoch. |

**Cost.** Three new requests. A failed `apply` blocks the replacement of other operators for two minutes. A malicious operator can block it for
longer, as it could with its counts, and `--accept-share-loss` overrides both. `rotate erase` needs two peers. Operators of an earlier
release take no part in reservations.

**Tests.** `only_one_of_two_simultaneous_replacements_is_applied`, `a_key_is_not_erased_before_its_nodes_have_fetched_every_acknowledged_record` and
`share_that_arrives_before_its_key_epoch_is_opened_without_a_login` failed before the fix.
The reproduction of three simultaneous replacements no longer shows the bug.

**Rejected.** Counting a share under an unknown epoch as missing would let any user raise the alert for good.

**Random scenarios.** A fifth of them now replace operators and erase keys beside the other faults (`tools/sim/src/scenario/shares.rs`). In 6,400 seeds they found no bug in the product. One
early failure was the workload's: it required an application to accept a token whose signer had been replaced meanwhile. Another was the simulator's, which trusted an old disk again once the first
batch of a start was durable.
