# An import dropped second factors, required actions and most bans

- **Found by:** a language model that compared the import with faults reported against other login systems.
- **Symptom:** A Keycloak user with an `otp` or `webauthn` credential, or with `UPDATE_PASSWORD`, logged in with the password alone. So did a user with
  `is_active=f`, `blocked=true`, `deactivated=1` or a future `banned_until`. Neither command warned.
- **Cause:** The reader selected six columns by name and skipped all others. Each earlier fix (provider-04, import-02) had added one more name.
- **Fix:** `splitpass-rows` now needs a rule for every column: unrelated, a ban, a second factor or a required action. A column without one rejects the CSV file at its
  header, or the JSON row. `--ignore-columns` is the only way past. Both commands use the same rules, so a rejected user gets neither a hash nor an account.
  The rules for flags and dates moved from the Node.js server into the crate.
- **Cost:** A file with a column of the provider's own, which release 0.4.1 imported, now needs the option. The error prints it.
- **Rejected:** A longer list of ban columns alone, which the next export would defeat. Importing such users as suspended, because `resume-account` would
  then drop the factor without anyone deciding so. Requiring a mailed link instead of the factor, because the mailbox already resets the password.
- **Gaps in the first fix:** Another language model got bans past it as `login.disabled`, inside nested objects, as `role=banned`, and in `attributes` as CSV. The test is `a_ban_inside_another_column_is_not_lost`.
- **A null:** It counted as no ban in every column, so a user whom the source refused by `WHERE active` could log in. A null in a column that permits the login (`active`, `enabled`,
  `approved`, `status`) now rejects its row. Suspending was rejected: a source that tests `active IS NOT FALSE` would have most of its users locked out silently. A null in `banned` is still no ban.
  `a_null_in_a_column_that_permits_the_login_rejects_its_row` failed before.
- **Limit:** A ban inside Keycloak's free-form `attributes`, other than `ENABLED`, is not seen.
- **Tests:** `splitpass-rows`, `tests/access.rs`, whose tests of rules fail when the check is removed; `commands.test.ts`; and `exports_of_other_systems_are_imported_as_they_are`.
  Of 78 resaved variants of a CSV and a JSON file, none was misread.
