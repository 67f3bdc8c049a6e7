# The search for finished logins read every recent event

- **Found by:** a language model's review, with `EXPLAIN`. No release had it.
- **Cause:** It joined `events.account_id` with `accounts.id`. On PostgreSQL only the latter has the collation `C`, so the join could not use
  `events_by_account_id`. Each batch of 500 starts read all events since its oldest start, up to 30 s of them. Flagging a million accounts writes a million.
- **Fix:** One query finds the ids, and a second their sessions and events. Without a join, the planner can choose either index.
- **Test:** `attempts/tests.rs`, `the_search_for_logins_reads_no_events_of_other_accounts`. With the join it read 5,000 events for two accounts.
