# One operator's name server outage stopped clients at the four healthy operators

**Found by** a language model that tested clients (clients/15).

**Symptom.** With one operator's name unanswered, a long-lived Node.js client failed every login after 30 s, and a Python verifier every check after
60 s.

**Cause.** Each datagram or connection started its own lookup. Those filled Tokio's blocking pool or libuv's two lookup threads, and expired addresses
were discarded. Nodes and relays dialled through the same pool.

**Fix.** `splitpass-resolver` and `sdk/src/node/resolver.ts` run one lookup per name and keep the last addresses. Rust uses a thread per running
lookup. Sharing is not enough in Node.js, where two unanswered names take both threads, so a slow `dns.lookup` is joined by a direct query, and a
failed one pauses.

**Cost.** A new crate. A moved address can get one more datagram. A new Node.js process with two unanswered names still waits for a name that only
`/etc/hosts` or a search domain resolves.

**Tests.** `name_resolves_while_the_blocking_threads_are_busy`, its twin for peers, the resolver's own tests, and three in `sdk/test/network.test.js`.

**Rerun.** The reproduction no longer shows the bug, in Node.js or in Python.
