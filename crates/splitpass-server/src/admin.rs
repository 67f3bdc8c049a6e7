//! Requests from an operator's administrators to its own nodes, over the peer port.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use splitpass_crypto::{Digest, PublicSigningKey};
use splitpass_node::NetworkError;
use splitpass_node::balance::{MoveSurvey, NodeReport};
use splitpass_node::login::AttemptReport;
use splitpass_node::shares::{MissingCopies, OutdatedAccounts, ShareCounts};
use splitpass_protocol::cluster::{ClusterDocument, NodeAddress};
use splitpass_protocol::encoding::{DecodeError, encode};
use splitpass_protocol::store::Store;
use splitpass_protocol::{AccountId, NodeId, OperatorIndex, Partition};

use crate::load_samples::measure_disk;
use crate::server::Server;

const PEER_TIMEOUT: Duration = Duration::from_secs(3);

/// An administrator's request to one node.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum AdminRequest {
    /// Answered by [`AdminResponse::Status`].
    GetStatus,
    /// Answered by [`AdminResponse::Cluster`].
    GetCluster,
    /// Merges a `cluster.json`, which the node then passes on to its peers. Answered by
    /// [`AdminResponse::Cluster`].
    UpdateCluster(Box<ClusterDocument>),
    /// Reopens the audit log, and reads `cluster.json`, keys and certificates again. Answered by
    /// [`AdminResponse::Done`].
    Reload,
    /// Gives this operator's approval of a reset. The node must own the account. Answered by
    /// [`AdminResponse::Done`].
    ApproveReset {
        /// The account.
        account: AccountId,
        /// The temporary recovery key.
        reset_key: PublicSigningKey,
        /// How long the approval is valid.
        lifetime_s: u64,
    },
    /// Copies the data directory while the node serves. Answered by [`AdminResponse::Done`], or by
    /// [`AdminResponse::ShareCounts`] whose `missing_count` accounts lack a copy of a peer's share.
    Backup {
        /// The absolute path of an empty or missing directory on the node's machine.
        destination: String,
    },
    /// Consents to a takeover that may lose writes. Answered by [`AdminResponse::Done`].
    AcceptDataLoss,
    /// Asks any node for its `cluster.json` through this one, because other operators' peer ports
    /// are closed to an administrator. Answered by [`AdminResponse::Cluster`].
    GetPeerCluster(OperatorIndex, NodeId),
    /// The node must own the account. Answered by [`AdminResponse::Attempts`].
    GetAttempts(AccountId),
    /// Asks any node through this one. Answered by [`AdminResponse::ShareCounts`].
    CountShares(OperatorIndex, NodeId),
    /// Always refused. It keeps the numbers of the later variants.
    AllowRecovery(OperatorIndex),
    /// Answered by [`AdminResponse::Description`].
    Describe,
    /// Imports what the operator's other nodes, except these, hold of the partitions that the node
    /// lacks. It must precede [`Self::AcceptDataLoss`]. Answered by [`AdminResponse::Done`].
    MergeOwnCopies(Vec<NodeId>),
    /// Fetches every acknowledged record that the node lacks. Answered by [`AdminResponse::Done`].
    CatchUp,
    /// Asks any node, through this one, to exclude the replacement of other operators. Answered by
    /// [`AdminResponse::Reservation`].
    ReserveReplacement {
        /// The node to ask.
        target: (OperatorIndex, NodeId),
        /// The operator to be replaced.
        replaced: OperatorIndex,
        /// The revision of the command's `cluster.json`.
        revision: u64,
    },
    /// Stores at each peer a copy of every share whose key is retired. Answered by [`AdminResponse::Done`].
    ReplicateShares,
    /// Answered by [`AdminResponse::Report`].
    GetReport,
    /// Asks whether the node could take these partitions over from that one. Answered by
    /// [`AdminResponse::Survey`].
    SurveyMove(NodeId, Vec<Partition>),
    /// Answered by [`AdminResponse::OutdatedAccounts`].
    ListOutdatedAccounts {
        /// The lowest key epoch that is not outdated.
        key_epoch: u32,
        /// [`OutdatedAccounts::next`] of the previous page.
        after: Option<AccountId>,
    },
    /// Copies another node's partitions, which that keeps serving. Answered at once by
    /// [`AdminResponse::Done`].
    StagePartitions {
        /// The partitions.
        partitions: Vec<Partition>,
        /// The most records per second from each other operator.
        max_rate: u32,
    },
}

/// The response to an [`AdminRequest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum AdminResponse {
    /// The request has taken effect.
    Done,
    /// See [`AdminRequest::GetStatus`].
    Status(NodeStatus),
    /// The newest `cluster.json` that the node has accepted.
    Cluster(Box<ClusterDocument>),
    /// See [`AdminRequest::GetAttempts`].
    Attempts(AttemptReport),
    /// See [`AdminRequest::CountShares`].
    ShareCounts(ShareCounts),
    /// See [`AdminRequest::Describe`].
    Description {
        /// The node's number. Its certificate names only its operator.
        node: NodeId,
        /// Records in all partitions, served or not, tombstones included.
        stored_record_count: u64,
    },
    /// See [`AdminRequest::ReserveReplacement`].
    Reservation {
        /// False while another operator is being replaced.
        is_granted: bool,
    },
    /// See [`AdminRequest::GetReport`].
    Report(NodeReport),
    /// See [`AdminRequest::SurveyMove`].
    Survey(MoveSurvey),
    /// See [`AdminRequest::ListOutdatedAccounts`].
    OutdatedAccounts(OutdatedAccounts),
}

