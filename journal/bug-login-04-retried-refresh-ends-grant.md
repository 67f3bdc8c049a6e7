# A public client's retry of a refresh ended its grant

- **Found by:** a language model that broke the database connection during a refresh.
- **Symptom:** The retry got `invalid_grant`, and the user was logged out of the application. A lost response did the same.
- **Cause:** A refresh marked its token as used before the client had the successor, and any second use counted as theft.
- **Fix:** A token stays usable until one of its successors is used. All successors are valid until then, since the first request may arrive after its retry. From then on, any other
  token of the grant ends it. So two holders are still detected, at the latest when the second one refreshes after the first has refreshed twice.
- **Rejected:** A grace period. A phone that lost the response may retry hours later. Returning the same successor again, which needs it stored in the clear.
- **Tests:** `refresh.test.ts`, which also breaks the connection at each chunk of a refresh. Nine of its eleven failed before the fix.
