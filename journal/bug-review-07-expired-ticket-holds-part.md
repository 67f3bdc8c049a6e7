# One expired `admit` ticket kept the ticket holders' part full

**Found by** a language model that reviewed the guess limit. It repeated two ticket starts without the ticket whenever the open part had
capacity. The entries stayed in the ticket holders' part, and the owner's new ticket was throttled.

**Cause.** A renewal kept the higher of the two classes, although only the open part had admitted it.

**Fix.** An entry moves to the class that admitted its renewal. That also stops a former holder of the device key from renewing entries of the
owner's part with tickets. The bounds hold, because the entry still counts toward every sum that its old class was in. The fix has no cost.

**Test.** `repetition_without_a_ticket_does_not_renew_an_entry_in_the_ticket_holders_part` failed before the fix, because the renewals used none of the
open part. The reproduction no longer shows the bug.
