# A refused link replaced the password of the one that succeeded

- **Found by:** a language model that tested the login service.
- **Symptom:** Of two links submitted together, the finished flow's password and code did not work.
- **Cause:** Every open link got `reset` tickets, and the first login ended the other link but not its ticket.
- **Fix:** Of an account's claimed password links only the last works. Tickets are issued under the account's lock, so the last link's
  write voids all others'. A link that loses after its own write says so.
- **Cost:** Submitting a link ends one that was submitted earlier and not finished.
- **Test:** `apps/login/test/transitions.test.ts`, "lets only the last claimed link finish, and no other overwrite it".
  `apps/login/test/outcomes.test.ts`, "a link that loses to another after its write says what it has done".
- **Rerun:** The script no longer shows it.
