# A scrub's reopening pauses a large store (open)

**Found by** a language model, by reading.

**Cause.** LMDB reuses its page buffers without clearing them, so a scrub first closes and reopens the database. Reads wait meanwhile, and the pause grows with the mapped pages.
With 790 MB, [the slowest read](erasure.md#cost) was no slower for it in one of two runs, and 19 ms slower in the other. No larger store was measured.

**Why it stays.** Those buffers carry deleted rows into later pages. After a first version of the scrub, which did not reopen and zeroed fewer pages,
[a search of the files](erasure.md#wrong-guess) found over a hundred of 6,000 deleted values.
Draining the buffers with a scratch transaction was considered and not built, because that transaction's own tree pages stay dirty. A login needs only three operators, so it waits only while three are paused or down.

**Nothing was tried** to shorten the pause, and nothing shows that it cannot be shortened.

**Test.** None. The pause takes real time and a store of many gigabytes, and the simulator has no LMDB.
