# The service admitted a reset by a ticket from before a suspension

- **Found by:** a language model's review of the login service.
- **Symptom:** An owner's login by link, with a password that the service had not recorded, ended the need for a link while a thief's
  ticket was still valid.
- **Cause:** The next new password cleared `is_link_required`, even if it was older than the ticket.
- **Fix:** After a suspension or `set-address`, every reset by ticket needs a browser that has used a link. The token's `rst` claim
  shows such a reset.
- **Cost:** A column. For those accounts, an interrupted reset that is finished in another browser needs one more link.
- **Test:** `apps/login/test/transitions.test.ts`, "admits no reset by a ticket that a suspension has not revoked, also after the owner's link".
- **Rerun:** It has no script.

## The ticket still replaced the password

For five minutes the ticket worked at the operators, which verify it without the provider. After an owner's own change of address, the service also admitted its password.

- **Fix:** A `reset` ticket's holder can sign a revocation in place of a write (`tickets/revocations.rs`). Three operators store it, and takeovers copy it. The service sends one
  at a suspension and at both kinds of address change.
- **Cost:** A request, a peer request in each takeover, and a permanent row of 300 bytes for each such account. The three actions take 4 s longer. A key without `reset` cannot revoke.
- **Tests:** `tickets::revocations`, and the three tests "keeps the password against a ticket from before ..." in `transitions.test.ts`.
- **Rejected:** The only writes that the service can authorize would destroy the owner's password. A revocation in memory would end with a restart. Short-lived tickets
  would fail on slow devices, and whenever the service's clock is seconds behind.
- **Left:** Without three operators of this release, the revocation fails. The command then says so, and the service logs it for an owner's change.

## Without three upgraded operators (open)

Any three operators accept a reset, and they verify its ticket without the provider. So a revocation holds only if three have stored it, and an operator that is unreachable or
does not know the request stores nothing. Having operators ask the provider would make every reset depend on it, and earlier releases would not ask.

Operators that have a revocation could pass it on, or the service could repeat it in the background. Either would shorten the gap after an outage, and neither closes it against a thief who
is faster. Nothing was tried. `known_issue_revocation_during_an_outage_of_three_operators_voids_an_earlier_ticket` is the expected failure.
