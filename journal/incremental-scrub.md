# A scrub whose cost follows the changes

## Problem

After any change of a credential, the [scrub](erasure.md) read the whole database at 16 MiB/s. With 60 changes a second it never ended.

## Options

| Option | Result |
|---|---|
| Scrub less often | Rejected. It weakens the erasure promise. |
| Zero the unused bytes of each new page just after its transaction | Not built. It needs no read, but writes every page of every checkpoint twice, and the log's syncs queue behind those writes. It is used for overflow pages, whose end only their leaf knows. |
| Derive the freed pages from the difference of two trees, or of two free lists | Rejected by reading LMDB. A transaction that empties a table or removes a root writes a page and frees it, and neither difference shows that page. |
| **Keep a bit for each page that was written or freed since its last scrub** | Chosen. The digests already visit the new pages, and the free list has the freed ones under the transaction's number. |

The bits are only in memory. A start, a failed scrub and each new day cause a full scrub, and a failed transaction makes all free pages stale.

Scrubs begin at most every 64 s per GiB, which is how long a full one takes. The promise's two passes of that length therefore stay, and a
branch that changes all the time is read once per pass.

## Gain

One run of 25 minutes: a store with 2.5 million accounts (3.7 GiB), 31 changes and 125 new rows of attempts a second, which is the peak's
rate for that many accounts. Each of five scrubs read 150 to 152 MiB, one every 240 s. That is 0.63 MiB/s, or 3.9% of the earlier rate.

By calculation, only the 59 MiB of records' leaves grow faster than the interval. A node with 6.7 million accounts then reads 1.0 MiB/s, and
0.1 for the daily scrub: 7%. From about 11 million accounts on one node it exceeds a tenth.

## Cost

- Corruption that no read meets is found within a day. The endless scrub found it within minutes.
- After a preload or a rebuild every page is new, so one scrub takes as long as before. Measurements that follow a preload include it.

The test `every_later_scrub_erases_what_was_replaced_before_it` failed without the written pages, without the freed pages, and without the
zeroing of overflow pages.

## In a whole node

Five nodes with 500,000 accounts (821 MiB) got the peak's workload at that scale, with 6.25 changes a second. After the full scrub of the start, each of three scrubs read 5 MiB, by the thread's `rchar`. The last two
were about 62 s apart, so that is 0.5% of 16 MiB/s. A small database flatters the figure, because few changes fall into one interval. The processes had a low priority on an overloaded machine, and a fifth of the logins failed.
