# A login is one insert

## Problem

Release 0.4.1 needed 32 statements and 11 commits for an OpenID Connect login, so no database could carry 30,000 a second. The challenge, the session and
the event each had their own commits, under locks on the browser and on the account. Those locks were what kept a login from outliving a logout, a
suspension, a deletion or a new password. [The database's cost](login-database.md) has the measurements. The options below were reasoned about, not built.

## The challenge

| Option | Verdict |
|---|---|
| A row for each challenge, as before | Two of the commits |
| A sealed text beside the challenge, which the page returns | It changes the page's API and each client of it. |
| **The nonce holds the state, and the key derives from the nonce** | Chosen. The wire format is unchanged. |

The 32 bytes are the wall time, the monotonic time, the verifier's id, eight random bytes and a short MAC. The MAC only selects among `cookieKeys`. What
authenticates a nonce is that nobody knows the public key of a forged one. The monotonic time keeps the lease safe from a clock's step at the issuing instance.

The token contains the nonce, so a session's lease needs no column. A code that is redeemed within it needs no check at the operators.

**Cost.** Whoever has a cookie key can compute the proof for a token that an operator has seen, and finish that login first. Before, that took a read of the database.
The same file has the signing keys.

**Single use.** The session's key is the challenge's time and a hash of its nonce. An ended session keeps a tombstone with that key for ten minutes. Any other use of a
proof first inserts such a tombstone. If a clock jumps ahead by over ten minutes and returns within five, a proof that was intercepted can be used again.

## The account: a login takes no lock

| Option | Verdict |
|---|---|
| `FOR SHARE` on the account | It dirties a random page of 40 million accounts for each login. |
| Shared advisory locks | A batch of 256 would hold 512. A few instances would fill PostgreSQL's lock table, which has about 6,400 entries by default. |
| 64 striped locks | Ten concurrent changes would send a seventh of the logins to the slow path. |
| **The epoch, and a second pass** | Chosen |

The insert copies `session_epoch` from its snapshot, and each use compares it. So a session that races the end of its epoch is invalid once that commits. The prototype
stopped there, and that leaves a gap: before the commit, an application can get an ID token from the racing session, and the ending transaction, which never saw the row, makes no
logout notice due. That transaction therefore sets `cleanup_time`, and the cleanup ends the old epoch's sessions a second later, also after a crash. Inserting a grant locks the session's
row, which is new and so already dirty.

## The browser

A unique index on `browser_id` replaces the browser's lock. A plain login inserts with `ON CONFLICT DO NOTHING`, and a conflict sends it to the transaction that serves every other login.
A logout inserts a tombstone with the browser's id. That insert waits for a login in progress, and the logout repeats until its own row is in.

The old cookie held a secret whose hash was the `sid`, and a salt let a second login derive it again. An id that starts with a time cannot be such a hash. The cookie now has the id
and a MAC, because applications know the `sid` and must not be able to end the session with it.

## A login that began before a logout

Ordering by commits alone lets a login with a slow Argon2id run land after a logout and survive it. The challenge has a time, so the service now refuses a login whose challenge is older
than the browser's last logout or the account's `logout_time`. A new password does not set that time: the operators refuse the old password, and two browsers may log in with the new one at once.

A time that is over 2 s ahead is ignored, so an instance with a wrong clock locks nobody out. With clocks a second apart, a login within that second after a logout can be refused.

The first version kept the browser's time in its tombstone, and I accepted that a later login replaced it. A model's review pointed out that an earlier login then outlived the logout. The time is now
an item, and every tombstone keeps its browser, whose logins therefore take the path that reads it.

## The event

The session's row is its login's event, and is copied to `events` when the session ends. Keeping whole rows for 90 days would keep their tokens, of 470 bytes. The copy is not
free: in a steady state each login causes one expiry, which cost PostgreSQL 0.045 to 0.058 ms in three runs of 50,000.

## Left on the slow path

A repeated login in a browser that has a session, a login within ten minutes of the end of its browser's session, and every login in a partition that has had an accepted loss of data.
That path takes two commits and about ten statements.

## Tests

Each of these rules was removed once, and its test in `crates/splitpass-login/src/accounts/tests` failed:

| Removed | Test |
|---|---|
| The second pass | `login_beside_the_end_of_all_sessions_ends_too_and_its_application_is_notified` |
| The logout's repetition | `logout_ends_a_login_of_its_browser_that_is_about_to_commit` |
| The comparison with a logout's time | `login_that_began_before_a_logout_is_refused` |
| The logout's time beyond its tombstone | `later_login_does_not_hide_a_logout_from_an_earlier_one` |
| The tombstone's refusal | `challenge_is_accepted_once` |
| The end of the lease | `login_and_session_of_a_password_end_with_the_acknowledgement_of_its_change` |
| The lock on an account's events | `report_beside_a_deletion_leaves_no_event` |
| The check before an erasure | `paused_cleanup_erases_no_later_account_of_the_address` |
