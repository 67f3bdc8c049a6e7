# A phished code removed the owner's passkey

- **Found by:** a language model's review of the second factors. No release had them.
- **Symptom:** With the password and one phished code, a thief added an app, replaced the backup codes, and removed the owner's app and passkey. The owner then needed
  support, although the thief never had the mailbox or the passkey.
- **Cause:** Only the addition of a factor above the session's level needed an e-mailed link.
- **Fix:** So does its removal. The owner keeps the passkey, resets the password, and removes the thief's factors. A user who has lost a passkey needs that link for the next one anyway.
- **Rejected:** Requiring the passkey itself, which would send each user who loses one to support.
- **Open:** An account with only codes can still be taken over by one phished code.
- **Tests:** `factors.test.ts`, "removes no passkey for a code's session", which failed before the fix, and `factor-pages.test.ts` for the page.
