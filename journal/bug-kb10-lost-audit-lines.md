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

**Still open.** The row of a line that records no write follows its action in the store's log. A crash in the one commit between them loses the line, and so does a crash while
both the store and the audit log fail. Putting the row into its action's batch, as for writes, would close the first case for actions that change the store. That is untried.

The line of an approval, a reset's authorization or an administrative request precedes its action, and a second line reports a failure. A
crash between the two leaves the first alone. The other order would allow an action with no line, and no order makes two files atomic.
