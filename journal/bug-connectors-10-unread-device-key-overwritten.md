# A typo overwrote a device key that could not be read

**Found by** a language model that tested the connectors.

**How it showed.** In WebKit, the read of the device cookie got a 502 during a login with a wrong password. Both copies then had no key.

**Cause.** A failed read counted as an absent item, and the rejection saved its flag over it.

**Fix.** The cookie's storage reports the failure. After a failed read, the client saves only a state that has a proved key.

**Cost.** In Safari without `handleDeviceCookies`, a device without a key does not keep `failed_on_partial_answers`.

**Test.** `rejected_login_keeps_a_device_key_that_it_could_not_read`, which was written with the fix and not seen to fail. A copy of the
WebKit reproduction that also clears IndexedDB, which now holds keys too, no longer shows the bug.
