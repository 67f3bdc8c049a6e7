# Replacing a silent node took over a minute

**Found by** a language model that tested the fixes to takeovers. With the old node paused, `reshard --replace` took 79 and 88 s for 1,024 partitions. It takes 7 s
at 339ba26, and 4 s if the node refuses connections.

**Cause.** `transfer_and_serve` waited `PREDECESSOR_TIMEOUT` for the predecessor's approvals in each batch of 16 partitions.

**Fix.** A node skips a predecessor that has failed to answer both its last request and its last heartbeat (`takeover/succession.rs`). The heartbeat alone would
not do: one lost packet would drop approvals.

**Cost.** A predecessor that returns during the takeover is skipped until it answers a heartbeat, for up to 2.5 s.

**Test.** `silent_predecessor_costs_its_timeout_once_and_not_for_each_batch` measured 18.7 s for 256 partitions before the fix, against 0.5 s for a crashed node.
On the real programs the takeover of 1,024 partitions now takes 3.8 s. The command still took 25 s, against 9 s at 339ba26 on the same busy machine: seven of its steps each waited
3 s for a connection to the silent node, while the operator served.

**The command.** A change of the operator's entry now looks for a running node while it confirms `cluster.json`, and publishes at that node without looking again. The reproduction then took 14 s, against 23 s for 0.3.0 in a simultaneous run, and no test
measures it. Five waits remain. Skipping a node that was silent once would remove them, but the lowest-numbered running node decides between two copies of an operator directory, and it may have returned.
