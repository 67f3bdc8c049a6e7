# A lost disk beside a peer that misses nine changes loses an approval (open)

**Found by** a language model that tested approvals.

**Symptom.** An approving operator loses its disk, another stops, and the password is changed nine times. After both have returned, the approved reset gets `invalid_credentials`. A new approval helps.

**Cause.** The stopped peer adopts a record that is nine versions ahead. It shows only the last eight writes, so the peer cannot tell whether the first used the approval, and leaves its copy's version.
The rebuilt node takes the lowest version of the four copies.

**Why it stays.** Taking a higher version would let the other peers vouch that the approval is unused, and a used one must not work twice. The refusal is the safe result. No fix was tried.

**Test.** `known_issue_approval_survives_a_lost_disk_beside_a_peer_that_misses_many_changes` is expected to fail. Its control has two changes.
