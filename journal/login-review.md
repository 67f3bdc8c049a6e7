# A review of factors, grants and administration

A language model that had written none of this code read it, and tested a local deployment with SQLite and with two instances on PostgreSQL.
**It found no way to a session, code or token of an account with factors without one of them.** The defects that it found are in `bug-reviewlogin-*.md`.

## Attempts that failed

"New" and "existing" name a test that passes. "Read" means that only the code was read.

| Attempt | What stops it | Evidence |
|---|---|---|
| A reset by link or recovery code, a login link, a new address, a required new password | Each ends in `log_in_with_changes`, which gives only a pending login. | Existing |
| A sign-up link for an imported user with factors, without the old password | The same. The import stores the factors with the account. | New |
| A pending login or a grant of an erased account, beside a new sign-up of its address | The new account has another `sub`. No row names the old one. | New |
| Freeing an address by a move to it | `vacate_address` deletes only an account that has had no login, and so no factor. | Read |
| An app's code, padded to the length of a backup code, whose limit allows 1,440 guesses a day | `totp-rs` requires the exact number of digits. A parser of integers would not. | New |
| Closing the connection before a wrong code commits | The handler outlives its connection, and a failed commit reveals nothing. | Read |
| Concurrent guesses, and replays of codes and assertions at two instances | The account's lock | Existing |
| A login or an offline grant that races the first factor or a logout everywhere | The epoch | Existing |
| A request that read its session before a step-up | It writes back a level that the session had. | Read |
| `prompt=none`, `prompt=login`, a lower `acr_values` | The session's time is the password's, and `minimum_acr` is the client's. | Existing |
| A scope or audience beyond the grant, an ID token at introspection, another API's token | `AccessList::select`, `typ`, `is_visible_to` | Existing |
| Reuse of a refresh token around its grace period | The grant's row | Existing |
| An offline grant after a required new password | The epoch | New |
| An offline grant whose token is older than the operators' keys | They verify it with historical keys. | Read |
| The old password after a flag, in a cluster without `reset` | The page's check | New |
| SQL or terminal escapes in the API's arguments and a factor's name | Bound parameters, and `format_value` | Read |

## Left as it is

- The mailbox and one phished code enroll a passkey, and so reach `phr`. Refusing that would send each user who loses a passkey to support.
- A selection by date spares a password that a thief has set since, and one that the service first saw later than it was set. The cluster's token has no time of the last change.
- Only the page refuses the old password, and only while it is current. After an interrupted reset, or by a later change, a user can return to it.
- A stolen session cookie obtains an offline grant of a public client, with no event. The list of sessions shows it.
- An event's client is the page's claim. Behind a trusted proxy on the same host, a local caller of the API can choose its audited `source`, but not its name.
- `set-address` sends no notice to the old address, so a following `remove-factors` notifies only the new one.
- An erasure leaves the opaque username in a completed link's item for up to an hour.
