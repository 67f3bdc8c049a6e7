# The service admitted a reset by a ticket from before a suspension

- **Found by:** a language model's review of the login service.
- **Symptom:** An owner's login by link, with a password that the service had not recorded, ended the need for a link while a thief's
  ticket was still valid.
- **Cause:** The next new password cleared `is_link_required`, even if it was older than the ticket.
- **Fix:** After a suspension or `set-address`, every reset by ticket needs a browser that has used a link. The token's `rst` claim
  shows such a reset.
- **Cost:** A column. For those accounts, an interrupted reset that is finished in another browser needs one more link.
- **Test:** `apps/login/test/transitions.test.ts`, "admits no reset by a ticket from before a suspension, also after the owner's link".
- **Rerun:** It has no script.
- **Still open:** For five minutes the ticket can replace the password at the operators (`scripts/known-issues/login/ticket-from-before-a-suspension.mjs`).
  They verify it without the provider, and only a write voids it. The only writes that the service can authorize are a reset and an erasure,
  and either would destroy the owner's password at every suspension. The service admits no login with the ticket's password, and the owner's
  reset by link voids the ticket. A reviewing model proposed a revocation that the registrar signs and three operators keep for five minutes. That is a
  new request and a new stored row, and was not tried.
