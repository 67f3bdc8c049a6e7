# Tickets: when a write voids one, and what that costs

The requirement: a ticket for a write works only if it was issued after the account's last write other than a refresh. Accounts had no
time, and their states are hashed into certificates that must stay valid.

## Where the time of a write comes from

| Option | Why not |
|---|---|
| The first ballot's time | A re-proposal can carry one value with another first ballot, so one decision could give two states. |
| A field of the value | The value's digest is in the login's first round, before the client knows the operators' time. A wrong clock would force a new value midway. |
| The authorization's expiry | It is 3 s ahead, so a ticket issued just after a registration would be void. |
| The expiry minus 4 s | It is 1 s behind, so a ticket issued just before a change would survive it. |
| **The expiry minus 3 s, and at least the ticket's issue time** | Chosen. It needs no new request field, and the client already corrects it. |

The re-proposal problem applies to the authorization too: one value can have two authorizations in one instance. So the digest that a
promise reports covers the time. A refresh with a ticket also needs a time. Otherwise its `change` ticket would work twice.

## The thief who keeps writing

The rule alone is unsound for `reset`: a thief who changes the password every 200 ms voids every ticket in transit, forever. The
precedence of a recovery code does not help, because it begins only with a valid proof.

| Option | Why not |
|---|---|
| Only a registration or a provider's write voids a `reset` ticket | An owner could not void a fraudulent ticket by changing the password. |
| After a voided ticket, accept later ones whatever was written | The same, for whoever can get two tickets. |
| The ticket names a version | The provider would need the account's state, and the race remains. |
| **A voided ticket takes precedence, and the next one wins** | Chosen. The rule holds without exception. |

It costs a second request to the provider, and the holder of a voided ticket can delay changes for 5 minutes. The precedence lasts 8 s:
long enough for a new ticket and an Argon2id run, and shorter than a client's timeout, so a delayed change still succeeds. It must also
stop resets by code, because each gives a thief the next code. In the simulator, with tickets that travel for 1 s, the owner needs two or
three tickets in each of 12 seeds.

## Other decisions

- **The client remembers refusals of a ticket across retries.** It first looked at the operators' latest replies. Beside two liars that
  answer first, each retry replaced them, and 6 of about 39,000 random scenarios ended in `unavailable`.
- **A new recovery code comes with a new credential.** The device's backup of a code is encrypted under the credential's export key and
  saved before the write. With the old credential, a failed write would leave a backup that every login opens, of a code that never
  became valid. The price is a second Argon2id run and a new device key.
- **An erasure is its own kind of write.** As a `Delete` it would count as proof of the old password, and a provider could free guesses
  at a copied credential by alternating erasures and registrations.
- **The ticket holders' part is exclusive.** With nested thresholds, two typos on the owner's device would have closed it. A device key
  now reaches 9 entries and not 11, where a key has `admit`.
- **An entry does not store its ticket.** A rebuilt node therefore cannot tell which of its peers' entries were admitted by ticket, and
  counts up to 8 of them. That keeps the bound, and can close the part at that one node for a window.
- **Caps and suspensions are in the operator's chain of `cluster.json`.** In `node.toml` they would need an edit and a reload on every
  machine, and a rebuilt node could miss them.
