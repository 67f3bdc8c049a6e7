# With a repeated id, one user's password opened another's account

**Found by** a language model that tested the login service. The first of two rows had no usable hash, so `splitpass import` took the second
row's hash and `import-users` the first row's address.

**Cause.** Each command forgot the id of a row that it rejected.

**Fix.** The shared reader returns a row's id even if another column has an error, and both commands reject later rows with a rejected id.
`import-users` finishes its batch before a repeated id, because a taken address shows only in the database.

**Cost.** Both commands keep the rejected ids in memory.

**Tests.** `a_rejected_row_keeps_its_id_from_later_rows` and "gives no id the address of a later row than its first" failed before the fix. The
reproduction no longer shows the bug.

**Left.** Across two files, `splitpass import` cannot see that an id has another address. `import-users` names that row.
