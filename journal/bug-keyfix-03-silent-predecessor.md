# Replacing a silent node takes over a minute (open)

**Found by** a language model that tested the fixes to takeovers. With the old node paused, `reshard --replace` took 79 and 88 s for 1,024 partitions. It takes 7 s
at 339ba26, and 4 s if the node refuses connections.

**Cause, by reading.** `transfer_and_serve` waits `PREDECESSOR_TIMEOUT` for the predecessor's approvals in each batch of 16 partitions.

**Fix to try.** Skip a predecessor that has timed out and answers no heartbeat. A new node must still ask one to which it has only begun to send heartbeats. None was attempted.

**Test.** `scripts/known-issues/login/replacement-of-a-silent-node.mjs` shows the bug.
