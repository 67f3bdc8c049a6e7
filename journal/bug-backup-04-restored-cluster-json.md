# Restored nodes ran on the `cluster.json` of their backups

**Found by** a language model that tested backups (backup/04).

**Symptom.** After all five operators restored, a removed registrar key reset an account. If a node had been replaced since the backups,
`accept-data-loss` said that nothing was missing, and the recovery never ended.

**Cause.** The command never gave the nodes its `cluster.json`, and trusted their count of assigned partitions.

**Fix.** It first publishes the operator directory's `cluster.json`, waits until the reachable nodes of all operators have it, and refuses if
one of its own is behind. It also shows how many records each node holds before it asks for consent.

**Cost.** The command needs three operators' nodes to run. The rebuild needs all five anyway.

**Test.** `backups_from_before_a_resharding_restore_the_accounts_under_the_newest_cluster_json`. The reproduction no longer shows either symptom.
