# A review of the account key and of the change in one login

**Found by** a language model that wrote none of this code. It read commits 374982a7 and 800ae468, and those of the npm package, the bindings and the example.
It found no way, beyond the threat model's limits, to make the client library lose the key, accept another or reveal it, and none to free a guess.

## Faults

| | Fault | Fix |
|---|---|---|
| 1 | The example could delete a valid note. A browser with an outdated pin said that the note was lost, and its only button overwrote it. | That browser now offers to use the new key. |
| 2 | The example stored its pin under the subject, which the back end supplies and an erasure changes. | It uses the typed username. |
| 3 | A node refuses the late start of a write that it has committed, but a deferred intent matches no write. With a client clock 2 s ahead, such a start tested the old password against the new one, and left an entry for an hour. | See below. |
| 4 | The test of an overestimated round trip no longer reached its case: a change now measures its finish before it names an expiry. | The test also deletes the account. |
| 5 | The scenarios skipped the key's check after a login at an older version, for a reason that cannot occur in them. | That is now a failure, and so is a version below an acknowledged one. |
| 6 | A reset of an account with a key first has a value without wraps authorized, which would destroy the key. Only the fresh sealing of the second value's shares keeps an operator from rebuilding it, and nothing said or tested that. | An invariant and a test |

Faults 1 and 2 were found by reading, and the example's author fixed them.

Before the change in one login, fault 3 probably needed the same clock, and spared only a change that moved a code's backup. That was not run.

| Option for fault 3 | Result |
|---|---|
| The client confirms the attempt to silent operators | Rejected. The confirmation follows the start on the same slow path. |
| Every deferred start reserves for 30 s after a write | Rejected. It adds a round trip to an owner's change that follows a thief's. |
| **The node remembers the attempt in the write's authorization, whose start must then reserve** | 0 entries instead of 1. It frees nothing, and costs about 40 bytes for each recent write. |

A node that adopts the write without having seen its proposal, as after a pause, still relies on the timestamp.

## Limits that the documents lacked

- One malicious and two stale operators return the key from before a rotation, because that keeps the password. A test shows it.
- The holder of the code gets the key from one operator, and need not complete the reset. With a modified client it can also destroy the key.
- A thief with the password and a `recovery-code` ticket can rotate. The owner's rotation of its pinned key then succeeds and changes only the code.
- `login --account-key --json` prints the key beside the token, which scripts pass to a back end.
- A reset of an account with a key takes four round trips instead of two. At 2 s each it ended as `outcome_unknown`, where one without a key took 8 s. At 1.6 s it took 6.4 s.

## Tried without success

| Attack | Why it fails | Checked by |
|---|---|---|
| An honest operator's record row is corrupt, and two liars deny the key | The read fails, and is not taken for an absent key. | Test |
| Three operators have enabled keys, and two of those then stop | The other two rotate and reset. | Test |
| All five operators lose their disks in turn, and download | The box is part of the certified state. | Test |
| Random faults, with the stricter check | | 240 seeds with 3,793 logins, and 40 with balancers |
| A value before `KE3`, a replayed finish or value, a late value | One value per valid `KE3`. Only that attempt's entry is freed. | Tests |
| A takeover, or a missing or revoked ticket, between the finish and the value | The value repeats the finish's checks. | Tests |
| An operator replays an old client's reset as `AuthorizeWithKey` | It gets the signatures, but the client never sends the value. | Reading |
| A provider installs a copied credential with its own box | It cannot wrap under the export key, and no write by password touches the code's wrap. | Reading |
| A wrap from another account, version or role | The associated data, separate wrapping keys, and the hash of the plaintext | Reading |
| A box as a test of existence or of a password | Only a valid `KE3` or signature causes its read, and the export key needs three evaluations. | Reading |
| The mark in a handshake's ID fills one shard of the tables | The shard depends on the first byte. | Reading |
| A challenge selects another audience's key | The client's own audience must match. | Reading |

Those commits did not touch the history checker. The other tests that they edited count one login where they counted two, or hold back the value where they held back the second login.

## Not run

Nodes of release 0.4.1 that forward to an upgraded owner, or that meet a record with a key. Two states for one version. Share recovery and backups of an account with a key were only read, apart from the fixture of format 8.
