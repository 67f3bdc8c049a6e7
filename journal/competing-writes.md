# Precedence among writes, and the entry held for a new password

## Problems

All four were reproduced in the simulator.

1. A thief who changed the password nine times a second beat an owner who was 50 ms slower: 30 of 30 resets gave `conflict`.
2. A change within 60 ms of a login that refreshed gave `conflict`.
3. A registration sealed to keys that three operators had erased was acknowledged, and could never log in.
4. Twelve typos on the owner's device filled the guess limit, and a reset did not help for an hour.

Options that are not marked as chosen were only reasoned about.

## A reset against a faster thief

| Option | Drawback |
|---|---|
| The client retries on `conflict` | The thief takes the next version too. |
| Authorize a reset for any version | An authorization names one instance, which the expiry and abort rules and the stored certificates rely on. |
| Limit the rate of changes | It slows honest users, and a slow enough owner still loses. |
| Acceptors refuse writes by password during a reset | The refused ballot moves the instance into time slots, and a minority's accept is proposed again. |
| **Operators authorize no write by password during a reset** (chosen) | One table in memory. The holder of the recovery code can hold changes back. |

Three operators that have seen the proof intersect every quorum, so the thief keeps at most the authorizations for one
instance. The reset follows that write. It cannot follow a deletion, so acceptors also refuse that one kind.

The retry needed no new message. A node knows the kind of the write that took a version, and reports `Aborted` where the
loser's proof still holds. The same rule solves the second problem, whichever device refreshes. A retry on every
`Conflict` would have spent a guess whenever a real change had won.

## Retired keys

The first plan was to refuse a value if any operator had retired its epoch. One operator that shows nodes and clients
different branches of its key chain could then block writes, so each acceptor checks only its own share. The client's
check covers the other shares, and `submit_registration` had lacked it.

Three refusals do not prove that a value is never committed, because a fourth operator's accept can be proposed again.
The client therefore deals again only after `Aborted`, which costs the authorization's 3 s in a rare race.

## The held entry

Clearing entries at a reset would let whoever holds a username guess at a copied credential without a bound. Holding
the last of the L entries keeps the bound, and costs an owner one of twelve typos. It is open while the log has an
entry from before the password was set and no owner's entry from after. That needs no stored field.

The tests of the bound asserted exactly 20 guesses for a stolen device key. They now assert exactly 18, and
`guesses_across_resets_stop_at_the_bound` reaches exactly 20.

## Does the simulator find them?

With the first two fixes removed, 35 of 200 random scenarios violate availability: 23 by a reset and 12 by a change.
Without the held entry, and without both checks of key epochs, the matching timed attack fails in all 12 of its seeds.
