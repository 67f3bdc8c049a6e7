# Revoking an old token ended those of a later login

- **Found by:** a language model that tested the system against other projects' bug reports.
- **Symptom:** Userinfo gave 401 for the later authorization.
- **Cause:** A client's authorizations in one session shared a grant.
- **Fix:** Each has its own. A client still gets one notice per session, and expired grants are deleted at its next authorization.
- **Cost:** An insertion and a deletion per authorization, and a column.
- **Test:** `apps/login/test/transitions.test.ts`, "revokes only the tokens of one authorization, and sends one notice for all".
- **Rerun:** The script no longer shows it.
