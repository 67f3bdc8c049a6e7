# No logout notice followed another program's password change

- **Found by:** a language model's review of the login service.
- **Symptom:** After a change with the command line, an application that relies on notices kept its session until somebody used one of the
  account's sessions, or for two weeks.
- **Cause:** The service asked the operators about a session only when it was used, and operators tell nobody of a write.
- **Fix:** A job asks about the sessions that have an application with a `backchannel_logout_uri`, and ends their grants.
- **Cost:** Up to 20 session checks a second from each instance. A pass over a million sessions takes 14 hours, so notices can still be late.
- **Test:** `apps/login/test/transitions.test.ts`, "sends a logout notice after another program's change, although no session is used".
- **Rejected:** Deleting the session too. After an accepted loss, its token is [the only evidence](bug-provider-17-generation-after-a-loss.md)
  that a repeated generation is a new password.
- **Still open:** With over 1,200 such sessions per instance, a notice can take more than a minute (`scripts/known-issues/login/late-logout-notice.mjs`).
  No attempt was made. Operators answer only about one token at a time, so a minute for a million sessions takes 17,000 checks a second, each at three operators
  or more. A feed of writes would be a new protocol, and would show its reader who changes a password.
