# After one correction of fast clocks, a write under fast clocks voids new tickets again

**Found by** a language model that tested [the fix for clocks that are slow twice](bug-core-06-clocks-set-back.md#clocks-that-are-slow-twice). It is that fix's cost, and 0.4.0 accepts the ticket.

**Symptom.** Three clocks are 20 s fast for 40 s, and are corrected. Within 30 days they are a day fast during a password change, and are corrected again. The account's new tickets are refused for a day.

**Cause.** The first correction repeats time, so each node takes it for a step to slow clocks, and leaves no gap for 30 days.

**Open.** A node could ignore a step back that only undoes the steps forward that it has seen. But the step forward may itself have corrected clocks that had drifted slow, and the step back then makes them slow again.
A node reads the same clock values in both histories. In the second, the rule would let the next correction open a gap, in which a voided ticket works again. That would trade a refusal for a wrong answer, so it was not built.

**Test.** The expected failure is `known_issue_ticket_after_a_write_under_fast_clocks_works_after_an_earlier_correction`.
