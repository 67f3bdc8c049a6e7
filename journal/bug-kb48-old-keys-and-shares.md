# Old keys and shares stay useful to a thief (open)

**Found by** language models that read the design. Each case takes more than the two breaches that the promises cover. A model then tried to refute the argument that
no fix exists. It only reasoned, and built nothing.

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

But a record certifies the client's five sealed shares and its commitment, and repair and share recovery rest on those. Each operator would have to delete them, backups included, and
all would have to agree on each account's new sharing while two are down or lie. That is a new protocol and record format. It was not built, and no test shows the bug.

## The seal has no forward secrecy

**The argument holds only for one round trip.** A first request can be sealed to nothing but a key that the operator already holds. Short-lived keys would shrink the exposure, at the cost of a
round trip to fetch one, and an ephemeral key in the reply would protect the later messages. Neither was built. Opened traffic shows what that one operator saw, which tests no password.
