//! Accepting, storing and spreading updates of `cluster.json`.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use splitpass_crypto::Digest;
use splitpass_protocol::cluster::{
    Cluster, ClusterDocument, ClusterError, NodeAddress, OperatorUpdate, Reports, SignedUpdate,
};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{Store, StoreError, Table, WriteBatch};
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};

use super::introduction::EXCHANGE_TIMEOUT;
use super::{PeerRequest, PeerResponse, call, introduction};
use crate::peer::build_variant_error;
use crate::upcalls::{AuditEvent, StagedEvent};
use crate::{Node, PeerError};

const CLUSTER_KEY: &[u8] = b"recovery/cluster";
/// No size limit ends another operator's placements, and each costs an exchange with every peer.
const MIN_PLACEMENT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Membership {
    update_lock: Mutex<()>,
    /// When a new placement of each operator was last accepted, on the monotonic clock.
    placement_times: Mutex<[Option<Duration>; OPERATOR_COUNT]>,
    /// Is held during [`follow_majority`], which all heartbeats of a round may call for.
    poll_lock: futures::lock::Mutex<()>,
    pub(super) introduction: introduction::Introduction,
}

impl Node {
    /// Accepts the updates in an administrator's `document` that chain from the current
    /// `cluster.json`, and persists them.
    ///
    /// It refuses a fork of this operator's chain, so that the second of two copies of an operator
    /// directory publishes no proof of one.
    pub fn update_cluster(&self, document: &ClusterDocument) -> Result<(), Refusal> {
        self.advance_cluster(|cluster| {
            cluster.check_same_branch(self.operator, document)?;
            cluster.merge(&self.defer_updates(cluster, document.clone()))
        })
    }

    /// As [`Self::update_cluster`], for the configured file, whose updates may be superseded.
    pub fn reload_cluster(&self, document: &ClusterDocument) -> Result<(), Refusal> {
        self.advance_cluster(|cluster| {
            cluster.check_same_branch(self.operator, document)?;
            ignore_refused_updates(cluster.merge(&self.defer_updates(cluster, document.clone())))
        })
    }

    /// Merges a peer's `document`, and keeps the proof of any fork between it and this node's.
    pub fn merge_peer_document(&self, mut document: ClusterDocument) -> Result<(), Refusal> {
        self.advance_cluster(|cluster| {
            cluster.attach_fork_proofs(&mut document);
            ignore_refused_updates(cluster.merge(&self.defer_updates(cluster, document)))
        })
    }

    /// Merges the `document` in a peer's request, unless it needs the poll in [`exchange_cluster`].
    /// This node's own heartbeats then fetch it.
    pub(super) fn merge_pushed_document(&self, document: ClusterDocument) -> Result<(), Refusal> {
        if self.has_undeferrable_profile(&self.get_cluster(), &document) {
            return Ok(());
        }
        self.merge_peer_document(document)
    }

    /// Takes those of a peer's `placements` that are valid and newer.
    pub(super) fn merge_placements(
        &self,
        mut placements: Vec<SignedUpdate<OperatorUpdate>>,
    ) -> Result<(), Refusal> {
        self.advance_cluster(|cluster| {
            self.defer_placements(&mut placements);
            Ok(cluster.merge_placements(&placements))
        })
    }

    /// Merges the `document` of a new node of `sender`, unless it forks that operator's chain.
    pub(super) fn merge_offered_document(
        &self,
        sender: OperatorIndex,
        document: ClusterDocument,
    ) -> Result<(), Refusal> {
        self.advance_cluster(|cluster| match cluster.check_same_branch(sender, &document) {
            Ok(()) => ignore_refused_updates(cluster.merge(&self.defer_updates(cluster, document))),
            Err(_) => Ok(None),
        })
    }

    /// Returns whether the node answers for all its partitions, under keys that clients accept.
    pub fn can_join_quorum(&self) -> bool {
        crate::upcalls::is_ready(self) && self.check_signing_keys().is_ok()
    }

    /// Fails if no client would count this node's signature in a quorum.
    pub fn check_signing_keys(&self) -> Result<(), ClusterError> {
        let cluster = self.get_cluster();
        if cluster.get_operator(self.operator).is_forked() {
            return Err(ClusterError::ForkedOperator(self.operator));
        }
        introduction::check_not_rejected(self, &cluster)?;
        self.get_keys().validate(&cluster)
    }

    /// Calls [`Self::defer_placements`], and leaves a new Argon2 profile in `document` to
    /// [`follow_majority`], unless this node has a vote.
    ///
    /// A client writes under a profile that any three operators' nodes list. Only among the owners of
    /// partition 0 does that prove that no competing update will take the profile's index.
    fn defer_updates(&self, cluster: &Cluster, mut document: ClusterDocument) -> ClusterDocument {
        if cluster.get_voter(self.operator).id != self.id
            && !self.has_undeferrable_profile(cluster, &document)
        {
            document.remove_latest_profile();
        }
        self.defer_placements(&mut document.placements);
        document
    }

