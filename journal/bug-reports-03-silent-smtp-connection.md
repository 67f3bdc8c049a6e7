# A silent SMTP connection held a link for ten minutes

- **Found by:** a language model that tested the system against other projects' bug reports.
- **Symptom:** No retry within the promised time.
- **Cause:** nodemailer's default socket timeout.
- **Fix:** Connecting times out after 10 s, and the greeting and each reply after 20 s.
- **Cost:** A slower server needs `?socketTimeout=` in `mail.url`.
- **Test:** `apps/login/test/mail.test.ts`, "is repeated if the mail server's connection has become silent".
- **Rerun:** The script no longer shows it.
