# An imported user's old password skipped the link after a suspension

- **Found by:** a language model that tested the login service.
- **Symptom:** After `suspend-account` and `resume-account`, or `set-address`, the old password changed or deleted the account without
  a link.
- **Cause:** `legacy/check` issued a `register` ticket regardless of `is_link_required`, and the login that followed cleared the flag.
- **Fix:** `legacy/check` answers `link_required` under the account's lock. Admitting the move and keeping the flag would not do,
  because the ticket sets any password and gives the recovery code.
- **Cost:** Such a user opens a link and chooses a password at the first login.
- **Test:** `apps/login/test/transitions.test.ts`, "gives a legacy password no ticket after ...". `apps/login/test/outcomes.test.ts`,
  "an imported user gets in by link after a suspension".
- **Rerun:** The script's first login is now refused. A copy that continues after the refusal does not show the bug at release 0.4.0. All three logins
  get `link_required`, no change or deletion succeeds, and each owner gets in by link.
- **Notes:** A test in `operations.test.ts` relied on the bug in its set-up, and no longer suspends its user.