    /// Leaves a placement within [`MIN_PLACEMENT_INTERVAL`] of its operator's last to a later exchange.
    fn defer_placements(&self, placements: &mut Vec<SignedUpdate<OperatorUpdate>>) {
        let times = *self.ownership.membership.placement_times.lock();
        let now = self.environment.get_monotonic_time();
        placements.retain(|signed| {
            let time = times[signed.update.operator.to_offset()];
            time.is_none_or(|time| time + MIN_PLACEMENT_INTERVAL <= now)
        });
    }

    /// Returns whether this node has no vote, and `document` adds both an Argon2 profile and the
    /// retirement of a key that signed it.
    ///
    /// Deferring the profile would spread the retirement alone, after which the voters refuse the profile.
    fn has_undeferrable_profile(&self, cluster: &Cluster, document: &ClusterDocument) -> bool {
        let has_retired_signer = |cluster: &Cluster, signed: &SignedUpdate<_>| {
            signed.signatures.iter().any(|signature| cluster.has_retired_key(signature))
        };
        let mut document = document.clone();
        cluster.get_voter(self.operator).id != self.id
            && document.remove_latest_profile().is_some_and(|signed| {
                !cluster.get_document().settings_updates.contains(&signed)
                    && !has_retired_signer(cluster, &signed)
                    && cluster
                        .verify_report(document)
                        .is_ok_and(|it| has_retired_signer(&it, &signed))
            })
    }

    fn advance_cluster(
        &self,
        advance: impl FnOnce(&Cluster) -> Result<Option<Cluster>, ClusterError>,
    ) -> Result<(), Refusal> {
        let _update_guard = self.ownership.membership.update_lock.lock();
        let merged = advance(&self.get_cluster()).map_err(|error| {
            Refusal::InvalidRequest(format!("cluster.json is not accepted: {error}"))
        })?;
        if let Some(merged) = merged {
            let (cluster, now) = (self.get_cluster(), self.environment.get_monotonic_time());
            // After a restart, the first heartbeats bring the other operators' placements.
            let [old, new] =
                [&*cluster, &merged].map(|it| it.get_operator(self.operator).get_version());
            if old != new || !Cluster::have_same_chains(cluster.get_digest(), merged.get_digest()) {
                store_update(self, &merged)?;
            }
            for operator in self.operator.iter_peers() {
                let [old, new] = [&*cluster, &merged].map(|it| it.get_operator(operator));
                if old.get_revision() == new.get_revision()
                    && old.get_version() != new.get_version()
                {
                    self.ownership.membership.placement_times.lock()[operator.to_offset()] =
                        Some(now);
                }
            }
            *self.cluster.write() = Arc::new(merged);
        }
        Ok(())
    }
}

/// Writes the current `cluster.json` again.
pub(crate) fn rewrite_cluster(node: &Node) -> Result<(), StoreError> {
    let _update_guard = node.ownership.membership.update_lock.lock();
    let mut batch = WriteBatch::default();
    batch.put(Table::Metadata, CLUSTER_KEY, node.get_cluster().get_document());
    node.store.write(batch).map(drop)
}

/// Stores and logs the updates that the node has only from the configured file.
pub(crate) fn record_configured_updates(node: &Node) -> Result<(), StoreError> {
    let _update_guard = node.ownership.membership.update_lock.lock();
    let cluster = node.get_cluster();
    let is_stored = match node.store.read::<ClusterDocument>(Table::Metadata, CLUSTER_KEY)? {
        Some(stored) => stored == *cluster.get_document(),
        None => cluster.get_revision() == 0,
    };
    if !is_stored {
        store_update(node, &cluster)?;
    }
    Ok(())
}

/// Stores and logs `cluster`. The caller holds the lock of updates.
fn store_update(node: &Node, cluster: &Cluster) -> Result<(), StoreError> {
    let mut batch = WriteBatch::default();
    batch.put(Table::Metadata, CLUSTER_KEY, cluster.get_document());
    let event = AuditEvent::ClusterUpdate { revision: cluster.get_revision() };
    let event = StagedEvent::new(node, event, &mut batch);
    node.store.write(batch)?;
    event.emit_when_durable(node);
    Ok(())
}

