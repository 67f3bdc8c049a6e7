# Repair by feeds and range digests

## Problem

A stale operator must catch up without user action, at a cost proportional to the writes that it missed, and
the same path must load 40 million records in a preload or a rebuild. In the steady state, repair must cost
nothing noticeable beside 30,000 logins and 500 writes a second.

## Decisions

The rejected options were reasoned about and not built.

- **One feed per node, not one per partition** as in the starting design. With 1,024 partitions a follower
  would store and send 1,024 cursors every second, to learn that half of them had not moved. A partition
  that moves has no history in its new node's feed; the digests cover that.
- **Feeds list versions, not records.** An entry is about 110 bytes and a record 1,214. Nearly every entry
  is already known from the announcement.
- **Bulk adoption bypasses the feed.** Otherwise each of five operators would list 40 million entries to the
  other four. Comparisons pause for 5 s after an offer, so that they do not duplicate a preload.
- **A digest is a sum of hashes per bucket, written in the record's batch.** A Merkle tree would rewrite a
  path per record, and digests computed on demand would scan 48 GB. A sum can be forged by choosing many
  records, which can only hide a difference from the comparison: feeds, pulls and certificates do not use it.
- **Digests carry a progress counter.** Without it, the four healthy operators would each descend into
  every range of a resumed operator, only to find that it has nothing new. The first version applied the
  counter only at the leaves, which still allows 4,161 sequential requests per peer. It now prunes at every
  level, against a local summary taken before the request, so that writes in flight do not mask a missing
  record. This change was not measured alone.
- **Totals over groups of 16, 256 and 4,096 buckets are kept in memory.** The first version added up all
  65,536 buckets for each read of a feed, on the guess that this was negligible. A profile of a loaded real
  node with 200,000 accounts showed 12 to 15% of its processor time there. A range now takes at most 106
  additions, and the whole key space 16.

## Measurements

`measure_repair`, five simulated nodes on one thread, in-memory disks. Other jobs overloaded the machine (load
average 60 to 115 on 32 cores), so the times are upper bounds and only the counts are exact.

| Adoption of one record | Time |
|---|---|
| Portable back end, shares opened one at a time | 267 to 271 µs |
| Eight-lane back end, eight records per batch | 64 to 79 µs in one profiled run, 100 to 122 µs in another |
| The same at load average 60, without the profiler, three runs | 37, 58 and 49 µs |

The two changes were not measured apart. In the profile of a preload, curve arithmetic and hashing lead, and no
function of the repair module is among the first 25. A record costs two rows, and a batch one row for each bucket it touches.

Traffic among all five nodes with 100,000 accounts, 500 writes a second and 50 ms round trips, as requests
and bytes:

| Phase | Announcements | Feed pages | Digests | Version lists | Record fetches |
|---|---|---|---|---|---|
| 20 s after a preload | 39,632; 50 MB | 364; 21 MB | 174; 0.6 MB | 0 | 2; 3 kB |
| 60 s with one operator paused | 89,987; 115 MB | 669; 40 MB | 399; 1.3 MB | 0 | 2; 3 kB |
| First 5 s after it resumes | 11,015; 14 MB | 117; 23 MB | 179; 0.6 MB | 19; 2.8 MB | 73; 38 MB |
| The next 25 s | 49,998; 64 MB | 472; 34 MB | 330; 1.1 MB | 0 | 1; 1 kB |

In the steady state a node makes about six feed and digest requests a second. The resumed operator had all
30,000 missed writes within 5 s of simulated time, which counts round trips and not processor time, and
fetched about one record per missed write. The 40-million-account case was not run here.
