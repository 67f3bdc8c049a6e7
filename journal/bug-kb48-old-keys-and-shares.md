# Old keys and shares stay useful to a thief (open)

**Found by** language models that read the design. Each case takes more than the two breaches that the promises cover. A model then tried to refute the argument that
no fix exists. One idea was then tried in the simulator.

## Two operators' retired signing keys and one malicious operator forge a record

**The argument holds.** A node is offered a record under two retired keys, by one peer, and the two signers deny it. Either the peer has forged it, or the peer is honest, and two
malicious operators have signed an acknowledged change and then retired their keys. The node sees the same messages. Refusing the record brings the old password back in the
second case, which the promises cover, to prevent the first, which they do not.

| Idea | Why it fails |
|---|---|
| Ask the signers to sign again | In the second case they refuse. |
| Refuse ballots that are dated after the retirement | The forger chooses the date. |
| Have a retirement commit to all that its key has signed | Two malicious signers leave the change out. |
| Refuse such records from a peer with which a full comparison has ended since the retirement | The forger ends none. |

[key-rotation.md](key-rotation.md) has four more. `retired_signing_keys_and_one_malicious_operator_forge_no_record` is an expected failure.

## Breaches add up for a dormant account, and a former operator's shares stay valid

**The argument does not hold.** Operators could add a fresh sharing of zero to each account's shares, without its password. Shares from before and after would then not combine.

**Attempt.** A simulator test added a sharing of zero directly to the stored shares of one account, which is the best that any protocol between the operators could achieve without a new record.

| Step | Result |
|---|---|
| All five operators add it | The password logs in, and two earlier shares no longer combine with a later one. |
| One of them then rebuilds | It opens the record's sealed share, which is the earlier one. A login through it reports the correct password as wrong. |
| Another is then replaced | Its share stays missing, because the helpers' shares no longer match the client's commitment. |
| Only three add it, as beside two stopped operators | Two of the three sets that were tried report the correct password as wrong. |

So it breaks the promises on logins and durability, to protect against three breaches, which no promise covers. A sound version must replace the certified record with shares and a commitment that the operators have dealt, verifiably and beside two
liars, by a write to every dormant account. That is a distributed resharing protocol and a record that released nodes cannot read. It was not built. `shares_of_two_former_operators_do_not_combine_with_a_later_breach` is an expected failure.

## The seal has no forward secrecy

**The argument holds only for one round trip.** A first request can be sealed to nothing but a key that the operator already holds. Short-lived keys would shrink the exposure, at the cost of a
round trip to fetch one, and an ephemeral key in the reply would protect the later messages. Neither was built: both change the messages, and nodes must keep the epoch's key for released clients. The first request already names the account, and the token travels under the OPAQUE session key, so the ephemeral key would hide little but a write's credential. Opened traffic shows what that one operator saw, which tests no password.

So a fix is possible, and none was tried. It stays open for its cost: a new message format, and a third round trip for a client that has no current short-lived key.

`known_issue_transport_key_that_is_stolen_an_hour_after_a_login_opens_none_of_its_requests` is an expected failure.
