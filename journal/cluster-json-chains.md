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

## Forks that honest nodes have acted on

A superseded or rejected branch took its keys with it, so a commit certificate under one of them verified only at the
nodes on that branch: no repair, and no rebuild of that partition. The first answer, refusing a replacement that would
drop keys, let a thief void every proposal. Reading `propose-replacement` showed a second fault: it followed the
proposer's own head, so a fork that split the others two against two left no three signers.

The options were only reasoned about, except the last.

| Option | Verdict |
|---|---|
| Three operators sign each `AddKeys` | Two quorums can share only the forking operator. It needs three of the four peers, and each to remember its endorsement through a lost disk. |
| Commit to all future signing keys at setup, with a Merkle root | No fork is possible, but one theft of the seed defeats every later rotation. |
| Each signature carries its key and a certificate by a root key | 96 bytes per signature, a quarter more per record, and a root key that never rotates. |
| Stop checking an operator's stored signatures after any fork | An accident, such as `rotate prepare` in two copies of a directory, would lower the threshold to two for ever. |
| Keep the keys of all branches, without a bound | The forger chooses the document's size. |
| The same with a bound | The forger fills it first. |
| Keep 8, and then stop checking that operator's stored signatures (chosen) | Whoever reaches the bound holds a key that stays valid for stored statements anyway. |

Three faults of the chosen rule were found while writing and reviewing it:

- A peer could show an outdated node eight regular rotations of an honest operator as forked keys. Keys that continue
  from the newest listed key therefore do not switch the check off.
- A forked key verifies under any epoch, so it escaped the alarm for retired keys. The alarm now checks the signature.
- Forked keys were tried first, which would have added up to seven unbatched verifications to every honest certificate.

A replacement used to take the next key epoch, which a superseded branch may also have used. A credential sealed to the
thief's key would then have looked current and never been refreshed, so the epoch now jumps.

`setup rejoin --old-keys` first took over only the HPKE keys that the chain lists. When a replacement superseded the operator's
own rotation, it silently lost its share of every account that had been refreshed since. It now recognizes the old key file by
the operator's index and the enumeration key. Matching against `forked_keys` would have missed all but eight rotations.

With forked keys ignored, 6 of the 11 tests in `cluster::tests::forks` and `writes::keys` fail. With the proposer's own head as
the predecessor, `three_operators_replace_one_whose_fork_splits_them_two_against_two` fails.

## Documents that only one party sees

A client used to merge any document that chained. One operator could therefore give it a key that no application knew (10 of
10 logins half-accepted), or its own retirement without the settings that it had signed (no write, ever again). A chain proves
who signed an update, and nothing about who else has it.

The options were only reasoned about, except the last two.

| Option | Verdict |
|---|---|
| The client passes documents on to the nodes | A document exceeds a request, and anyone with an old key could then inject a fork. |
| Nodes converge on one branch by a fixed order | A thief of a retired key wins the order by grinding. If retired keys may not win, the forker retires the key on both branches. |
| Fetch each signer's document before using its signature | One operator that keeps publishing updates delays logins by the limit of one download a second. |
| Adopt what three operators hold | Not enough by itself: two liars and one honest node on each branch confirm both, and an outdated client still uses a key that its owner has publicly retired. |
| That, and each reply states the accepted key epochs (chosen) | 40 bytes per reply and no round trip. Every quorum has an honest signer, whose retirements and fork proofs count at once. |

My first guess was that verifiers should follow the same rule. They must not for new keys: two liars and one operator that is
down would hide an honest rotation from them. Accepting a key that chains binds nobody, so a verifier tries provisional documents.

Healing a saved document needs the one rollback in the system. It is limited to updates that this process never saw confirmed,
because reports age: a liar could otherwise join two old reports against a retirement.

The proof of a fork is a whole update, which can be as large as a chain, so the limit of a reply rose from 4 to 7 MiB. A smaller
limit on proofs would have let the forker choose updates above it.

## What remains

- An operator that signs two different updates is left out of all quorums until three replace it.
- [Simultaneous settings proposals](bug-kb09-competing-updates.md) of which none has three holders are resolved only while all five operators run.
