# A crash or a full disk lost the audit lines of writes

Found by a language model.

**Symptom.** A line that was still in memory was gone after a crash, and lines past a queue of 65,536 were dropped. The line of a decided
reset was not even queued while the log was failing.

**Cause.** A node must adopt what three operators decided, so that line cannot wait for the audit log. Nothing else recorded that it was
owed.

**Fix.** The batch that stores a record also stores its lines. Once per second the node syncs the log and deletes those rows. Rows that a
start finds, or that exist after a dropped line or a failed sync, are logged again with `is_repeated`. The line of a decided reset is always
queued.

Every other line was still lost at first: starts, updates, takeovers and clock steps. The audit log's writer now puts the text of each into such a row too.

**Cost.** One short-lived row per batch or other line, and new rows in formats 4 and 5. A line can appear twice. While the log fails, the store grows by about
90 bytes per write.

**Tests.** `line_of_a_write_that_a_crash_loses_is_written_at_the_next_start` and
`line_of_a_write_that_a_full_queue_drops_is_written_when_the_log_recovers` failed before, and so did `lines_that_record_no_write_survive_a_crash_too`, as an expected failure. The simulator has no audit log, and does not run
this code.

## Lines beside their actions

**Symptom.** A crash one batch after an update of `cluster.json` or a takeover kept it and lost its line. A crash one batch before an approval kept "approved a reset" without the approval.

**Fix.** The row of those three lines is in the batch of its action, and the line is written once that is durable. A line that states a finding, such as a fence or a write under a retired key,
precedes the batch that acts on it. The replies to administrative requests and to a peer's share recovery wait until their lines' rows are durable.

**Cost.** A new row in format 6, and one more sync before those replies.

**Tests.** The three tests in `audit_log::atomicity` restart a node on each prefix of its log around the action, and failed before. The reordered lines and the replies' wait have no test.

**What no log can do.** "administrative request" and "authorized a reset" are written before the node acts or replies, and stay true if it then crashes: it received the one, and
decided the other. A line cannot be atomic with a message, and the other order would allow an action with no line. A line is lost if the node crashes while both the store and the audit log fail, because it then
has nowhere to write it. `known_issue_line_survives_a_crash_while_the_store_and_the_audit_log_fail` is the expected failure.
