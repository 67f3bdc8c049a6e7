# A link that was claimed before the upgrade survived a logout

- **Found by:** a language model's review of the login service.
- **Symptom:** For up to an hour after an upgrade from commit 339ba26, a browser could use its claimed link again after a logout. That is
  [the bug](bug-pages-03-link-reused-after-logout.md) which newer links do not have.
- **Cause:** A logout finds claims and permits by a tag, which the earlier rows lack.
- **Fix:** Migration 004 tags the claims. It deletes the permits, because their keys are hashes and name no browser. Its schema is unchanged, and a
  database that already has it keeps such a row for at most an hour.
- **Cost:** A user who confirmed a login by link in the 15 minutes before the upgrade needs another link for a guarded action. So does a user
  whose old password was checked before the upgrade, and whose move ends after it. The second case is from reading the code.
- **Test:** `apps/login/test/upgrade.test.ts`, "a logout ends a link and a permit of version 3". It failed in both databases before the fix.
