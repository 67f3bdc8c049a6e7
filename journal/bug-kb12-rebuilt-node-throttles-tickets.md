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

## What remains

- Entries from an earlier release, from before a settings update, or in a cluster that once lacked `admit` count as before, for their hour.
- The node's open part is full once the cluster has answered six guesses, and the owner's typos at other operators count against the owner's part.
  It cannot know which of them the lost disk held. A resharded node could take its predecessor's log alone, but it copies its peers' before it knows that the
  predecessor will hand over. That was not built.
