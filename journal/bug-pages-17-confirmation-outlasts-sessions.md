# A browser moved an account after a logout everywhere

- **Found by:** a language model that used the pages from two browsers.
- **Symptom:** Browser B confirmed by link and opened "Change your e-mail address". A logged out everywhere. B submitted, and moved the account.
- **Cause:** `account/address` and `account/delete` checked the password and the permit, but no session. Permits and links followed `link_epoch`, which a logout leaves alone.
- **Fix:** Both requests need the account's session, except for the repetition of a deletion. A permit and a link to a new address store `session_epoch`, so
  neither returns when B logs in again. The login that records a new password renews its own browser's permit.
- **Cost:** An owner who requests a new address and then changes the password must request it again. Permits of release 0.4.1, which last 15 minutes, end at the upgrade.
- **Rejected:** Incrementing `link_epoch` at a logout everywhere. A thief of the password could then end the owner's reset links at will.
- **Tests:** `confirmations.test.ts`. Eight of its eleven failed before the fix.
