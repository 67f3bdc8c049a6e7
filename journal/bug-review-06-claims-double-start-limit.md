# A claim doubled an address's start limit

**Found by** a language model that reviewed the rate limits. After each start, a second start with another blinded element and
`claim_reservation` was free: 452 answers in place of 211.

**Cause.** `Channel::spend_credit` compared only the account with the channel's first start.

**Fix.** It also compares the blinded element, by the function that `is_continuation` uses.

**Cost.** A write that logs in again with a new element pays for its claim as for a start.

**Test.** `start_pays_for_no_claim_of_another_attempt` got an evaluation before the fix. The reproduction no longer shows the bug.
