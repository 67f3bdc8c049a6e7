# A paused cleanup erased the address's next account

- **Found by:** a language model that tested the connectors.
- **Symptom:** After a pause of ten minutes, the new account's password and code no longer worked.
- **Cause:** The cleanup issued its `erase` ticket after its check, so the ticket could be newer than the next registration.
- **Fix:** It issues the ticket first, and then checks that the deleted row still reserves the username. A later registration voids
  that ticket.
- **Cost:** None.
- **Test:** `apps/login/test/faults.test.ts`, "erases no later account of an address when a paused cleanup resumes".
- **Rerun:** The script was not rerun: it times its pause by a request that the cleanup no longer makes. The test was not run on the
  earlier code.
- **Notes:** Always erasing first kept a deleted account's id for as long as operators refused the ticket. The upgrade's test showed
  that, and the id is now replaced before the erasure.
