# `node check` accepted `/dev/null` as the high-water mark

**Found by** a language model, by reading.

**Symptom.** `node check` printed "The configuration is valid" for a file that cannot keep the mark.

**Cause.** It applied the rule of the audit log, which may be a device or a pipe.

**Fix.** The store refuses a mark that exists and is no regular file, and `node check` runs the store's validation. That costs nothing.

**Test.** `check_refuses_a_high_water_mark_that_is_no_regular_file` failed before.
