# A disabled federated user of Keycloak was imported as active

- **Found by:** a language model that tested the import. No release has the bug.
- **Symptom:** After the provider added `email`, as the guide said, both imports exited with 0 and the banned user logged in.
- **Cause:** The fix in `bug-import-01-federated-users-skipped.md` read only a row's top-level members. Keycloak keeps a federated user's `ENABLED`, `EMAIL`
  and `EMAIL_VERIFIED` in `attributes`.
- **Fix:** The reader that both imports share takes any `ENABLED` but `["true"]` for a ban, even beside `"enabled": true`, and likewise a federated user's
  malformed `attributes`. It reads `EMAIL` only for an id with `f:`, because a local user may edit their attributes, and `EMAIL_VERIFIED` only for that address.
- **Cost:** A local user with a custom attribute `ENABLED` of another value is suspended too.
- **Test:** `federated_users_keep_their_ban` and `federated_users_keep_their_address_and_its_verification` in `splitpass-rows`. Both failed before the fix.
- **Rerun:** The reproduction script now finds the account suspended and its login refused, in SQLite and PostgreSQL.
- **Left:** A ban that only the external directory holds is in no export. The guide says to add it.
- **Notes:** The shape is from Keycloak's `AbstractUserAdapterFederatedStorage`; no Keycloak was run.
