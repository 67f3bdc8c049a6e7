# The import skipped Keycloak's federated users

- **Found by:** a language model's review of the import.
- **Symptom:** Both imports read only the first `users` of a document, and named none of the other users. A provider that then deleted its hashes
  lost those of `federatedUsers`.
- **Cause:** The reader ignored every other member. So it also skipped a second `users`, and accepted a document that was cut off after the first.
- **Fix:** Every array `users` or `federatedUsers` gives rows, and the document must end with its closing brace.
- **Cost:** An export with federated users whose passwords only their directory holds now ends with status 1. `import-users` rejects those whose address only
  their directory holds. This fix overlooked the address and the ban in `attributes`: see `bug-import-02-federated-ban-lifted.md`.
- **Test:** `every_array_of_users_in_a_document_is_read` and `an_unknown_format_is_refused_as_a_whole` in `splitpass-rows`. Both failed before the fix.
- **Notes:** The rows' shape is from Keycloak's `ExportUtils.exportFederatedUser`; no Keycloak was run. A reading of the CSV, Firebase and JSON Lines
  readers found no other skipped row. In an array of realms, each realm is rejected as a row without a hash.
