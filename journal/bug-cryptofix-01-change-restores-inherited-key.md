# A change that lost to a new code restored the old inherited key

**Found by** a language model that tested [the inherited key](bug-kb08-code-lost-after-another-device-writes.md), before any release.

**Symptom.** A new code committed between a change's two logins, on the same device. Another device's login then returned the replaced code, and the new
code's backup was under a key that earlier passwords reveal.

**Cause.** The first login made the change take the old key. The second found the new code's backup, and copied it to that key as if the change had drawn it.

**Fix.** A backup is copied only to a key that the write has drawn, or to the proved credential's own. Otherwise the write takes that key, and logs in again.

**Cost.** One more login in that race.

**Test.** `change_that_loses_to_a_new_code_on_its_device_does_not_restore_the_old_key` failed before the fix. The reproduction, a race, showed it
for none of 8 accounts in one run.

**A second regression** showed in a random scenario. A change proved its password, two operators then fell silent beside a liar, and its next login reported
`invalid_credentials`. A write that has proved its password now reports a rejection at its deadline as `unavailable`.
`second_login_of_a_change_does_not_call_the_proved_password_wrong` failed before that. That scenario (seed 350), replayed with its own program, ended a second before its deadline:
operator 2 lied, operator 4 had lost power 2.6 s before, and operator 1 had been cut off for 2.0 s. That fits the wait of 1.75 s that [another fix](bug-kb40-false-rejection.md) removed.
