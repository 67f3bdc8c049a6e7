# When a client connects to a silent node

**Problem.** At full size a few slow machines collapsed the peak. Clients answered 600 ms of silence with a TLS connection to each silent operator, and with another at every retry:
5.9 connections per operation. A collapsed node accepted 1,260 a second and completed 6.

**Decision.** A client whose datagrams work treats silence as a slow node. `docs/internals/transport.md` has the rules. The scheduler, and not each operator's state machine,
decides on connections, because their number depends on what the quorum lacks.

## Where the connections and packets came from

| Source | Fix |
|---|---|
| The fallback after 600 ms, to every silent operator | After a third of the timeout, and only to as many as the quorum lacks |
| Each retry replaced a silent connection | TCP retransmits by itself, so only a connection that has ended is replaced |
| A connection every 2 s to test whether `Overloaded` hints are forged | None for hints by datagram. Whoever can replace datagrams can reset connections too. |
| The search for `cluster.json` at a silent owner's siblings. Its request was a download, so it used HTTPS even with `--transport datagram`. | It asks for the digest by datagram, and a known one ends the search. |
| Writes, and downloads after a change | `write-halves-in-the-client.md`, `cluster-json-pages.md` |
| A typo waited 1.75 s for a paused operator, on a connection | `quick-rejection.md` |
| A relay's slow response was repeated after 200 ms, on a second connection | Not within a third of the timeout |
| Proofs for an earlier login's slow operator: a copy and a retry before every login | One datagram, if the quorum does not need that operator |
| After an Argon2id run of over 1 s, the paused operator's start was overdue, so all operators got a retry 20 ms after the finishes | The second round gets 1 s of its own |

With `--transport datagram`, only writes (0.14 per operation) and downloads could connect. So the search is, by elimination, the source of the 3.1 connections in that collapse: up to seven
siblings for each silent owner. `search_beside_silent_owners_opens_no_connection_to_their_siblings` tests it. The collapse itself was not rerun with only this fix.

The last two rows were found by the test of the invariant, which counted 17 and 16 packets against a limit of 15.

## Results

The full peak, with the nearest operator paused for 60 s, went from 45% of the logins and 5.9 connections per operation to all 5.5 million and 0.001.

A run with two further nodes of one range at a fifth of their CPU then showed 2.7 connections and 50 datagrams per operation of that range. A starved node sends hints for only a part of
what it sheds, so it looked silent. After any hint, a client now also spares nodes that have replied, and sends no copy of a retry. It still connects to a node from which nothing has arrived:
one liar's hint must not hide an operator whose UDP is blocked.

## What failed

- **Rationing by the whole timeout.** A write that began 5 s into its operation connected after the deadline. Each phase now uses the time that is left.
- **Waiting anew in each phase.** If UDP becomes blocked, each phase lost a third of its time. One route that needs HTTPS now shortens the wait to 600 ms.
- **No copies, and nothing in their place.** In the load model, a login that was shed at 0, 1 and 4.3 s sent nothing more, although the nodes were idle long before its timeout. A backoff now ends 2 s before it.
- **Shifted random numbers showed that ten device keys barely fitted the timeout.** Each change of the key waited for the longest backoff. A new key now gets the shortest, which also
  cured the known failure at a round trip of 2.5 s. It now takes 3.5 s.

## Costs

- A client whose UDP becomes blocked within 60 s of a datagram needs 3.3 to 6 s for one operation, and needed 0.7 s. A new client still connects after 250 ms.
- A wrong password beside two stopped operators takes up to 5 s until their peers report them, and took 2 s.
- Whoever replaces every datagram with a shedding hint stops a native client that has no relay.

## Not built

- One test connection in place of five for a new client without any reply. It would delay every first login behind a firewall by three round trips.
- A longer wait before a browser leaves a slow relay for direct connections. It would delay every login beside a paused relay.

[A range without a quorum](packets-without-a-quorum.md) has the next step.
