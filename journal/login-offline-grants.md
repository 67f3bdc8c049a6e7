# Offline grants

**Problem.** Every token ended with the browser's session, so a logout on a phone's browser, or 14 days, logged its apps out. An offline grant must
outlive that session, and still end with everything that ends all of an account's sessions. A plain login must write no more.

| Option | Verdict |
|---|---|
| Keep the session's row after a logout while a grant needs it | Rejected. Every reader of `sessions` would need a second condition, and a missed one revives a logged-out cookie. |
| A table of its own | Rejected. It repeats the epoch check, the operators' check, the expiry, the deletion and the rotation. |
| A row in `sessions` without a browser, copied from the browser's row | Chosen. The existing queries serve it unchanged. Only the lists of sessions must tell it apart. |

Only the chosen option was built. An offline redemption is one transaction of four statements, and stores three rows.

**The code keeps its own row** with the browser's session. The first design had only the offline rows. A user who ended the grant would then have made the code
redeemable again for the rest of its minute, and a web client would have got no notice of the browser's logout.

**The grace period** reverses part of `bug-login-04-retried-refresh-ends-grant.md`, which rejected one because a phone may retry hours later. Without one, a thief and
the owner both get tokens until each has refreshed again, and a grant now lasts months. So only clients with the new members have it, and each sets its length. A retry does not extend it.

**A click for native apps.** Any app can claim a scheme or a loopback port. With a session, it would silently have got a grant that no logout ends. Forcing a login would have
needed no page, but loses single sign-on.

**At most 50 grants** for a user and client. The first version had no bound, so a thief of a session could have grown the transaction of "Log out everywhere" past its timeout.

**The provider's last reset** is the operators' claim `rst` in the session's token, so a reset by another registrar shows too. The event `password_reset` would also count
recovery codes, and expires. The claim has no time, so the first login that carries it records one.

Nine rules were removed from one build of this and of `login-api-tokens.md`, and each one's test failed. The tests of a suspension and of a login with a new password
still passed, because the cleanup and the operators' check also end those grants.
