# A node's peers confirm that the cluster is new

## Problem

`node init` marked an empty store as complete on the administrator's word. Only a signed log position could contradict it, and only if a
peer that held one was reachable. With a change at operators 1 to 3, `node init` at 1, and 2 and 3 down, operators 1, 4 and 5 accepted the
old password. Release 0.2.0 does so with real processes, in the sequence of `initialized_directory_is_rebuilt_if_peers_hold_data`.

## Options

Only the last was built, so there are no numbers to compare.

| Option | Result |
|---|---|
| `node init` asks the peers | At setup they do not run yet, so silence would have to mean yes. |
| No `node init`: every empty node asks | Four lost disks would start a new cluster and free every username, with nobody's consent. |
| Two peers confirm | Three operators could start alone, but the two may be those that missed every write. |
| One answer for the whole node | With unequal shard maps, a node that sees a record in one partition would try to rebuild others that no three operators serve yet. |
| `node init` stores a declaration, and three peers confirm each partition | Any three peers include one from each earlier quorum. |

A peer confirms if it serves the partition or has the declaration itself, and holds no record or Paxos instance there. One that holds any
vetoes. Without confirmation the ordinary takeover runs, which also covers peers of release 0.2.0, who refuse the question.

## Costs

A new cluster needs four operators for its first start, and one malicious operator can delay that start, as it can delay setup. An
operator that starts after the first registration rebuilds the used partitions. `splitpass dev` and the simulator generate all five
operators' keys in one process, so they still mark their stores as complete. A bulk preload lists each range at all five owners before it
offers records, so it waits for the confirmation.
