# How cluster.json changes

Clients seal password shares to the keys in `cluster.json`. If one operator could substitute three HPKE
keys, it would open the next password's shares. Yet each operator must rotate keys and move partitions
alone, at any time.

## Options

The alternatives were only reasoned about.

| Option | Verdict |
|---|---|
| One version number, each version signed by three operators | Every resharding needs two other organisations. |
| One chain of versions, each signed by the operator that it changes | Two concurrent changes fork it, so it needs cluster-wide consensus, which nothing else does. |
| A genesis, one chain per operator and one for the settings (chosen) | Concurrent changes commute, so merging is a union and gossip suffices. |

The cost is that the file only grows. A rotation adds about 2.7 KB of JSON to the 8.1 KB of a five-node
cluster; the genesis of 1,000 nodes is 253 KB. Each chain has its own size limit, and their sum is below
the limit of a reply.

## Faults of the first version

All were found by reading the rules with a stolen key in mind, and each now has a test.

| Fault | Rule now |
|---|---|
| A replacement had to follow the head of the chain. A thief could sign updates faster than three organisations pass a file around. | A replacement supersedes the owner's later updates. |
| One size limit covered a whole chain, so a thief could leave no room for the replacement. | Replacements have their own limit. |
| A new update signed by a retired key failed the whole merge. A node that saw a retirement before a concurrent settings update would never have accepted any update again. | Only that chain is skipped, and the last settings update vouches for those before it. |
| An edited genesis was a valid description of a cluster that does not exist. | The file states `cluster_id`, and a mismatch is refused by name. |

Letting the last update vouch for earlier ones is wrong for operators' chains: three retired keys could
replace three entries, whose new keys would then vouch for the forgery. Every replacement is checked.

## Checking the tests

Each rule was disabled in turn; the count is of the 15 tests in `cluster::tests` that then failed.

| Disabled rule | Failures |
|---|---|
| Three signatures, lowered to two | 2 |
| Only the owner signs its own update | 1 |
| Same genesis | 1 |
| No new update by a retired key | 1 |
| A fork needs more quorum updates, changed to the longest branch | 2 |
| Distinct signers | 2 |

## What remains

- An operator that signs two different updates splits the nodes over its own entry until three replace it.
- A superseded branch takes its key epochs with it. A commit certificate that a thief signed under such an
  epoch no longer verifies.
- Two settings proposals with three signatures each, applied at the same moment, fork the settings until a
  further update extends one.
