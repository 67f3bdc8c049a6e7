# A form called a recovery code valid that a later submission may have replaced

- **Found by:** a language model's review of the fix of bug-pages-16.
- **Symptom:** A reset succeeded and its login failed, so the form showed the new code. A second reset on that form ended with an unknown outcome, and the form still said
  "Save this new recovery code". The report named a link's page; the form for a recovery code had the same fault.
- **Fix:** Both forms share one notice. After any write with an unknown outcome it says that the code may have been replaced, until a later submission brings a newer one.
- **Rejected:** Hiding the code. If the second write did not commit, it is the only valid one.
- **Tests:** two in `new-code.test.ts`, which cut the network at the second write. Both failed before the fix.
