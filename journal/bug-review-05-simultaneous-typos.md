# Simultaneous wrong logins took the entry that is held for a reset

**Found by** a language model that reviewed the guess limit. A thief changed the password and made four wrong logins at once. The owner's
reset was acknowledged, and its login was throttled for an hour.

**Cause.** Only an entry closed the held part. Four starts that overlapped had only reservations, so each saw it open.

**Fix.** A reservation in the owner's part, made at the current password, closes it too (`Usage::add_reservation`).

**Cost.** After a new password, on an account whose open part is full, three logins with the device key run at a time, not four.

**Test.** `simultaneous_typos_after_a_change_leave_the_held_entry_for_a_reset` got `throttled` before the fix. The reproduction no longer shows the bug.

**Open: a second way.** A thief fills three entries between a change's authorization and its commit, and the change then opens the held one to it.
`known_issue_typos_around_the_commit_of_a_change_leave_the_held_entry_for_a_reset` is the expected failure.

Opening the entry only after a reset fixed that, and was undone. In random seed 2690 the owner's own login overlapped its change and left an entry, and its device was then
throttled (`owner_logs_in_after_logins_that_overlapped_its_change`). Operators see the same in both cases, so one held entry serves only one of them, and the second needs no thief.

**A second held entry, for resets only, was built and dropped.** A change opened one entry, and a reset both. The expected failure then met its promise, and the owner still logged in after its
overlapping logins. But the entry comes out of every owner's part. On a throttled account the device key admitted two typos, not three, and 16 other tests that count those entries failed. So an outsider and two
typos would lock any owner out, where the bug takes a thief with the password and the device key, and an `admit` ticket ends it.

| Further option (only reasoned about) | Verdict |
|---|---|
| Keep the change's own entry reserved until it commits | Only its three signers know of it. With two changes through different operators, a thief fills all five. |
| Let the resetting client sign its next attempt with the new client key, so that it needs no entry | Sound, but only while that process runs: a stored key logs in without the password, and a stored blind is an offline test. It was not built. |
