# A burst of failure reports showed whether an address had an account

- **Found by:** a language model that tested the login service.
- **Symptom:** With SQLite, other requests were slower after reports for a real account.
- **Cause:** Only those reports caused commits, on the only thread.
- **Fix:** A report for an unknown address runs the same statements in one commit, and deletes its own row. Requests for links take the
  same commits for any address.
- **Cost:** A commit and a log line for each report.
- **Test:** `apps/login/test/security.test.ts`, "takes the same commits for a reported failure as a known one, and leaves no row".
- **Rerun:** The script no longer shows it, but it probes after the responses, which now follow the commit. A copy that times the whole
  burst shows no difference either.
- **Notes:** After that fix, only a real account's request for a link still cost an SMTP transaction. An unknown address now gets a message
  too, with the sign-up link that anybody could already request for it, under the same quota ("gets a message for each kind of link, as a known
  one does"). That costs mail to mistyped addresses.
