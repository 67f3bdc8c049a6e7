# With a repeated id, one user's password opened another's account

**Found by** a language model that tested the login service. The first of two rows had no usable hash, so `splitpass import` took the second
row's hash and `import-users` the first row's address.

**Cause.** Each command forgot the id of a row that it rejected.

**Fix.** The shared reader returns a row's id even if another column has an error, and both commands reject later rows with a rejected id.
`import-users` adds a batch's first row of each id before the others, because a taken address shows only in the database.

**What failed.** The first fix ended the batch at every repeated id. A language model that tested it found that a file which lists each user twice
then took one transaction per user. Its timing script shows that; no test in the suite does.

**Cost.** Both commands keep the rejected ids in memory.

**Tests.** `a_rejected_row_keeps_its_id_from_later_rows` and "gives no id the address of a later row than its first" failed before the fix. The
reproduction no longer shows the bug.

**Left.** Across two files, `splitpass import` cannot see that an id has another address. `import-users` names that row.
