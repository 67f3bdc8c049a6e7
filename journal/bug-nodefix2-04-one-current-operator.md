# Two operators that missed five rotations of the third refused every login

**Found by** a language model that tested [the fix for blocked operators](bug-keyfix-02-blocked-operator-updates.md), which caused it.

**Symptom.** Two operators were down while a third rotated five times, and returned after the other two had stopped. No port was blocked, but they never learned the new keys.

**Cause.** The third's certificate no longer chained back to a root that they knew, and one client port was no longer enough.

**Fix.** One client port is enough while that operator's listed peer port answers with a certificate that does not verify. Its peer traffic is then not blocked, so a thief
gains no new route.

**Cost.** None.

**Test.** `one_operator_with_an_open_peer_port_updates_two_that_missed_five_of_its_rotations` failed before the fix. The reproduction no longer shows the bug.
