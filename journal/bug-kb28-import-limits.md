# A lone truncated digest, a look-alike id, and the salts in old tables

- **Found by:** a language model's review of the import.

## A 64-byte Argon2 digest that is cut to 32 bytes

- **Symptom:** With no malformed digest near it, the row was imported, its owner could not log in, and the corrected row was rejected.
- **Cause:** The cut row is, byte for byte, a valid hash. No import replaced a hash.
- **Fix:** A row with 64 bytes whose first 32 open the existing legacy account changes that account's password, and then the table's row. A
  crash between the two is mended by repeating the import, which finds the account by a login.
- **Cost:** One more guess for a 64-byte row that differs from its account.
- **Test:** `import::a_complete_argon2_hash_replaces_its_truncated_import`.
- **Still open:** The first import cannot notice the cut (`scripts/known-issues/login/lone-cut-argon2-digest.mjs`). Trying both lengths at each
  login was rejected by reasoning: every Argon2 user's typo would count twice, and the third would throttle the account.

## Erased salts in a table of 0.2.0

- **Symptom:** SQLite left [some](import.md#erasing-a-salt) in unused space.
- **Fix:** An import upgrades the table to version 2, and dropping the old rows overwrites their pages. A table that no import touches stays at
  version 1, because the copy takes long and must not happen in a login.
- **Wrong guess:** The first version upgraded a table that a service had open. A language model that tested it showed that the service then stalled.
  The upgrade now needs the table for itself, and is otherwise left out.
- **Test:** `table::tests::an_import_upgrades_a_table_of_version_1_and_erases_its_deleted_salts`. For a table that no import touches,
  `known_issue_a_service_erases_the_deleted_salts_of_a_table_of_version_1` is the expected failure.

## An id with a look-alike character (open)

An editor that curls an apostrophe makes another id. Phones type the curly one, so an old system can have both users, and nothing in the file tells
the cases apart. Merging them would give one user the other's account, and rejecting them would strand real users. Importing the corrected row
works. The test is `import::known_issue_id_whose_apostrophe_an_editor_replaced_is_the_same_user`.
