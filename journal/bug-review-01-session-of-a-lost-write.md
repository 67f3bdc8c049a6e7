# A session of a lost write outlived later writes

**Found by** a language model that reviewed the code (review/01).

**Symptom.** A thief changed a password at three operators, which then lost their disks. After `accept-data-loss`, the owner's acknowledged
change, reset or deletion left the thief's token current.

**Cause.** `check_session` identified a password by its version, and a loss issues versions again. `Confirm` had the same mistake: a
statement from the lost version removed the entry of a guess at the new password with that version.

**Fix.** A claim that accepts a loss takes its epoch from the clock, and later claims inherit it (`takeover/loss_epoch.rs`). Tokens and
write certificates already bind epochs. A token from before a signer's loss epoch is current only if the record has its generation and
was also written before the loss, or its last write with a time precedes the token by two minutes. Such a statement confirms no attempt.

**Cost.** No format changes. After a loss, a refresh or a new recovery code could end sessions, until
[a later fix](bug-review-01-cost-refresh-ends-sessions.md). A takeover of
such a partition needs a trusted clock. A loss that an earlier release accepted has no loss epoch.

**Tests.** `recovery::loss::lost_writes` in the simulator. Three of its tests failed before the fix. The others check which sessions stay current.
The reproduction no longer shows the bug.

**Rejected.** A new claim in the token would break every released client, which rejects unknown members. Comparing counted epochs fails
twice: ordinary takeovers raise them too, and they repeat when all five operators restore backups. Requiring a loss epoch of all three
signers fails while one of them has yet to rebuild.

**Left.** An operator keeps a confirmed attempt in memory for 60 s, by version. Only the two that lost nothing can have one from before a loss.
