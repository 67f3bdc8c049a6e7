# A write in two datagrams, and `cluster.json` in pages

## Problem

A write and `cluster.json` exceed the 1,200 bytes of a datagram, so both took a TLS connection to every operator. At full size those were the 0.17
connections per operation of a healthy cluster, and a changed document doubled the cost of each new client's login. An overloaded node accepts connections last.

## A write

| Option | Decision |
|---|---|
| One datagram of up to 2,400 bytes, which IP fragments | 0.4.1 sent it after 400 ms of silence. Many paths drop fragments, and a relay's link cannot carry it. |
| Split the ciphertext | Anyone could replace one half, and the node could not tell which. |
| **Split the plaintext, and seal each half as a request** | Each half opens by itself, counts against its source, and needs no new packet format. |

The halves have consecutive counters, which pairs them without an identifier. The second half waits for the first and carries the reply, so the channel's
handling of duplicates is unchanged. A channel holds one half, and a node at most 4,096, for 4 s. A replayed half of an earlier write would have displaced that of a retry, so the
newer counter wins.

A node of 0.4.1 refuses both halves as invalid, and the client then sends it the whole write. With operators 1, 3 and 5 on 0.4.1, a relay posted no write to operators 2 and 4 by
HTTPS, and every one to the others. All four combinations of old and new relays and clients served 400 logins and 12 changes without a failure.

## `cluster.json`

A client names the lengths of its chains, and gets what it lacks in at most 16 pages of 990 bytes. A digest of the omitted links shows a fork, and one of all pages shows
that the document changed between two of them. Either sends the client to the whole document. A node builds a page in a buffer of fixed size, so a request cannot make it encode 7 MiB.

A relay answers unsealed requests from its own copy, and all its responses share one encoding of it. The copy may be 30 s old, so each such request also makes the relay poll within a second. After a failed poll the
relay asks a node instead, for the whole document: a node of 0.4.1 would drop the batch around the new request, and with it other clients' packets.
