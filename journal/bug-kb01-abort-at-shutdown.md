# A node ended with SIGABRT at its shutdown

Found by a language model, about once in 2,000 to 3,000 shutdowns under load.

**Cause.** Probably the exit handler of AWS-LC. After it, a thread that draws its first random number takes a write lock and then a read
lock on its own state, and the library aborts without a message. A node's threads can outlast `main`. A small C program with the same
library and a delayed exit aborted in that way, and did not with `_exit`. The abort was not reproduced in a node, so another cause is not
excluded.

**Fix.** `serve` and `relay` end with `_exit`, which runs no exit handler.

**Cost.** AWS-LC no longer zeroes its generators at the exit.

**Tests.** `node_runs_no_exit_handler_beside_its_threads` failed before. It shows that no handler runs, not the original abort.
