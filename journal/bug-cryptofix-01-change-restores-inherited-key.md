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
`second_login_of_a_change_does_not_call_the_proved_password_wrong` failed before that. The scenario itself (seed 350) had another cause, as a replay of its code showed. Operator 2 lied, 1 and 4 were out, and the
login rejected the password exactly 1.75 s after its start, before the deadline. With [the wait for silent operators](bug-kb40-false-rejection.md) added for that one login, the change commits and the seed passes.
