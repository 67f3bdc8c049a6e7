# Second factors

## Problem

Eight flows end in a login: the form, a login link, a reset by link or by code, a sign-up link for a known address, a new address, a changed password and an
imported user's move. The cluster sets passwords without the service, so none of them may count as proof of a factor. A plain login must stay one statement.

## Where a half-finished login lives

The options were compared by reading the code. Only the last was built.

| Option | Why not, or why |
|---|---|
| A session with a level, checked by each authorization | Every page and request that takes a session would need its own check, and a forgotten one is a bypass. |
| A session row that `SESSION_CONDITION` hides until the factor | A repeated login reuses the browser's row. An abandoned `prompt=login` would invalidate the applications' tokens without a logout notice. |
| A sealed value in the page | A phone's reload loses it, and a logout cannot end it. |
| **An item under the browser's id** | No session exists, so nothing else checks anything. `start_session` also refuses such an account without a factor. |

The plain login's statement got `has_factors = 0`. The first factor raises `session_epoch`, which ends a login that has read the old value.
The session's time is that of the password. With the factor's time, a password from before a `prompt=login` request would satisfy it.

For 100 logins with a code's redemption in PostgreSQL, by `pg_stat_user_tables`, in one run each:

| | Scans of `accounts`, `sessions`, `grants`, `items`, `factors` | Inserts |
|---|---|---|
| Before | 641, 507, 240, 110, no table | 200 |
| After | 641, 507, 240, 110, 0 | 200 |

## Enrollment

With a fresh password alone, its thief would enroll a factor, pass every client that requires one, and lock the owner out. A phished code would likewise buy a
passkey, and with it `phr`. So a factor above the session's level needs an e-mailed link. A sign-up has just used one. The session's cookie is replaced at each rise.

## Wrong codes

A counter that a success resets gives a guesser a new burst at each of the owner's logins. One that a new password resets gives a thief of the mailbox any number.
So it is a token bucket that only time refills: 12 a day, with three valid codes in a million, which is 1.3% a year. The thief of a password can keep it empty.
Backup codes therefore have their own, which refills in minutes.

## Libraries

| Crate | Finding |
|---|---|
| `webauthn-rs` 0.6 | Pure Rust, MPL-2.0. It is a wrapper of the next one, and an imported key needs that one's types anyway. |
| **`webauthn-rs-core`** | Three MPL-2.0 crates come with it. It has no EdDSA, and parses P-521 keys but accepts no signature of one, so the import rejects both. |
| `webauthn_rp` 0.3 | MIT or Apache-2.0, but on the previous generation of RustCrypto. Not built. |
| `passkey-types` | Only the types. The checks would be ours. |

Both verifiers depend on `rsa`, whose timing advisory concerns private keys. The library refuses a changed backup flag, which Keycloak's export lacks, so the
assertion's own value is passed in. It also parses each attestation's certificates, in a program that aborts at a panic, so the attestation is removed first.

## Checks

Each of 18 removed checks failed a test: the factor after a link and after a reset, three ends of a pending login, single use, the account's lock, the limit, a
ceremony's single use and its browser, the link and the fresh login of an enrollment, the end of other sessions, a secret's row, the session's time, the level at the
login's shortcut and at a refresh, and the import. Without the lock only PostgreSQL failed. 720,486 random mutations of ES256 and RS256 attestation objects caused no panic.

Keycloak's formats come from its source. No running Keycloak and no hardware key was tried.
