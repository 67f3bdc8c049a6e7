# A full volume ended the node with SIGBUS (also backup/09)

Found by two language models, which tested the storage and backups.

**Symptom.** The node died when its btrfs volume filled, or when a backup's destination had room for exactly one more block.

**Cause.** Every LMDB transaction stores to `lock.mdb` through a shared mapping. A file system that cannot allocate the block sends SIGBUS.

**Fix.** On Linux that table is a `memfd`. LMDB fixes the file's name, so `lock.mdb` is a link to `/proc/self/fd/N` while LMDB opens it. A
backup's copy has one user, and no such table.

**Rejected.** `MDB_NOLOCK`, with which a checkpoint would have to wait for every snapshot, a backup's too.

**Cost.** A node on Linux needs `memfd_create`. Other systems, and data directories without symbolic links, keep the file and the risk.

**Tests.** `no_file_of_a_store_or_a_backup_is_mapped_for_writing` failed before. The scripts no longer show the bug on tmpfs, ext4 or btrfs.

**Wrong guess.** The first version linked for backups too, and had no alternative to the link. A reviewing model showed that backups to
exFAT or a `nosymfollow` mount then failed. `node_starts_and_writes_a_backup_on_a_volume_without_symbolic_links` covers that.
