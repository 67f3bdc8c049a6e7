# `node init` did not resume after a crash (also backup/10)

Found by two language models, which tested the storage and backups.

**Symptom.** The repeated command said that the node had run before. Two such operators kept a new cluster from starting.

**Cause.** It took its own unfinished directory and guard file for those of a node.

**Fix.** A marker exists from the start of the initialization until its end, or until a node starts on the directory. With it, the command
begins again. After a completed one that no node has opened, it succeeds without a change.

**Cost.** None.

**Tests.** `init_resumes_after_a_crash_at_any_sync` failed before. It now starts a new cluster with the store of each crash, and not only with the last. Neither script shows the bug.

**Wrong guess.** The first version also accepted a lost directory whose guard file had never been opened. An existing test refused that.
