# `rotate erase` gave wrong advice at nodes of 339ba26

**Found by** a language model that tested mixed releases.

**Symptom.** The command retried until its timeout, reported a malformed encoding, and advised `--accept-share-loss`, which also turns off the real check.

**Cause.** `ShareLossOption::catch_up` took an unknown request for an outage.

**Fix.** Any administrative request that a node cannot decode now fails as `AdminError::Unsupported`, which says to upgrade the node. `rotate erase` stops at once.
It cannot succeed instead, because such a node has no way to fetch the records that it has missed.

**Cost.** None.

**Test.** `refusal_of_an_unknown_request_names_the_upgrade` covers the conversion, and came with it. Only the reproduction runs the command against 339ba26, and
it no longer shows the bug.
