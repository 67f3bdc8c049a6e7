# A breached operator's updates arrive although its peer traffic is blocked (open)

**Found by** a language model that tested the fixes to `cluster.json`. Four operators blocked the fifth's peer traffic, as the runbook said. Whoever ran a node at
its listed client address forked its updates, and all four took both branches within 9 s. 339ba26 does not have the bug.

**Cause.** `discover_updates` polls the client ports of exactly those operators that answer no heartbeat.

**So far.** The runbook's block now includes those client ports. That is no fix. The discovery stays, because without it a node with an old `cluster.json` never
rebuilds, which takes no thief.

**Fix to try.** Take an operator's own updates only from other operators' client ports. There is no test, because the reproduction needs the programs of 339ba26.
