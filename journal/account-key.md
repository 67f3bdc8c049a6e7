# The account key, and a change in one login

## Problem

OPAQUE's export key changes with every password and refresh, so an application could not encrypt with it. And a change logged in twice: its credential inherits a key
that only a login reveals, and a login authorized one fixed value. An account key adds a second such dependency, the old wrap.

The design had one review by a language model. [protocol.md](../docs/internals/protocol.md#account-key) has the result, and the
[threat model](../docs/threat-model.md#account-key) its limits.

## How a client could lose the key, or accept another

| Way | What prevents it |
|---|---|
| A change loses its version to a rotation, and is authorized again with the old key | Every authorization comes with a report, and the client rebuilds. Acceptors also refuse a change that names another `key_id`. |
| An application repeats a rotation after `outcome_unknown`, which drops the key that its data is under | **Added to the design:** a rotation names the key to replace, and does nothing to the key if that is the previous one. |
| A client of 0.4.1 resets by code | A state transition cannot tell that from a reset by approval, so the authorization refuses it. One of three signers is honest. |
| A retry opens a newer envelope, and late replies bring the older wrap. It would look unreadable, and a change would store no wrap. | Each reply is opened with the export key of its own handshake. |
| A thief with the password stores a wrap that does not open | A change cannot touch the code's wrap. A write that would replace it fails unless the client has the key. |
| Two operators deny the key, or send another | Three equal reports, and the plaintext must hash to `key_id` |
| An application encrypts under a key whose write never commits | **Added:** only a login returns a key. |
| A repeated creation finds an earlier `recovery-code` write of its device, and reports success | The request's digest includes what it does to the key. |

"The next login says so" needs state, so a reset by the provider leaves the 32-byte `key_id` in place of the box.

## Where the box is

| Option | Cost |
|---|---|
| The login row | 179 bytes more to read and cache in every login of such an account |
| **The record row** | None for a login that does not ask. One that asks reads a second row, which may be cold. That read was not measured. |

An absent box has no bytes in either row, and the state's digest is unchanged, so format 8 needs no conversion.

## Asking old nodes

| Option | Beside nodes of 0.4.1 |
|---|---|
| A new `Purpose`, as designed | A refused round, and a login in which operators are at different steps |
| Sign a provisional value and amend it | No special case, but a wasted dealing and signature, and two digests per handshake |
| **A digest of zeros, and a mark in the handshake's ID** | An old node evaluates and signs a value that cannot exist. Only it gets a second handshake. |

The mark leaves 64 random bits in the ID, which only has to be unique. An old node that forwards to an upgraded one cannot decode the finish, and that operator then takes no part in the write.

The third round is inside the login's state machine. Outside it, late operators would have had no `Confirm`, and an operator that fell silent after its finish would have cost a second login.

A reset first sends the old request, and asks for the key only after a refusal. An account with a key pays two more round trips, and all others none. A refresh likewise tries its value first,
so an account with a key logs in twice for it, unless the login had asked for the key. Neither runs Argon2id again.

Not built: the value in the finish, for an account without a key. It would save another round trip, but the device's storage would then delay the proof of the password.

## A change, before and after

In the simulator, with a round trip of 20 ms, a change takes **136 ms instead of 156**. That holds with up to two old operators. With three or more it takes 156 ms.

Five nodes had one core each and the generator three, on loopback, with the stores on tmpfs. Each run had 5 s of 500 logins/s, and then 5 s with 300 changes/s as well, for accounts without a key.
A change's cost is the CPU time beyond the first part. The runs alternated while builds filled the machine's other cores, and no operation failed.

| Three runs each | Before, at b08be85d | After, at 374b4458 |
|---|---|---|
| A node per change, us | 999, 1,043, 1,015 | 1,107, 937, 945 |
| The generator per change, us | 2,590, 3,110, 2,770 | 2,760, 2,100, 2,250 |
| A change's p50, ms | 25.8, 27.9, 26.9 | 26.9, 21.2, 21.6 |
| Its p99, ms | 35, 47, 46 | 46, 33, 30 |
| A node per login, us | 390, 423, 383 | 392, 383, 384 |

The medians gain 7% at a node, 19% at the client and 20% of latency, but the first pair shows no gain. The saved login was cheap for a node: it had no key exchange and no entry to log.
An earlier series on the machine's shared disk was useless, because stalls of several seconds gave a node between 165 and 1,150 us per change with one build.

## A wrong guess

The switch was meant to keep any box from a cluster with old nodes, by a check at each acceptor. Its test committed a box with two of five operators enabled: a re-proposal skips the
checks of a first proposal. Refusing re-proposals too would let a user leave instances undecided until every operator has enabled keys, so the check stays as it is and the threat model has the limit.

## Tests

Each of ten injected faults failed at least one test: a missing refusal at each of four places, a client that ignores a changed report, unequal reports, a second rotation, a key in a message,
no MAC, and no version check in the third round. 300 seeds of `--account-keys` passed, with 4,674 checked logins and 542 rotations. With a client and nodes that let a change drop the key, 35 of 40 seeds failed, and
with unequal reports 4 of 40. The scenarios combine no takeover with a malicious operator, as before.
