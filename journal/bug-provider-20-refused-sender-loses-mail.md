# A mail server that refused the sender for a moment lost every message

- **Found by:** a language model that tested the clients and the login service.
- **Symptom:** With 530 to `MAIL FROM` for 3 s, a link and a "password changed" notice were deleted after one attempt.
- **Cause:** Every 5xx reply about the envelope or the content counted as permanent.
- **Fix:** Only an enhanced status code that names the recipient is, such as 5.1.1.
- **Wrong guess:** The first fix retried only 4xx, 530 and 5.7.x at `RCPT TO`. Another language model showed that `550 5.1.0 Sender address rejected` and
  `550 relay not permitted` there still lost mail.
- **Cost:** A message that a server refuses by policy, or without an enhanced status code, is retried for its whole hour or day.
- **Test:** `apps/login/test/mail.test.ts`, "retries a message unless the server refuses its recipient".
