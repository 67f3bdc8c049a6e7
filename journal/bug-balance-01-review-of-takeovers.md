# Five faults of a balancer's takeovers, three of them open

**Found by** a language model that read commits 5ec776ff and 3b2734c2. None was reproduced, and none has a test.

1. **Open.** `takeover/attempts.rs` fetches only the predecessor's first page of attempts, 1 MiB. A flood can fill it and make the node slow, so that a balancer moves the partition.
   The other attempts then come only from peers, and those that only two liars share are forgotten, although no loss is listed.
2. **Changed.** A move from a slow node ignored the lost ranges. A partition could return to a node that was listed as lost and leave it again, with a second loss in one window.
   Such partitions now stay until the loss expires.
3. **Open.** Any corrupt row clears every fenced epoch (`takeover/damage.rs`). A fenced predecessor with intact attempts then answers `StaleEpochs`, and is skipped.
4. **Open.** If a fenced predecessor keeps reporting while its export always fails or takes over 8 s, the takeover waits without a bound (`takeover/fence.rs`).
5. **Changed.** A node without partitions, and so without a measured cost for one, could get all of a dead node's in one step. Its steps are bounded again.
