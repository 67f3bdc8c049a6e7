# `rotate erase` gives wrong advice at nodes of 339ba26 (open)

**Found by** a language model that tested mixed releases. The new command retried until its timeout, reported a malformed encoding, and advised
`--accept-share-loss`, which also turns off the real check.

**Cause.** `ShareLossOption::catch_up` takes an unknown request for an outage. It should say to upgrade the node, as the changelog does.

No fix was attempted. There is no test, because the reproduction needs the programs of 339ba26.
