# Stolen registrar keys, password thieves, relays and the import

**Found by** the language models that designed these features. Another tried to refute the argument that each is the very power that was granted.

| Limit | Why it stays |
|---|---|
| A stolen `reset` or `erase` key takes accounts | The key exists to act without the user's secrets, so the thief's request equals the provider's. New clusters grant neither action. |
| A password thief deletes an account before its reset | The request equals the owner's. A tombstone that kept the recovery key would break the promise that a deletion erases the credential and frees the name. |
| A listed relay uses up an address's rate limit | It is listed so that its report of the address counts. It can drop that address's packets anyway, and direct requests have a separate limit. |
| The provider sees an imported password once | Only the provider can check the old hash. Giving the browser its salt would show every outsider which accounts are imported, and with which hash. |

**What fell outside the argument.** A stolen key could [exceed a small hourly cap](bug-review-03-cap-rounded-up.md), and a voided ticket could
[delay the owner for minutes](bug-kb20-voided-ticket-delays-writes.md). Both are fixed.

**Tests.** `registrar_key_alone_takes_no_account_over` and `recovery_code_restores_an_account_that_a_password_thief_has_deleted` are expected to fail.
The relay and the import have none.
