# A breached operator's updates arrived although its peer traffic was blocked

**Found by** a language model that tested the fixes to `cluster.json`. 339ba26 does not have the bug.

**Symptom.** Four operators blocked the fifth's peer traffic, as the runbook said. Whoever ran a node at its listed client address forked its updates, and
all four took both branches within 9 s.

**Cause.** `discover_updates` polled the client ports of exactly those operators that answered no heartbeat, and merged what any one of them served.

**Fix.** A node polls client ports only while fewer than two other operators answer its heartbeats, and takes only the updates that two of them list.
An administrator's command had the same hole once its node reached too few peers, and now applies the same rule to the directory. The
runbook no longer asks for a block of the client ports.

**Cost.** A node no longer learns a rotation that only the rotated operator can show it, [unless that operator's peer port answers](bug-nodefix2-04-one-current-operator.md). That part of
[an earlier fix](bug-kb17-operators-without-a-new-key.md) is undone, because the node cannot tell it from a thief's update. Two breached operators
can still give an update to a node that has also lost its connection to an honest one.

**Rejected.** Taking an operator's updates only from the other operators' ports would still let one thief deliver an abandoned proposal, or a fork under another
operator's retired key.

**Tests.** The two tests in `processes::discovery` failed before the fix. The reproduction no longer shows the bug.
