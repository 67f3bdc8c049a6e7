# A login after ten minutes lost an unconfirmed recovery code

- **Found by:** a language model that followed the integration guide.
- **Symptom:** Sign up, reload without confirming the code, wait ten minutes and double-click "Log in": the second login hid the code for good. In the
  example, a change of the password or a reopened tab did the same. The code was still the account's only valid one.
- **Cause:** The first login after ten minutes removed the device's backup. Each page then had one chance to show the code, and any second call,
  reload or crash took it.
- **Options:** Each page could keep its last code in `sessionStorage`, in plain text, and every developer who copies the guide would have to get that
  right. A longer limit only moves the fault. **Chosen:** the client core removes a backup only at `confirmSavedCode`, which fixes every client at once.
- **Cost:** An application that never confirms gets the code with every login on that device. A thief with the device and the password can read an
  unconfirmed code at any time, where it used to be until the owner's first login after ten minutes.
- **Tests:** `backup_is_encrypted_and_ends_only_with_confirmation` failed before the fix. The expected failure for a discarded late login is now
  `unconfirmed_code_outlasts_a_late_login_whose_result_is_discarded`. `sdk/test/package.test.js` and `example-page.test.js` have the pages' cases.
- **Fixed with it:** The guide's policy refused the relay address that `splitpass dev` prints. A hanging back end left a busy form for ever, and a reload
  during an outage an empty card: both now show progress and time out. An error below the fold scrolls into view, and the notice of an ended session
  shows once.
