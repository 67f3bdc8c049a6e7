# Simultaneous wrong logins took the entry that is held for a reset

**Found by** a language model that reviewed the guess limit. A thief changed the password and made four wrong logins at once. The owner's
reset was acknowledged, and its login was throttled for an hour.

**Cause.** Only an entry closed the held part. Four starts that overlapped had only reservations, so each saw it open.

**Fix.** A reservation in the owner's part, made at the current password, closes it too (`Usage::add_reservation`).

**Cost.** After a new password, on an account whose open part is full, three logins with the device key run at a time, not four.

**Test.** `simultaneous_typos_after_a_change_leave_the_held_entry_for_a_reset` got `throttled` before the fix. The reproduction no longer shows the bug.

**A second way.** A thief filled three entries between a change's authorization and its commit, and the change then opened the held one to it.
Only a reset or a registration opens it now: whoever changes a password has just had capacity. That costs one more read for a start in the owner's part.
`typos_around_the_commit_of_a_change_leave_the_held_entry_for_a_reset` got `throttled` before.
