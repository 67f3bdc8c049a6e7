# A change that was submitted twice left the old device key

**Found by** a language model that tested the clients.

**How it showed.** One call succeeded and one got `conflict`. If the loser saved last, guesses locked the device out.

**Cause.** The loser saved the old key and its own unused one over the winner's.

**Fix.** [The set of device keys](bug-history-01-killed-write-loses-device-key.md) merges both, and a write that has not committed no longer
replaces another's `.device`.

**Cost.** That of the set.

**Test.** `change_that_is_submitted_twice_keeps_the_committed_key`. The reproduction no longer shows the bug.
