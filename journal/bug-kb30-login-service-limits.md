# Unsent mail was lost in a crash, and had no bound across accounts

- **Found by:** a language model's review of the login service.
- **Symptom:** A crash dropped queued mail. Many accounts could flood one address with links to a new address. Such a link kept a
  deleted account's id for an hour.
- **Cause:** The queue was in memory, the quota was per account, and the link was tagged with the new address.
- **Fix:** The outbox is a table. An address gets 15 such links an hour from all accounts. A deletion deletes its account's.
- **Cost:** Five accounts can delay another's change to an address that they know, and the page says so.
- **Test:** `apps/login/test/mail.test.ts`, "is sent after a crash during an outage of half an hour".
  `apps/login/test/transitions.test.ts`, "deletes an account's links to a new address with it".
- **Rerun:** It has no script.
- **Notes:** An undelivered logout notice keeps a deleted account's id for up to 12 hours. The notice has it as its `sub`. The
  specification allows a `sid` alone, but an application that ends sessions by `sub` would then keep a deleted user's open (`scripts/known-issues/login/undelivered-notice-keeps-id.mjs`).
  For idle sessions, see [their notices](bug-kb30-idle-sessions.md).
