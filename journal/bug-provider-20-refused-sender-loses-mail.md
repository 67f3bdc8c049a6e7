# A mail server that refused the sender for a moment lost every message

- **Found by:** a language model that tested the clients and the login service.
- **Symptom:** With 530 to `MAIL FROM` for 3 s, a link and a "password changed" notice were deleted after one attempt.
- **Cause:** Every 5xx reply about the envelope or the content counted as permanent.
- **Fix:** Only a refusal of the recipient is. Postfix reports missing rights at `RCPT TO`, so 530 and 5.7.x are retried there too.
- **Cost:** A message that a server refuses by policy is retried for its whole hour or day.
- **Test:** `apps/login/test/mail.test.ts`, "retries a message unless the server refuses its recipient".
