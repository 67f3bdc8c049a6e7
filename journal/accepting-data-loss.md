# Rebuilding a partition that three operators have lost

## Problem

A takeover needs three peers that serve the partition. After three operators lost their disks, the partition's accounts could
never log in again and their names could never be registered, although each of the other two operators held every record, with
all five sealed shares. The same held for three operators that were fenced at once and had lost nothing.

## Options

Only the chosen one was built. The others were reasoned about.

| Option | Verdict |
|---|---|
| State the limit | Two intact copies, or a backup, would be useless |
| A local command that marks the store complete | The node would copy nothing, and would vote without the survivors' writes and guess counts |
| A local command that lowers the number of sources to two | One administrator decides. Two malicious operators that cut off the honest ones become the only sources, and can restore an old password. |
| A statement in `cluster.json`, signed by three operators | Two malicious operators need one honest signature, and it binds the honest operators that did not sign. The statement is permanent, so it must name epochs that the signers have lost. |
| Each operator that lacks the partition consents on its own nodes, and all four peers must be sources | Chosen |

A source that has consented and holds nothing is, to the node that takes over, a source that withholds its state. The ordinary rule
already tolerates that from a malicious operator, with three sources. With four sources no honest operator's state can be left out, so
the new rule gives an attacker nothing that the old one did not. Its price: one operator that refuses blocks the rebuild until the others replace its entry.

The rule travels in the request (`SourceRule`), not in the response. A node that asks under the ordinary rule therefore never
sees a consenting peer as a source. That matters beyond takeovers: a previous owner deletes its records when a probe of the new owner succeeds.

Consent is in memory and lasts an hour. A stored flag on three operators' nodes would turn a later incident into a silent loss.

## Concurrent rebuilds

I expected a livelock: each claim raises its operator's epoch, which voids that operator as a source of the other claims in progress.
In the simulator, with 1,024 empty partitions, three, four and five operators were ready after 4.0 s of virtual time, and operator 1 had no failed
try; one operator alone took 3.6 s. The likely reason is that operators start at different partitions, as they already did for ordinary takeovers.
