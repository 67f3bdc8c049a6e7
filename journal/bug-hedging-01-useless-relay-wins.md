# A relay that delivers nothing wins the hedge against a slow one

**Found by** a language model that reviewed [hedged requests](relay-hedging.md).

**Symptom.** Any response of the second relay that decoded ended the first request, and the operation kept that relay. One that has lost its links, or limits the client, responds with hints at once and so always won.
A login that takes 1.4 s through the slow relay then took 2.1 s and connections to the nodes. A client with `transport: "relay"` has no such route.

**Fix.** A response with fewer than three sealed replies waits for a fifth of the timeout. It is not dropped, because the first relay may be dead while the nodes shed.

**Tests.** `second_relay_without_replies_does_not_replace_a_slow_one`, and for that wait `second_relay_replaces_a_silent_one_although_the_nodes_shed_its_first_request`.

## Tried without a finding

| Attempt | Result |
|---|---|
| A wrong password through both relays | One entry per operator: `wrong_password_that_two_relays_deliver_leaves_one_entry` |
| Each change switched off in turn: the hedge, the wait for a connection, the postponed poll, `needs_all_replies` | One of its tests fails each time. `write_that_waits_for_its_lease_is_not_hedged` and the listener's tests were not checked in that way. |
| A write that reports no change, by reading | A deferred or hedged request counts as sent. After a hedge, a refused connection therefore gives `outcome_unknown` where `unavailable` would be true. |
| A liar's `Stalled(255)`, by reading | It postpones polls, as withholding its report did. No condition of a rejection depends on the number. |
| Release 0.4.1, by reading | It has no `PeerStatus`, and its relay accepts any `reply_count`. |

`8043bc66` removed the retirement of keys from the test of one connection per login, where `7ffab453` had added it. That case [still opens two](relay-hedging.md#overlapping-requests). No older fault test was loosened.

## Later

[The hedge is gone](relay-hedging.md#the-hedge-is-gone). `operation_returns_to_its_relay_if_the_second_is_no_better` now covers a second relay without replies.
