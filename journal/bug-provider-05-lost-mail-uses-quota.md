# Lost mail used up the quota of links

- **Found by:** a language model that tested the login service, and in the pages (pages/5).
- **Symptom:** After a mail outage of 165 s, or after a reset had ended three links to a new address, the page confirmed a link and
  none came for an hour.
- **Cause:** Retries ended after 156 s, and the quota counted links when they were created.
- **Fix:** Messages are rows of an outbox, and a link is retried for an hour. The quota counts the unused links that exist, and an
  abandoned message deletes its link. A request beyond the quota of a new address gets an error.
- **Cost:** A table, and four commits per request. A retry can deliver the same link twice. A crash or a database outage during an
  attempt delays its message by a minute.
- **Test:** `apps/login/test/mail.test.ts`, "does not count against the quota once it is abandoned". Two tests in `security.test.ts`
  now expect the error.
- **Rerun:** The script no longer shows it. The first test needs the new table.
