//! The metrics that are read from the node and its store at each scrape.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use splitpass_protocol::OperatorIndex;

use crate::metrics::Label;
use crate::state::Server;

const CERTIFICATE_WARNING_PERIOD: Duration = Duration::from_secs(30 * 86_400);

#[rustfmt::skip]
pub(super) fn register_snapshot(server: &Server, registry: &mut Registry) {
    let login = server.node.get_login_statistics();
    let write = server.node.get_write_statistics();
    let repair = server.node.get_repair_statistics();
    let recovery = server.node.get_recovery_statistics();
    let shares = server.node.get_share_statistics();
    let share_counts = server.node.count_shares();
    let store = server.store.get_statistics();
    let is_expiring = server.tls.borrow().verify_own_chain(CERTIFICATE_WARNING_PERIOD).is_err();
    let counts = server.admission.get_load().counts;
    let connections = &server.client_connections;

    for (name, help, value) in [
        ("evaluations", "Starts answered with an evaluation", login.evaluation_count),
        ("reservations", "Starts answered with a reservation", login.reservation_count),
        ("logins", "Statements signed after a proof of the password", login.finish_count),
        ("peer_confirmations", "Attempts removed on signatures from peers", login.peer_confirmation_count),
        ("priority_packets", "Packets that a priority token moved ahead of a backlog", server.admission.count_priority_packets()),
        ("ballots", "Paxos ballots started", write.ballot_count),
        ("retried_ballots", "Paxos ballots that followed a failed one", write.retried_ballot_count),
        ("adopted_records", "Records adopted from any source", repair.adopted_count),
        ("attested_records", "Adopted records that three peers attested", repair.attested_count),
        ("fetched_records", "Records fetched from peers", repair.fetched_count),
        ("record_conflicts", "Certified records that differ at an equal version", repair.conflict_count),
        ("capped_tickets", "Reset and erase tickets that counted against a cap", write.capped_ticket_count),
        ("ticket_cap_refusals", "Requests refused because their registrar was at its cap", write.ticket_cap_refusal_count),
        ("retired_key_writes", "New writes with a signature under a retired key", write.retired_key_write_count),
        ("account_syncs", "Pulls of one account from the peers", repair.sync_count),
        ("limited_account_syncs", "Pulls refused by their rate limit", repair.limited_sync_count),
        ("recovered_shares", "Own shares recovered from peers or copied from another node", shares.recovered_count),
        ("contributed_shares", "Other operators' shares that this node helped to recover", shares.contributed_count),
        ("share_disputes", "Recoveries of a share in which the helpers contradicted each other", shares.dispute_count),
        ("takeovers", "Partitions taken over", recovery.takeover_count),
        ("failed_takeovers", "Takeovers that failed and will be repeated", recovery.failed_takeover_count),
        ("abandoned_copies", "Staged partitions whose copy failed or was not used", recovery.abandoned_copy_count),
        ("fenced_partitions", "Partitions given up to another node", recovery.fenced_partition_count),
        ("rollbacks", "Proofs by a peer that the store was rolled back", recovery.rollback_count),
        ("audit_log_dropped_lines", "Audit lines dropped from a full queue", server.audit_log.get_dropped_count()),
        ("fsyncs", "Group commits of the log", store.sync_count),
        ("log_written_bytes", "Bytes appended to the log", store.log_written_bytes),
        ("checkpoints", "Completed checkpoints", store.checkpoint_count),
        ("scrubs", "Completed scrubs, which erase replaced credentials", store.scrub_count),
        ("corrupt_rows", "Rows that failed their checksums", store.corrupt_row_count),
        ("storage_errors", "Failed group commits, checkpoints and scrubs", store.io_error_count),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let history = server.node.get_load_history();
    let sync_seconds = ConstCounter::new(store.sync_duration.as_secs_f64());
    registry.register("fsync_seconds", "Time spent in group commits", sync_seconds);

    for (name, help, value) in [
        ("ready", "Whether the node answers for all its partitions", server.is_ready().into()),
        ("cluster_revision", "The revision of cluster.json", server.node.get_cluster().get_revision()),
        ("certificate_expires_soon", "Whether the node's certificate is invalid in 30 days", is_expiring.into()),
        ("clock_trusted", "Whether the node trusts its wall clock", recovery.is_time_trusted.into()),
        ("open_connections", "Open client connections", connections.get_open_count() as u64),
        ("max_connections", "The bound on open client connections", connections.get_max_count() as u64),
        ("requests_in_flight", "Client requests in progress", server.shutdown.get_in_flight_count() as u64),
        ("open_handshakes", "Logins between start and finish", login.handshake_count),
        ("unconfirmed_attempts", "Attempts that count toward a guess limit", login.attempt_count),
        ("throttled_accounts", "Real and unknown accounts at their guess limit", login.throttled_account_count),
        ("undecided_writes", "Paxos instances in progress", write.driven_instance_count),
        ("records", "Records, tombstones included", repair.record_count),
        ("record_versions", "Sum of the versions of those records", repair.version_sum),
        ("unreadable_shares", "Accounts whose share is missing, or was dealt invalidly", repair.unreadable_share_count),
        ("missing_shares", "Accounts whose share this node has yet to recover", share_counts.missing_count),
        ("tolerated_missing_shares", "The missing shares that raise no alert, from node.toml", server.config.tolerated_missing_shares.unwrap_or(0)),
        ("unverified_shares", "Shares that derive from a recovery with only three helpers", share_counts.unverified_count),
        ("assigned_partitions", "Partitions in the shard map", recovery.assigned_partition_count as u64),
        ("served_partitions", "Assigned partitions that are served", recovery.served_partition_count as u64),
        ("outgoing_partitions", "Moved partitions that are not yet deleted", recovery.outgoing_partition_count as u64),
        ("staged_partitions", "Partitions that are copied before their move to this node", recovery.staged_partition_count as u64),
        ("displaced_partitions", "Partitions of this node that a balancer has moved to another", recovery.displaced_partition_count as u64),
        ("lag_seconds", "For how long the node has shed or queued packets, or been 90% busy", history.lag_s.into()),
        ("storage_healthy", "Whether the last log write and checkpoint succeeded", store.is_healthy.into()),
        ("audit_log_healthy", "Whether the audit log can be written", server.audit_log.check_health().is_ok().into()),
        ("audit_log_unwritten_lines", "Audit lines that are only in memory", server.audit_log.get_unwritten_count()),
        ("damaged_ranges", "Key ranges that await the replacement of a corrupt row", store.damaged_range_count),
        ("database_corrupt", "Whether a page of the LMDB file is corrupt", store.has_corrupt_page.into()),
        ("log_queue_depth", "Write batches that await a group commit", store.written_position.saturating_sub(store.durable_position)),
        ("storage_memory_bytes", "Memory of writes that await a checkpoint", store.memory_bytes),
        ("database_bytes", "The size of the LMDB file and of the runs of attempts", store.database_bytes),
    ] {
        registry.register(name, help, ConstGauge::<u64>::new(value));
    }
    for (name, help, value) in [
        ("queueing_delay_seconds", "Mean time for which a served request waited in the overload queue", counts.total_delay.as_secs_f64() / counts.served_count.max(1) as f64),
        ("worker_utilization", "The fraction of the time in which the workers have work", history.utilization.into()),
        ("shed_fraction", "The fraction of new requests and TLS handshakes that is refused", counts.shed_count as f64 / (counts.shed_count + counts.served_count).max(1) as f64),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }

    let expiry_times = Family::<Label<&str>, Gauge>::default();
    for (name, time) in server.tls.borrow().identity.list_expiry_times() {
        expiry_times.get_or_create(&[("certificate", name)]).set(time);
    }
    registry.register("certificate_expiry_timestamp_seconds", "The end of the certificate's validity", expiry_times);
    let account_counts = repair.account_counts_by_key_epoch.into_iter();
    registry.register("accounts", "Registered accounts", build_gauges("key_epoch", account_counts));
    let cluster = server.node.get_cluster();
    let forked_key_counts = OperatorIndex::ALL.into_iter().map(|operator| {
        (operator.get().into(), cluster.get_operator(operator).count_forked_keys() as u64)
    });
    let help = "Keys that the operator added on forked chains of cluster.json";
    registry.register("forked_keys", help, build_gauges("owner", forked_key_counts));
    let lags = repair.feed_lags.into_iter().map(|(peer, lag)| (peer.get().into(), lag.as_secs()));
    registry.register(
        "peer_lag_seconds",
        "Time since the node last reached the end of the operator's commit feeds",
        build_gauges("peer", lags),
    );
    let peers = server.config.operator.iter_peers().map(|operator: OperatorIndex| {
        (u32::from(operator.get()), recovery.liveness[operator.to_offset()])
    });
    let unreachable_counts = peers.map(|(operator, liveness)| {
        (operator, liveness.node_count.saturating_sub(liveness.reachable_node_count) as u64)
    });
    registry.register(
        "unreachable_peer_nodes",
        "Nodes that share a partition with this one and missed the last heartbeat",
        build_gauges("peer", unreachable_counts),
    );
}

fn build_gauges(
    label: &'static str,
    values: impl Iterator<Item = (u32, u64)>,
) -> Family<Label<u32>, Gauge<u64, AtomicU64>> {
    let family = Family::<_, Gauge<u64, AtomicU64>>::default();
    for (label_value, value) in values {
        family.get_or_create(&[(label, label_value)]).set(value);
    }
    family
}
