# SIGTERM never ended a node whose log reader had stalled

Found by a language model that tested the storage.

**Symptom.** The process kept running with all its ports closed.

**Cause.** With a full queue, the guard of `tracing-appender` prints to standard output, which was the stalled pipe. The workers and the
store's threads were also joined without a bound.

**Fix.** The log is flushed, and the runtimes are stopped, in a thread that is abandoned after 1 s and 2 s. The relay shares both.

**Cost.** Diagnostic lines that the reader has not taken by then are lost.

**Tests.** `sigterm_ends_a_node_whose_log_reader_has_stalled` failed before. In the script the node ends after 1.5 s.

**Wrong guess.** The test's first version filled the queue with successful reloads, whose lines go only to the audit log, and so passed
without the fix.
