# The order of the node's modules

The table in `node/src/lib.rs` listed six modules that used higher ones, and nothing checked it.

| Option | Verdict |
|---|---|
| Move what two modules share to the lower one | Done for loss epochs, the skew of ballots and `get_now` |
| A trait of hooks that `Node` implements | Not built. It would have one implementation, and turn a dozen calls into methods. |
| A crate per layer | Not built. Nearly every function takes the `Node`, which holds every module's state. |
| **List the remaining upward uses in `upcalls.rs`** | Chosen |

The uses that remain are real: an adoption must put a takeover's rows into its own batch, and a rollback must void what takeovers stored.
`tools/testkit/tests/layers.rs` reads the table and fails on any other import of a higher module. It does not see calls of `Node`'s methods. A script found none that point upward
on the day of the change. The store depends only on `splitpass-protocol`.
