# A ticket that is reported late counts for up to two hours

**Found by** a language model, by reading [the fix for tickets that the total lacked](bug-review-03-cap-rounded-up.md). Another confirmed it in the simulator.

**Symptom.** With two nodes per operator and a cap of 2, a ticket is accepted while the nodes of partition 0 are down. They return after 30 minutes. 61 minutes after the ticket, only one of two new ones is accepted.

**Cause.** `CountTicket` has no age, so the counting node's hour starts with the report. The excess is that node's downtime after the ticket, up to an hour. No cap is exceeded.

**Attempt.** The total matters only after a new cap or shard map, so the node held its report back until one arrived. That ended the symptom. But a ticket directly after a lowered cap then exceeded it
(`new_cap_counts_the_tickets_that_were_accepted_while_the_counter_was_down` failed), which is worse, so it was dropped.

**Open.** The fix is an age in the request. That is a new peer message, and was not built. `known_issue_ticket_that_is_reported_late_counts_for_one_hour` is expected to fail.
