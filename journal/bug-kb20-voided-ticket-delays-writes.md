# One voided ticket delayed the owner's writes for five minutes

**Found by** a language model that designed the [precedence of tickets](tickets.md), and shown on the real programs by one that checked clients' histories.

**Cause.** Every presentation of a recent voided `reset` or `erase` ticket took precedence for 8 s, so that the next ticket could beat a thief.

**Fix.** A voided ticket takes precedence only if it is later than another voided one, and only once. That shows a provider who is losing a race.
The history checker's excuse now needs two tickets as well.

**Cost.** Against a thief who keeps writing, a reset always takes three tickets, and 1.25 s, where two often sufficed. Clients fetch up to four.

**Tests.** `voided_ticket_delays_no_write` and `only_a_further_recent_unused_ticket_delays_a_change_and_only_once` failed before the fix. The reproduction no longer shows the bug.

**What has no fix.**

- A valid reset must hold back the thief's writes, and an operator cannot tell the thief from the owner. It also cannot tell an abandoned reset from
  a slow one, so the delay lasts up to 8 s (`known_issue_abandoned_reset_delays_no_change`). Each further voided ticket looks like such a race, which `second_voided_ticket_delays_no_change` shows.
- A ticket's time is the provider's and a write's is the operators', with no message between them. Only a ticket that names a version would order
  them exactly, and the provider would then need the account's state. A ticket after a write and one before it can have the same bytes, if two clocks differ. `tickets::known_issues` has both cases.
- A verification needs three equal answers. While three reachable operators are split by a write, either verdict could be false, so it waits
  (`session_is_checked_while_a_write_reaches_the_operators`).
