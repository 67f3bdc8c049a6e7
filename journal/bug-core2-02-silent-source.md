# A peer that was silent only about records slowed a takeover

**Found by** a language model that tested the core. Replacing a node with 256 partitions took 94 and 107 s in place of 3 s.

**Cause.** A takeover stopped asking a peer first only after 30 s of copying. A silent peer fails sooner, at the timeout of one request, so it stayed the first source of every fourth partition.

**Fix.** Every failed first copy counts against the peer (`takeover/precopy.rs`). It has no cost.

**Test.** `source_that_is_silent_about_records_is_not_asked_first_for_later_partitions` measured 25.8 s before the fix. The reproduction script now takes 16 s.
