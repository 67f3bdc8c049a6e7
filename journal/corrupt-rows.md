# Corrupt rows

## Problem

One failed checksum made the next start discard the whole database. One flipped bit at each of three operators therefore
lost every account. A flipped bit in a key was not even noticed: the lookup missed, and the account looked unknown.

## Options

| Option | Result |
|---|---|
| Keep the rows and take over the partition | Rejected as the only rule. Three operators with damage in one partition each need three sources, and only two are left. |
| Fetch the account named by the corrupt row | Rejected. The checksum covers key and value together, so the key cannot be trusted. |
| Fetch from three peers without a new epoch | Rejected for Paxos state and attempts. A vote or an evaluation that the lost row recorded may still complete a quorum afterwards. |
| A second checksum for the key | Not built. Existing rows lack it, so the range between the neighbors is needed anyway. |
| Refuse the range between the valid neighbors, and repair it by a rule per table | Chosen. |

A record's two rows each name its version, so one peer's certified record replaces either. That needs no quorum and no
clock. Only votes, attempts and the loss of both rows need a takeover.

A range in a small table can cover every account. So the store first tries each single bit against the CRC, which repairs
the most common fault without any peer. Worse damage to a row of 1 kB passes for one bit with a
probability of 8,000 in 2^32, so [the page's digest](bug-kb07-corrupt-page.md) must confirm the result.

A lookup that misses now verifies both neighbors, which takes a second descent of the tree.

## Not built

A truncated file or a corrupt page is moved aside whole. Copying its readable rows would shorten the rebuild, but the
digests and both rows of every account would have to be checked against each other first.
