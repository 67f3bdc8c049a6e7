# A rebuilt node throttled ticket holders

**Found by** language models, in the simulator and on the real programs. After an outsider's ten guesses, a rebuilt node refused a valid `admit` ticket.

**Cause.** The node imports the union of its peers' entries, and counted eight of them although it can have answered only six without a ticket. It had to:
a guess with a ticket can be in the open part at two operators and in the ticket holders' part at the third, and entries did not record tickets.

**Fix.** An entry records that none of its requests had an authentic ticket. Such entries count only as far as they fit in the open part.

**Why the bound holds.** The OPRF context binds the ticket, so all three operators of a guess saw the same one. A guess without one was in the lost node's
open part, which holds six, and the six that expire last are counted. Any other entry counts as before. One unmarked copy removes the mark, so a
malicious source can mark only entries that it could also withhold. The lost node may have had other settings, so a mark needs `admit` in every version of
them, and counts only if no update has followed. A ticket is authentic if its two signatures verify under any registrar that was ever listed.

**Cost.** A start with a ticket verifies it even if the open part has room. The attempt row has a new class in format version 5. A source sends a mark as a
repetition of the entry, which earlier releases merge away.

**Tests.** `tickets::admission::rebuilds`. Its first test was an expected failure, and the other two hold the bound. The reproduction no longer shows the bug.

## A resharded node

**Cause.** It counted the union of its peers' entries, although its predecessor knows exactly which attempts the operator has answered.

**Fix.** It still copies the peers' entries, because the predecessor may fail. After the fence it fetches the predecessor's log, checks again that the predecessor has lost nothing, and replaces them.

**Cost.** Two more round trips to the predecessor, beside the transfers from the peers. The operator is absent meanwhile, so the replacement covers at most 1 MiB and 4,096 rows of a partition.

**Tests.** `successor_counts_only_the_attempts_that_its_operator_has_answered`. Its neighbour withholds the predecessor's log, and shows the earlier behaviour. The test with a flood of 170,000 rows now expects 4,096 fewer.

## What remains

- Entries from an earlier release, from before a settings update, or in a cluster that once lacked `admit` count as before, for their hour. So do those of a resharded node that cannot reach its predecessor.
  `known_issue_rebuilt_node_admits_a_ticket_after_an_outsiders_guesses_and_a_settings_update` and `known_issue_successor_of_an_unreachable_node_counts_only_its_operators_attempts` are expected failures.
- After a lost disk, the node's open part is full once the cluster has answered six guesses, and the owner's typos at other operators count against the owner's part.
  An entry at one source may be a guess of that source, the lost node and the peer that is down. With all four peers it may be a guess of the lost node and one that withholds it. So no entry
  can be left out. The expected failures are `rebuilt_node_admits_a_new_device_after_guesses_that_it_did_not_answer` and `rebuilt_node_admits_the_owner_after_typos_that_it_did_not_answer`.
