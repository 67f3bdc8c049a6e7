# Incomplete ClientHellos used up a node's descriptors

**Found by** a language model that tested [the priority of HTTPS devices](bug-kb35-https-device-has-no-priority.md). Release 0.3.0 does not have it.

**Symptom.** With a limit of 1,024 descriptors, connections that sent only the start of a ClientHello took all of them. The node could not accept connections or prepare a log segment.

**Cause.** During a backlog the node waits for a ClientHello on a duplicate of the socket, which the limit of connections did not count.

**Fix.** It registers the socket itself, and takes it back for the handshake.

**Cost.** None. A connection whose registration fails is now closed, and counted as shed.

**Test.** `wait_holds_no_second_descriptor` was not run without the fix, which changes the function's signature.
In shortened runs, the reproduction reached 1,024 descriptors and two kinds of error before the fix, and 746 and none after it.
