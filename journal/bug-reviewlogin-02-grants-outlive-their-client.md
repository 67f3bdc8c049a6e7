# Grants outlived their client, and its scopes

- **Found by:** a language model's review of the grants. The author of `remove-client` had suspected the first symptom.
- **Symptom:** After `remove-client` and `set-client` with the same ID, the old refresh and access tokens worked again. So replacing a public client whose tokens
  had leaked ended nothing. And a client whose `scope` lost `email` kept getting it at each refresh, for an offline grant's whole lifetime.
- **Cause:** A token was refused only while its client was unknown. A refresh compared the grant with the client's APIs and level, but not with its `scope`.
- **Fix:** `remove-client` scans `grants`, and revokes the client's rows. It does so also for an ID that is already gone. A grant with a lost scope is refused.
- **Rejected:** An index on `client_id`, which costs each login a write. A time of creation in each client, which needs a check at every use, and equal clocks.
- **Open:** Another instance serves the client for up to a second after its removal, and a grant from then is revoked only by a repetition. The scan was not timed on a large table.
- **Tests:** `administration.test.ts`, "ends a removed client's grants", and `apis.test.ts`, "a grant ends when its client loses one of its scopes". Both failed before the fix.