/// A node's readiness, and the progress of takeovers and key rotation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct NodeStatus {
    /// Whether the node answers for all partitions that the shard map assigns to it.
    pub is_ready: bool,
    /// The revision of the node's `cluster.json`.
    pub cluster_revision: u64,
    /// The hash of the node's `cluster.json`.
    pub cluster_digest: Digest,
    /// The highest key epoch whose private keys the node has loaded.
    pub newest_key_epoch: u32,
    /// Partitions that the shard map assigns to the node.
    pub assigned_partition_count: u64,
    /// Assigned partitions that the node serves. The rest await a takeover.
    pub served_partition_count: u64,
    /// Partitions that are assigned to another node and not yet deleted here.
    pub outgoing_partition_count: u64,
    /// Records in served partitions, tombstones included.
    pub record_count: u64,
    /// Registered accounts by the key epoch to which this operator's share is sealed.
    pub account_counts_by_key_epoch: BTreeMap<u32, u64>,
}

/// Why an [`AdminRequest`] failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdminError {
    /// No response arrived. The request may still have taken effect.
    #[error("the node is unreachable")]
    Unreachable(#[from] NetworkError),
    /// The node did not carry out the request.
    #[error("the node refused: {0}")]
    Refused(String),
    /// The node cannot decode the request.
    #[error("the node runs an earlier release that lacks this request; upgrade it first")]
    Unsupported,
    /// The response does not decode.
    #[error("the node's response is invalid: {0}")]
    Invalid(#[from] DecodeError),
}

impl AdminError {
    /// Converts the `reason` in a node's response. Every release sends only that text.
    pub(crate) fn from_refusal(reason: String) -> Self {
        let prefix = DecodeError::Malformed("Unexpected variant tag".to_owned()).to_string();
        if reason.starts_with(&prefix) { Self::Unsupported } else { Self::Refused(reason) }
    }
}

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
                    None => server.node.count_shares(),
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

impl AdminRequest {
    /// Returns the request's name in the audit log, or `None` if it changes and reveals nothing.
    fn get_audited_action(&self) -> Option<&'static str> {
        match self {
            Self::GetStatus
            | Self::GetReport
            | Self::SurveyMove(..)
            | Self::StagePartitions { .. }
            | Self::Describe
            | Self::CatchUp
            | Self::ReplicateShares
            | Self::GetCluster
            | Self::GetPeerCluster(..)
            | Self::CountShares(..) => None,
            Self::UpdateCluster(_) => Some("update_cluster"),
            Self::GetAttempts(_) => Some("get_attempts"),
            Self::ListOutdatedAccounts { .. } => Some("list_outdated_accounts"),
            Self::Reload => Some("reload"),
            Self::ApproveReset { .. } => Some("approve_reset"),
            Self::Backup { .. } => Some("backup"),
            Self::MergeOwnCopies(_) => Some("merge_own_copies"),
            Self::ReserveReplacement { .. } => Some("reserve_replacement"),
            Self::AcceptDataLoss => Some("accept_data_loss"),
            Self::AllowRecovery(_) => Some("allow_recovery"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_of_an_unknown_request_names_the_upgrade() {
        let error = splitpass_protocol::encoding::decode::<AdminRequest>(&encode(&u8::MAX));
        // The second is the response to `CatchUp` of the release before it.
        let released_reason = "malformed encoding: Unexpected variant tag: 13".to_owned();
        for reason in [error.unwrap_err().to_string(), released_reason] {
            assert_eq!(AdminError::from_refusal(reason), AdminError::Unsupported);
        }
        let reason = "the disk is full".to_owned();
        assert_eq!(AdminError::from_refusal(reason.clone()), AdminError::Refused(reason));
    }

    #[test]
    fn message_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<AdminRequest>("version-2/admin-request");
        splitpass_fixtures::check_encoding::<AdminResponse>("version-2/admin-response");
        splitpass_fixtures::check_encoding::<AdminRequest>("version-3/admin-request");
        splitpass_fixtures::check_encoding::<AdminResponse>("version-3/admin-response");
        splitpass_fixtures::check_encoding::<AdminRequest>("version-4/admin-request");
        splitpass_fixtures::check_encoding::<AdminResponse>("version-4/admin-response");
        splitpass_fixtures::check_encoding::<AdminRequest>("version-6/admin-request");
        splitpass_fixtures::check_encoding::<AdminRequest>("version-8/admin-request");
        splitpass_fixtures::check_encoding::<AdminResponse>("version-8/admin-response");
    }
}
