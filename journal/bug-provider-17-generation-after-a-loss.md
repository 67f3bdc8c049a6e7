# After a loss of data, the login service took a generation for a password's identity

**Found by** a language model that tested the provider's tools (provider/17).

**Symptom.** After `accept-data-loss`, a thief's session survived the owner's reset. A user who had lost two changes could not log in with the restored
password, nor after a reset.

**Cause.** The cluster issues lost generations again. The service refused a lower one, and took an equal one for the password that it knew.

**Fix.** Nodes now end the sessions of a lost write ([review/01](bug-review-01-session-of-a-lost-write.md)). In `lost-passwords.ts`, the service takes
a lower generation for a new password if the operators confirm it after the row was read. It takes an equal one for new if a session from before the loss is no
longer current, or if the login completes a reset by link in a partition that has had a loss.

**Cost.** One more query per login. After a loss, two more checks per login for accounts with an older session.

**Tests.** `apps/login/test/data-loss.test.ts`. All three failed with the fixed nodes and the old service. The reproduction no longer shows the bug.

**A second fix.** A reset by recovery code that repeated the lost generation went unnoticed if the account had no session from before the loss. The service
sent no notice, and did not know that the code was new. It now keeps the token of the first login with each password after the account's first, until the next one or the deletion.
That costs one item for each such account. A password that an earlier release recorded still has only its sessions.
"takes a reset by code with the lost generation for a new password, without a session" failed before it.

**Rejected.** Storing only the last loss that the account has seen. The service would then report a new password to every user of the partition.

**A wrong guess.** A language model suspected that the stored token stops being current after a key rotation or an operator's replacement, and so reports a false new
password. It does not, because operators verify it with every key that its signers ever had. The last two tests of `data-loss.test.ts` show that. Both fail if the token counts as ended.
