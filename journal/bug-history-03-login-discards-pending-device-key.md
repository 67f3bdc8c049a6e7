# A login discarded the device key of an undecided write

**Found by** a language model that checked a record of clients' requests.

**How it showed.** A change ended with `outcome_unknown`, the user logged in with the old password, and the change then committed. Guesses
could now lock that device out.

**Cause.** Every login cleared the one pending key, whatever version it had proved, and a second write overwrote it.

**Fix.** [The set of device keys](bug-history-01-killed-write-loses-device-key.md) keeps each key until its version is decided, also in a
caller's own `DeviceState`.

**Cost.** That of the set.

**Test.** `key_of_a_late_commit_outlasts_a_login_and_another_write`. The reproduction no longer shows the bug.
