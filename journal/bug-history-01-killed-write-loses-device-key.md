# A client that ended during a write lost its device key

**Found by** a language model that checked a record of clients' requests, and another that tested the clients (history/01, clients/02).

**How it showed.** `passwd` or `reset` was killed after it had sent its write. On a throttled account the owner could then neither log in
nor get the new recovery code.

**Cause.** The new key was only in memory until the call returned. The device's state was one record, which each operation overwrote at its
end.

**Fix.** The device keeps a set of keys, each with its account version (`device_keys.rs`). A write adds its key before it is sent. Only
proof of the credential at that version or a later one removes it, and a throttled login tries each key. A storage has no lock, so the set
has two copies, which an operation saves one at a time until both have its changes. A lower version never hides a proved key, because
versions repeat after `accept-data-loss`.

**Cost.** Two more items for each account, and three more saves before a write is sent and after it. A login reads both items twice, in a
browser from IndexedDB. None of that was measured. `.device` keeps its format. A Rust caller's own `DeviceState` encodes as version 3 while
it has an undecided key.

**Test.** `killed_write_keeps_its_device_key`, `throttled_login_finds_the_first_of_many_candidate_keys`, and the property test
`storage_has_the_current_key_after_overlapping_and_killed_operations`. The reproductions no longer show the bug.

**Two outdated saves.** Two copies survive one outdated save at a time. Two other processes that both stalled inside a save, for all of a third
one's saves, still dropped its key if it was then killed. No fixed number of items rules that out, and a file lock was rejected on paper: Node.js and
applications' own storages have none. So a write also puts its key into an item that nobody else saves, which it wins by Lamport's splitter
(`key_log.rs`). A throttled login reads the last ten, and tries again if one is new.

That costs each write three more saves in sequence, beside the others, and leaves an item of one byte for good. A throttled login reads up to ten
items and searches for the last. `killed_write_keeps_its_device_key_beside_outdated_saves_of_both_copies` failed before it.

**More than ten keys.** The set and the log both dropped their oldest key, so a write that committed after nine later undecided ones lost its key. Now the set has no
limit, and a log entry takes over the keys of the one that it replaces. A login tries the newest ten, the recovery code and a ticket as before. If operators throttle
all those, it tries each older key in one round trip, from a random start (`login/older_keys.rs`). A login that runs out of time reports `throttled`, and the next tries other keys.

That costs 40 bytes per undecided write until the next login, and one more load per write. `key_outlasts_any_number_of_later_undecided_writes`,
`log_alone_keeps_a_key_through_later_undecided_writes` and `many_wrong_keys_neither_hide_the_throttling_nor_displace_the_recovery_code` failed before.
Reusing an undecided write's key was rejected on paper: whoever had copied or planted that key would have the new password's.
