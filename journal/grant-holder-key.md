# Registration grants are bound to a one-time holder key

## Problem

The starting design had a registrar sign (cluster, account, expiry). The client shows that grant to all five
operators to get a registration authorized. Nothing in it names the credential, so it is a bearer token:
one malicious operator takes it from the client's request, presents it to the other four with a credential
of its own, and races the user. It is usually closer to its peers than the client is. If it wins, it owns a
name that the provider has just verified for someone else. That is an account takeover by one operator.
This was found by reading the message flow, not by a failing test.

## Options

Only the last was built; the others were reasoned about.

| Option | Result |
|---|---|
| The registrar signs the value's digest | Stops the race, but the user must deal the credential before the provider's checks finish. A grant cannot be sent by e-mail, and a retry with a new credential needs a new grant. |
| Each operator remembers the first value that it saw with a grant | The malicious operator can be first at three of them. It also adds durable state that a rebuild must copy. |
| One grant per operator | A malicious operator sees only its own. But the grant is five times the size, and whoever reads three requests still holds a bearer token. |
| The grant names a one-time public key, whose private half only the user receives | Chosen. |

## Decision

The registrar signs (cluster, account, holder key, expiry). The holder key signs (cluster, account, kind and
digest of the value, the authorization's expiry). The evidence grows by 96 bytes and each operator verifies
one more signature. An operator that replays the evidence gets an authorization only for the user's own
value, and only for 4 s. Resets use the same construction, with the recovery key as the holder.

`ticket_registers_only_its_free_name_for_its_holder` sends what an operator that saw a valid request can
send: the same evidence with another digest, a proof by another key, and a substituted holder key.

## Later

A grant [became a `register` ticket](open-findings.md), because it had no issue time. Tickets keep the holder key.
