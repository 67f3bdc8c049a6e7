# Nodes that saw no step refuse the tickets after a write under fast clocks

**Found by** a language model that tested [the fix for clocks that are set back](bug-core-06-clocks-set-back.md), whose cost it is.

**Symptom.** After a write under three fast clocks, new tickets are `ticket_superseded` until that write's time, although all clocks are correct again. It takes three nodes that started together
with the fast clocks, ran an earlier release then, or have been rebuilt since. 33491ed accepted those tickets, and 339ba26 refused them.

**No fix.** Such a node has a write in the future and no step forward, which is also what it has after the clocks are set back. Accepting the ticket would restore that bug, in which a voided ticket
takes the account over. The word of the two operators with correct clocks would not do, because they may be the two liars. A refusal is the lesser harm: the recovery code and approvals still reset the account.

**Attempt.** A node whose store had recorded no step took the ticket's time as skipped, and kept the other two conditions. The ticket after three rebuilds then worked. But so did a voided one, after five clocks
were set back and three nodes rebuilt: it reset the account. The attempt was dropped, and `clocks_that_step_back_before_three_rebuilds_revive_no_voided_ticket` keeps that case.

**Test.** `known_issue_ticket_after_a_write_under_fast_clocks_works_after_three_rebuilds` is expected to fail.
