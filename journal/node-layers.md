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

## Cycles between sibling modules

A script resolved each import to its definition and listed the strongly connected components among the children of each module. It ignores tests, imports between
a parent and its own child, and calls of methods, so an `impl` block in a higher module can hide a dependency from it.

| Crate | Sizes of the components before | After |
|---|---|---|
| `splitpass-login` | 19, 7, 4, 3, 3, 2, 2, 2 | None |
| `splitpass-node` | 15, 11, 11, 4, 4, 3, 3, 3, 3, 2, 2, 2, 2, 2 | 12, 2 |
| `splitpass-store` | 13, 5 | None |
| `splitpass-server` | 12, 2, 2 | None |
| `splitpass-relay` | 3 | None |
| `splitpass-protocol` | 6, 6, 2, 2 | Unchanged |

Most large components had one cause: a module both defined the shared state (`Service`, `Server`, `Engine`'s parts) and started the tasks that take it. The state moved
down, or the tasks up. The price is visibility: some fields that one module kept private are now visible to their crate. The login service has a layer table, under the
node's test. Its component of 4 ended because `Server` became the parent of the modules that use it.

What remains:

- The node's 12 pass through `peer` and `upcalls`, which are outside the order by design.
- In `pipeline`, the provided methods of `Ingress` run a pass, and a pass calls the required ones. Separating them needs a second trait.
- In the protocol, `Cluster` verifies statements and builds replies, while messages and statements carry its document and keys. In `cluster`, the document, an entry and its
  placement refer to each other. The two pairs are `transport::{packet, priority}` and `cluster::{registrars, settings}`. Not tried: the crate is part of the npm package,
  which is within 200 bytes of its size limit, so each move needs a measurement of that.
