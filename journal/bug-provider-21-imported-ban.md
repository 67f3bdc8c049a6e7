# An imported ban was weaker than support's, and a later one was ignored

- **Found by:** a language model that tested the import and the login service.
- **Symptom:** After `resume-account`, a user whom the import had suspended moved by the old password alone, and got the recovery code. A second
  `import-users` with a new ban of an existing user reported "already present", and that user logged in.
- **Cause:** Only `suspend-account` and `set-address` required a link. The import compared only the address of an existing row.
- **Fix:** `resume-account` requires the link whenever it ends a suspension, which also covers earlier imports. The import rejects a ban of an active account by its line.
- **Cost:** Repeating an import names each banned user whom support has resumed since.
- **Tests:** `transitions.test.ts`, "gives a legacy password no ticket after the import's suspension ends". `commands.test.ts`, "rejects a ban of a user who is already
  imported without one". Both failed before the fix.
- **A regression of the fix:** `resume-account` then also revoked tickets, and advised `suspend-account` if that failed. Another language model found it. The test is "warns of unrevoked tickets at a
  suspension without operators, but not at its end".
- **Rejected:** Suspending the existing account. A repeated old file would then undo support's `resume-account`.
