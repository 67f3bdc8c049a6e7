# Hundreds of addresses could block a peer port

**Found by** a language model that reviewed the peer port.

**Symptom.** In the new test, 600 idle connections from as many addresses ended a peer's handshake.

**Cause.** The port holds 512 handshakes, and evicts the oldest of the source that has the most. With one connection per source, that is simply the oldest.

**Fix.** A node remembers the last 640 addresses from or to which each operator has completed a handshake. Their connections form one group per operator, all others
form a sixth, and only the largest group loses a connection. Known addresses also have their own table of rates.

**Cost.** 2 MiB, and a search of the addresses per connection. The addresses are not stored. So during a flood, a peer that connects from another address than it listens
on must get one handshake through after each restart, as must an administrator.

**Test.** `connections_from_hundreds_of_addresses_evict_no_handshake_of_a_known_peer` failed before the fix.
