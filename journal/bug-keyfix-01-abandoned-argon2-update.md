# A node with the Argon2 update of a failed `apply` stays on it (open)

**Found by** a language model that tested the fixes to `apply`. Operator 1's node took an `--argon2` update while it was cut off, and stopped. The others applied
two other settings updates. The node then never followed them, and with the current `cluster.json` it exited at its start. With one later update it follows.
At 339ba26 it is stranded too, but starts.

**Cause, by reading.** The majority's branch is longer, so the merge takes it, and `validate_successor` fails with `InvalidValue`. `ignore_refused_updates` passes only
`Fork` and `Signature`, so `exchange_cluster` returns before `follow_majority`.

**Fix to try.** Treat that failure on a competing branch as a fork. None was attempted. There is no test, because the reproduction depends on a race.
