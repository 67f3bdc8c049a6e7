# The client's side of a write in two datagrams

`write-in-two-datagrams.md` has the messages and the node's side. A change opened five TLS connections, and now opens none.

**One request with three packets.** The client seals the whole write and both halves, and one state machine owns all three. Datagrams and relays carry the halves, and HTTPS the whole write.
Halves on HTTPS were rejected: the first has no reply, so it would occupy a second connection until a timeout. Separate requests were rejected because the reply to either form has to end both.
The extra seal is symmetric, and each try uses three of the 16 counters that a node prefers in an overload.

**A node of release 0.4.1** refuses each half as invalid. The client takes that as no answer, sends the whole write, and remembers the operator until the operation ends. That costs one round trip and an
unprepared connection. A memory across operations was not built, because an operator's nodes upgrade one at a time.

**Removed.** The fragmented datagram that accompanied a silent connection, and the five connections that a write opened before its login.

**Cost.** The halves leave at once, so a native client's write that reaches nobody has an unknown outcome. That was already so after 400 ms.
