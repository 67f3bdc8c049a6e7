# Erasing replaced credentials

## Problem

Ninety seconds after an account was deleted, all five data directories held its record and sealed shares. The bytes were in
reused log segments, in LMDB's free pages, and in the unused part of live pages.

## Options

| Option | Result |
|---|---|
| Overwrite a row with zeros before deleting it | Rejected. LMDB copies on write, and a split leaves copies of live rows behind. |
| Encrypt rows, and destroy keys | Rejected. A key per row must be erased in the same way, and a key per period needs a rewrite of every row. |
| Rewrite the database periodically | Not built. It uses only LMDB's API, but needs twice the disk and page cache, and a second copy to keep current. |
| Zero each log segment before its reuse | Not built. It doubles the log's writes. Retiring the segments once per scrub costs less. |
| Walk the pages and zero what no row uses | Chosen. It depends on LMDB's page layout, and the same reader detects truncation and corrupt pages. |

## Wrong guess

The first version zeroed free pages and the unused bytes of the credential tables' leaves. The test that searches the files
still found more than a hundred of 6,000 values. LMDB keeps freed page buffers and reuses them without clearing them, so
any later page can carry old rows: a leaf of another table, a branch, or the end of an overflow page.

The scrub now zeroes the unused bytes of every kind of page, and first reopens the environment, which frees the buffers.
Draining the pool with a scratch transaction was considered, but that transaction's own tree pages stay dirty.

## Cost

`measure` with 500,000 accounts (790 MB) and 90 s of 30,000 attempts and 500 changes a second. The old and the new
store ran at the same time on one disk, on a machine with a load average of up to 300, so only the differences mean
anything.

| | Without the scrub | With it |
|---|---|---|
| Write until durable, p50 | 13.0 ms, 8.0 ms | 13.5 ms, 7.8 ms |
| Write until durable, p99 | 235.5 ms, 55.5 ms | 306.7 ms, 60.4 ms |
| Read, p99 | 36.4 µs, 39.5 µs | 40.4 µs, 40.6 µs |
| Slowest read | 100.2 ms, 36.8 ms | 80.0 ms, 55.5 ms |
| CPU time, with the import | 65 s, 75 s | 79 s, 84 s |

The new figures include the verification of neighbors in [corrupt rows](corrupt-rows.md). The pause of a reopening grows
with the mapped pages, and was not measured on a larger database.
