# One operator could exhaust a peer's memory, processor and audit log

**Found by** a language model that reviewed the peer port ([security-review.md](security-review.md)).

**Symptom.** In the new tests, heartbeats whose responses the sender did not read added 808 MiB on one connection, and four connections kept a node's
peer thread busy for 3.1 of 4 s.

**Cause.** Requests were already bounded per operator, but each counted 8 KiB for a response that can have 100 kB or more. Nothing counted processor time. A list of absent
signatures decoded to 70 times its size, and each repeated request for help with shares added an audit line.

**Fix.** A larger response takes its size from another 128 MiB per operator and lane, or becomes a refusal. The threads' processor time is charged to the calling operator,
whose connections and requests wait once it has used half of a lane's threads. Lists of signatures and records are refused beyond the length of a request. After 4,096 lines about one
requester or about conflicts, a node writes one per 10 s, with the number that it omitted.

**Cost.** Two reads of the thread's clock per poll. A source of a rebuild gives one operator at most half of its background threads. Neither was measured. Two malicious
operators can still fill the peer threads, which are half of the workers.

**Tests.** `large_responses_that_an_operator_does_not_read_occupy_bounded_memory` and `requests_on_many_connections_get_at_most_half_of_the_peer_threads` failed before.
The bounds on lists and lines have unit tests, which came with them.

## What stays open

One operator still gets half of the peer threads, and two get all. A node cannot tell that load from an honest rebuild, which sends the same requests and needs the time. Any fixed
share is therefore one that a malicious operator can use up.

A quarter each would leave half to the honest ones beside two attackers, and would halve what a rebuild can take from one source. Scheduling the operators in turn would cost a rebuild less.
Neither was tried, and nothing shows that they would fail. No expected failure shows this, because it takes real processor time.
