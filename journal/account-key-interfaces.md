# The account key in the packages, the example and an upgrade

**Problem.** A session key is short-lived, but an account key that reaches a log or a back end exposes data until a rotation.

| Option | Result |
|---|---|
| An option of `login` | Rejected: the result's type would depend on a value, and Java would pass a sixth argument in every call. |
| A separate call, with the key as a plain member | Rejected: `JSON.stringify(session)` and the string form of a UniFFI record would print it. |
| A separate call, with a non-enumerable member in JavaScript and an opaque object in the bindings | Chosen. It adds 1.3 KB to the npm archive. |

**The example's pin.** The note carries its `key_id`, and each browser stores another copy. The first version had two faults, which a model's review found. It stored
the browser's pin under the subject, which the back end supplies and an erasure changes. And its only answer to a mismatch deleted the note, even one that another device had
just written under the new key. Both have a test that failed before. The example issues no `recovery-code` ticket: giving one to every session would let a thief with the
password replace the code. So a user without a key is sent to support.

**Upgrade.** `scripts/check-upgrade` ran twice from 0.4.1 (`a1e78021`), on eight cores of a busy machine. Each run has ten restarts and six generators: both releases' clients,
directly and through both releases' relays.

| Run | Logins | Changes | p99 of the generators | Slowest login |
|---|---|---|---|---|
| 1 | 66,000 of 66,000 | 1,320 of 1,320 | 57 to 107 ms | 301 ms |
| 2 | 66,000 of 66,000 | 1,320 of 1,320 | 16 to 33 ms | 51 ms |

An old client reports the refusal of its change or reset as `unavailable`, as it does a timeout. The second run therefore also checks the reason, "upgrade the client".
Only one account has a key: the accounts under load have none.
