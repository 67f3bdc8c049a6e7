//! Serves requests from an operator's administrators to its own nodes, over the peer port.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use splitpass_node::balance::NodeReport;
use splitpass_node::shares::{MissingCopies, ShareCounts};
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::encoding::{DecodeError, encode};
use splitpass_protocol::store::Store;
use splitpass_protocol::{NodeId, OperatorIndex};

use crate::admin_messages::{AdminRequest, AdminResponse, NodeStatus};
use crate::load_samples::measure_disk;
use crate::state::Server;

const PEER_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns an encoded `Result<AdminResponse, String>`. The caller is of this node's operator.
pub(crate) async fn handle_admin_request(
    server: &Arc<Server>,
    address: SocketAddr,
    request: Result<AdminRequest, DecodeError>,
) -> Vec<u8> {
    let action = request.as_ref().map_or(Some("invalid"), AdminRequest::get_audited_action);
    let emit_event = || tracing::info!(target: "audit", action, %address, "administrative request");
    let is_reload = matches!(request, Ok(AdminRequest::Reload));
    let serve = async {
        match (&request, action) {
            // A reload is how an administrator repairs the audit log.
            (Ok(AdminRequest::Reload), _) => emit_event(),
            (_, Some(_)) => server.audit_log.write_event(&emit_event).await?,
            (_, None) => {}
        }
        serve_request(server, request?).await
    };
    let result = serve.await.map_err(|error| error.to_string());
    if let (Some(action), Err(error)) = (action, &result) {
        tracing::info!(target: "audit", action, %address, error, "administrative request failed");
    }
    // A reload must not wait for a disk that has stalled.
    if action.is_some() && !is_reload {
        server.node.persist_audit_lines().await;
    }
    encode(&result)
}

async fn serve_request(
    server: &Arc<Server>,
    request: AdminRequest,
) -> Result<AdminResponse, Box<dyn std::error::Error + Send + Sync>> {
    let get_cluster =
        || AdminResponse::Cluster(Box::new(server.node.get_cluster().get_document().clone()));
    match request {
        AdminRequest::GetStatus => return Ok(AdminResponse::Status(get_status(server))),
        AdminRequest::Describe => {
            let (node, stored_record_count) =
                (server.config.node, server.node.count_stored_records());
            return Ok(AdminResponse::Description { node, stored_record_count });
        }
        AdminRequest::GetReport => {
            let report = server.node.build_report(measure_disk(server)?);
            return Ok(AdminResponse::Report(NodeReport { is_ready: server.is_ready(), ..report }));
        }
        AdminRequest::SurveyMove(source, partitions) => {
            return Ok(AdminResponse::Survey(server.node.survey_move(source, &partitions).await?));
        }
        AdminRequest::ListOutdatedAccounts { key_epoch, after } => {
            let page = server.node.list_outdated_accounts(key_epoch, after).await?;
            return Ok(AdminResponse::OutdatedAccounts(page));
        }
        AdminRequest::GetCluster => return Ok(get_cluster()),
        AdminRequest::GetPeerCluster(operator, node) => {
            let Some(address) = find_other_node(server, operator, node)? else {
                return Ok(get_cluster());
            };
            let document =
                server.node.fetch_peer_document(operator, &address, PEER_TIMEOUT).await?;
            return Ok(AdminResponse::Cluster(document));
        }
        AdminRequest::GetAttempts(account) => {
            let report = server.node.report_attempts(&account)?;
            tracing::info!(target: "audit", %account, "listed an account's attempts");
            return Ok(AdminResponse::Attempts(report));
        }
        AdminRequest::CountShares(operator, node) => {
            return Ok(AdminResponse::ShareCounts(
                match find_other_node(server, operator, node)? {
                    Some(address) => {
                        server.node.fetch_share_counts(operator, &address, PEER_TIMEOUT).await?
                    }
                    None => server.node.report_shares(),
                },
            ));
        }
        AdminRequest::UpdateCluster(document) => {
            server.node.update_cluster(&document)?;
            server.refresh_tls_roots();
            server.store.wait_until_durable(server.store.get_written_position()).await?;
            return Ok(get_cluster());
        }
        AdminRequest::StagePartitions { partitions, max_rate } => {
            server.node.stage_partitions(&partitions, max_rate)?;
        }
        AdminRequest::Reload => server.reload()?,
        AdminRequest::ApproveReset { account, reset_key, lifetime_s } => {
            server.node.approve_reset(account, reset_key, Duration::from_secs(lifetime_s)).await?
        }
        AdminRequest::MergeOwnCopies(absent_nodes) => {
            server.node.merge_own_copies(&absent_nodes).await?
        }
        AdminRequest::CatchUp => server.node.catch_up().await?,
        AdminRequest::ReplicateShares => server.node.replicate_shares().await?,
        AdminRequest::ReserveReplacement { target: (operator, node), replaced, revision } => {
            let is_granted = match find_other_node(server, operator, node)? {
                Some(address) => {
                    let (target, replacement) = ((operator, &address), (replaced, revision));
                    server.node.request_reservation(target, replacement, PEER_TIMEOUT).await?
                }
                None => server.node.reserve_replacement(operator, replaced, revision),
            };
            return Ok(AdminResponse::Reservation { is_granted });
        }
        AdminRequest::AcceptDataLoss => {
            let partition_count = server.node.accept_data_loss();
            tracing::warn!(target: "audit", partition_count, "data loss accepted");
        }
        AdminRequest::AllowRecovery(_) => {
            return Err("allow-recovery was removed: a recovery needs no consent"
                .to_owned()
                .into());
        }
        AdminRequest::Backup { destination } => {
            if !Path::new(&destination).is_absolute() {
                return Err(format!("destination {destination:?} is not an absolute path").into());
            }
            let statistics = server.node.get_recovery_statistics();
            let missing_count =
                statistics.assigned_partition_count - statistics.served_partition_count;
            if missing_count > 0 {
                return Err(format!(
                    "it lacks {missing_count} of its partitions, so the backup would too"
                )
                .into());
            }
            if server.node.is_awaiting_shares() {
                return Err(format!(
                    "it lacks {} shares, so the backup would too. Keep the earlier backups. If the \
                     shares cannot be recovered, set tolerated_missing_shares",
                    server.node.count_shares().missing_count
                )
                .into());
            }
            let missing_copies = server.node.collect_copies().await;
            let store = Arc::clone(&server.store);
            tokio::task::spawn_blocking(move || store.write_backup(Path::new(&destination)))
                .await??;
            return Ok(report_missing_copies(server, &missing_copies?)?);
        }
    }
    Ok(AdminResponse::Done)
}