/// Returns the `configured` `cluster.json` of a node of `operator`, with the updates that `store` holds.
pub(crate) fn load_cluster(
    store: &dyn Store,
    configured: &Arc<Cluster>,
    operator: OperatorIndex,
) -> Result<Arc<Cluster>, StoreError> {
    let Some(document) = store.read(Table::Metadata, CLUSTER_KEY)? else {
        return Ok(Arc::clone(configured));
    };
    // The stored document is the pinned one: it was verified when it was accepted, possibly under
    // keys that are retired by now, and the configured file must not replace it with a fork.
    let cluster = Cluster::verify(document).and_then(|stored| {
        let configured = configured.get_document();
        if stored.check_same_branch(operator, configured).is_err() {
            return Ok(stored);
        }
        Ok(ignore_refused_updates(stored.merge(configured))?.unwrap_or(stored))
    });
    cluster.map(Arc::new).map_err(|error| {
        StoreError::Unavailable(format!(
            "the stored cluster.json does not merge with the configured one: {error}"
        ))
    })
}

/// Exchanges what differs from the `cluster.json` that the node at `address` names by `digest`.
pub(super) async fn exchange_updates(
    node: &Node,
    operator: OperatorIndex,
    address: &NodeAddress,
    digest: Digest,
) -> Result<(), PeerError> {
    let cluster = node.get_cluster();
    if digest == *cluster.get_digest() {
        return Ok(());
    } else if !Cluster::have_same_chains(&digest, cluster.get_digest()) {
        return exchange_cluster(node, operator, address).await;
    }
    let request = PeerRequest::ExchangePlacements(cluster.get_document().placements.clone());
    match call(node, operator, address, request, EXCHANGE_TIMEOUT).await? {
        PeerResponse::Placements(placements) => Ok(node.merge_placements(placements)?),
        _ => Err(build_variant_error()),
    }
}

/// Sends this node's `cluster.json` to `address` and merges the one that comes back.
async fn exchange_cluster(
    node: &Node,
    operator: OperatorIndex,
    address: &NodeAddress,
) -> Result<(), PeerError> {
    if !introduction::publish_own_updates(node, operator, address).await? {
        return Ok(());
    }
    let request = PeerRequest::ExchangeCluster(Box::new(node.get_cluster().get_document().clone()));
    let PeerResponse::Cluster(document) =
        call(node, operator, address, request, EXCHANGE_TIMEOUT).await?
    else {
        return Err(build_variant_error());
    };
    let (cluster, mut accepted) = (node.get_cluster(), (*document).clone());
    // A contested profile may lose its index, and with it each password that is set under it.
    if node.has_undeferrable_profile(&cluster, &document) {
        let reports = fetch_reports(node, &cluster).await;
        if reports.iter().flatten().any(|report| report.has_competing_update(&document)) {
            accepted.remove_latest_profile();
        }
    }
    node.merge_peer_document(accepted)?;
    let cluster = node.get_cluster();
    if cluster.lacks_quorum_updates(&document) || cluster.has_competing_update(&document) {
        follow_majority(node).await?;
    }
    Ok(())
}

/// Turns the error of a merge for an update that is superseded, or needs three holders, into no change.
fn ignore_refused_updates(
    result: Result<Option<Cluster>, ClusterError>,
) -> Result<Option<Cluster>, ClusterError> {
    match result {
        Err(ClusterError::Fork(_) | ClusterError::Signature(_)) => Ok(None),
        result => result,
    }
}

/// Takes the settings updates and replacements that three operators hold, although this node has
/// seen a signer's retirement first or holds a competing one.
async fn follow_majority(node: &Node) -> Result<(), Refusal> {
    let Some(_poll_guard) = node.ownership.membership.poll_lock.try_lock() else { return Ok(()) };
    let reports = fetch_reports(node, &node.get_cluster()).await;
    let reports = Reports(reports.each_ref().map(Option::as_ref));
    node.advance_cluster(|cluster| {
        let has_vote = cluster.get_voter(node.operator).id == node.id;
        let resolve_tie = || cluster.resolve_settings_tie(&reports).filter(|_| has_vote);
        Ok(cluster.merge_reports(&reports).or_else(resolve_tie))
    })
}

/// The owner of partition 0 answers for each operator, so that all nodes count the same five votes.
async fn fetch_reports(node: &Node, cluster: &Cluster) -> [Option<Cluster>; OPERATOR_COUNT] {
    let fetch_report = |operator| async move {
        let address = cluster.get_voter(operator);
        if (operator, address.id) == (node.operator, node.id) {
            return Some(cluster.clone());
        }
        let document = node.fetch_peer_document(operator, address, EXCHANGE_TIMEOUT).await.ok()?;
        cluster.verify_report(*document).ok()
    };
    let mut reports = join_all(OperatorIndex::ALL.map(fetch_report)).await;
    std::array::from_fn(|offset| reports[offset].take())
}
