# A change beside a deletion left the credential in the cluster

- **Found by:** a language model that tested the login service.
- **Symptom:** The deleted password still worked at the operators, and the address could not sign up.
- **Cause:** The cleanup took a token that was no longer current for a deleted record.
- **Fix:** With `erase`, the cleanup always erases, and frees the username on the operators' answer. Without it, the username stays
  reserved.
- **Cost:** One more request to the operators per deletion, which does not count against the cap if the record is gone. Without
  `erase`, a deleted account's username is never reused.
- **Test:** `apps/login/test/transitions.test.ts`, "erases a deleted account's record whose password has changed meanwhile".
- **Rerun:** The script no longer shows it.