/// Returns the result of a backup that has been written without the `missing` copies.
fn report_missing_copies(
    server: &Server,
    missing: &MissingCopies,
) -> Result<AdminResponse, String> {
    let MissingCopies { owners, account_count, unrestorable_count } = missing;
    if *account_count == 0 {
        return Ok(AdminResponse::Done);
    }
    let owners = Vec::from_iter(owners.iter().map(ToString::to_string)).join(", ");
    tracing::warn!(owners, account_count, unrestorable_count, "the backup lacks copies of shares");
    if *unrestorable_count > 0 {
        return Err(format!(
            "it wrote an incomplete backup, which alone may not restore {unrestorable_count} accounts: \
             operators {owners} have not sent the copies of their shares. Keep the earlier backups, \
             and take another once those operators are ready"
        ));
    }
    let counts = ShareCounts { missing_count: *account_count, ..server.node.count_shares() };
    Ok(AdminResponse::ShareCounts(counts))
}

/// Returns the address of `node`, or `None` if it is this one.
fn find_other_node(
    server: &Server,
    operator: OperatorIndex,
    node: NodeId,
) -> Result<Option<NodeAddress>, String> {
    if (operator, node) == (server.config.operator, server.config.node) {
        return Ok(None);
    }
    let address = server.node.get_cluster().get_operator(operator).get_node(node).cloned();
    address.map(Some).ok_or_else(|| format!("operator {operator} has no node {}", node.0))
}

fn get_status(server: &Server) -> NodeStatus {
    let cluster = server.node.get_cluster();
    let recovery = server.node.get_recovery_statistics();
    let repair = server.node.get_repair_statistics();
    NodeStatus {
        is_ready: server.is_ready(),
        cluster_revision: cluster.get_revision(),
        cluster_digest: *cluster.get_digest(),
        newest_key_epoch: server.node.get_keys().get_newest_key_epoch(),
        assigned_partition_count: recovery.assigned_partition_count as u64,
        served_partition_count: recovery.served_partition_count as u64,
        outgoing_partition_count: recovery.outgoing_partition_count as u64,
        record_count: repair.record_count,
        account_counts_by_key_epoch: repair.account_counts_by_key_epoch,
    }
}
