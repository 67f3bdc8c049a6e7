# An audit line was joined to a partial one

**Found by** a language model that tested the operator's tools.

**Symptom.** The audit log's volume filled within a line. After `node reload` or a restart, the next line continued that fragment, so one write or start had no JSON object.

**Cause.** A reopening wrote the pending lines again from their start, even into the same file. A start appended without looking at the file's end.

**Fix.** A reopening of the same file continues the partial write. A start, or a reopening of another file, first ends a partial last line.

**Left.** After a restart or a power loss the fragment stays, on a line of its own, and the store repeats its line. Truncating it would have a node delete bytes from an audit log. A file that
the node may write but not read is not checked.

**Tests.** `first_line_after_a_start_or_a_rotation_does_not_join_a_partial_line` and `reopening_continues_a_partial_write_only_in_the_same_file` failed before.
The reproduction finds all 30 writes after a reload and after a restart. After the restart it still reports the fragment.
