# One typo in `replaceRecoveryCode` counted as two guesses

**Found by** a language model that tested the clients.

**Symptom.** On a device with an unconfirmed new code, three wrong passwords throttled the account.

**Cause.** After a refusal, the client logs in to learn whether an earlier copy of its request has committed. That login repeated the password
that had just been rejected, under a new blinded element.

**Fix.** A write that keeps the password makes no such login after `invalid_credentials`.

**Cost.** None.

**Test.** `wrong_password_for_a_new_code_is_one_attempt_beside_an_unconfirmed_code` counted two entries before the fix.
The reproduction no longer shows the bug in Node.js.
