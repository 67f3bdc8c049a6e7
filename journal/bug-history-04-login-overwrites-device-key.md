# A failed login restored the device key from before a change

**Found by** a language model that checked a record of clients' requests, and another that tested the clients (history/04, clients/03).

**How it showed.** With one operator down, a login with the old password overlapped `passwd` on one state directory. Guesses then locked
that device out.

**Cause.** The rejection set a flag, which `has_same_keys` counted as a key. The login therefore saved the whole state that it had loaded.

**Fix.** The flag is no longer compared, and only a committed write replaces keys that another operation has saved. [The set of device
keys](bug-history-01-killed-write-loses-device-key.md) has the key even if that check loses a race.

**Cost.** That of the set.

**Test.** `rejected_login_does_not_undo_the_device_key_of_a_concurrent_change`. The reproductions no longer show the bug.
