# Where a balancer's moves are written

**Problem.** A resharding appends a whole shard map to the operator's chain. With 200 nodes that is 1.3 KB, so about 370 moves would leave no room for
a key rotation. Each link also has 96 bytes that do not compress, and two signers of one link fork the chain, which excludes the operator until three others
replace it. Nodes and clients of 0.4.1 refuse a document or a reply with an unknown member.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Shard maps in the chain, under a budget | The balancer stops for good when the budget is used. Two balancers need a lock. |
| Small differences in the chain | 110 bytes a move: 1,000 moves cost a browser 100 KB, and 0.4.1 cannot decode them. |
| Checkpoints that prune the chain | A client of 0.4.1 needs every link, and refuses a chain above 448 KiB. |
| No document: the claims decide, and the old owner forwards | The slow node still opens every packet, and a dead one forwards nothing. |
| One replaceable signed placement per operator (chosen) | Constant size, no fork, no state in the balancer. |

A placement can be a last-writer-wins register because the shard map never gave safety. It says who tries to claim, and the claims' epochs decide who serves.

## Release 0.4.1

- **The document.** 0.4.1 decodes `forked_keys` and drops every entry that adds no key and proves no fork. A placement has the shape of such an entry, so the
  file, the stored row and the messages keep their formats.
- **The digest.** My first plan put the placements into the digest of a reply. An old client would never find a document with that digest, and so would download
  it from three operators in every process, for as long as any placement exists. Old clients ignore `cluster_revision`, so its upper half now carries a hash of the placements.
- **Checked by hand** with the release's binary as operator 5 and as the client: logins, a wrong password and a change work with either file, and through
  forwarding. A login that needs the operator of a dead node fails, as it did before the move.

## What an unbounded stream of updates costs

The chain's size limit also ended a liar's updates. Placements have no end, so a node takes one a second from each other operator (a test that offers 101 sees all
adopted without that rule), stores none of them, and exchanges only the placements if the chains are equal. A client waits for none. I could not make a test fail
without that last rule: one download ends the wait.

## The npm package

The first version added 4.9 KB and broke the limit. Byte strings in place of derived orderings and fewer copies saved 2.0 KB. Another 3.0 KB came from an unrelated
place: Borsh decodes a `BTreeMap` with a stable sort and a bulk builder.

## Limits

- A client with an old document first goes to the old owner. Pages get a current one within seconds, but an application that logs in once a week always has an old one.
- If two balancers send one partition to different nodes within the same second, and the loser has already claimed it, the winner's predecessor has never served.
  That takeover counts as a lost disk, without being listed as one.
- An administrator's command signs the placement that it has fetched. `rotate activate` thus outranks one that a balancer publishes during the command, with its lost ranges, and a resharding drops those.
- A liar that replaces its placement every second makes long-lived clients fetch a page every second. Five full placements leave one page of 16 for updates.
- An operator has at most 480 moved and lost ranges, which is about 90 slow nodes.
