# A replacement stranded a settings update

**Found by** a language model that tested key rotation and settings (keys/10).

**Symptom.** An operator rotated and signed new settings while its replacement was open. Afterwards directories and rebuilt nodes never took those
settings, and a removed registrar reset an account.

**Cause.** The replacement made the signer's key a forked one, which a merge refused even if three operators held the update. A reload also failed for
ever on a configured file with the superseded rotation.

**Fix.** An update that three operators hold is verified under the rule for stored statements. A reload skips superseded updates, as a start does.

**Cost.** None.

**Test.** `a_rebuilt_node_takes_settings_that_a_superseded_key_has_signed` failed before the fix. The reproduction no longer shows the bug.
