//! An administrator's connection to the operator's own nodes.

use std::cell::Cell;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join, join_all, select_ok};
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryFutureExt};
use splitpass_protocol::cluster::{Cluster, NodeAddress, OperatorChange};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::{OperatorIndex, THRESHOLD};
use splitpass_server::{AdminRequest, AdminResponse, MIN_HOLDER_COUNT, NodeStatus, PeerClient};
use splitpass_setup::OperatorDirectory;

use crate::probe::{
    DocumentSource, SAMPLED_NODE_COUNT, Target, Unavailable, View, list_targets, merge_views,
    select_reports,
};

/// How long a command waits for all reachable nodes to learn of an update.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(60);
/// How long it waits for three operators to be reachable. An update that retires a TLS root closes
/// the connections under that root.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(200);
const COMPETING_UPDATE_MESSAGE: &str = "another proposal was applied first, which voids this one";

/// An operator's directory and a client that holds its administrator's certificate.
pub(super) struct AdminSession {
    pub(super) directory: OperatorDirectory,
    /// What the nodes held when the session began.
    pub(super) views: Vec<View>,
    client: PeerClient,
    /// What [`Self::change_entry`] found, so that the publication does not wait for a silent node again.
    running_node: Cell<Option<NodeAddress>>,
}

/// The documents of some nodes of each operator.
pub(super) struct Survey {
    pub(super) views: Vec<View>,
    /// The later views are from client ports, because a running node reached too few peers.
    direct_view_count: usize,
    /// The operators whose answers include every update that they have taken.
    ///
    /// This operator is one of those only if a node that serves partitions has answered. A node with an
    /// empty disk knows no more than the directory from which it was installed.
    informed_operators: OperatorSet,
}

impl AdminSession {
    /// Calls [`open_directory`], and loads the administrator's certificate.
    pub(super) async fn open(path: &Path) -> Result<Self> {
        let (directory, views) = update_directory(path).await?;
        let client = create_client(&directory, directory.get_cluster())?;
        Ok(Self { client, directory, views, running_node: Cell::new(None) })
    }

    /// Trusts only the TLS roots in `cluster` from now on.
    pub(super) fn reconnect(&mut self, cluster: &Cluster) -> Result<()> {
        self.client = create_client(&self.directory, cluster)?;
        Ok(())
    }

    /// Returns the operator's nodes.
    pub(super) fn list_nodes(&self) -> Vec<NodeAddress> {
        self.directory.get_entry().iter_nodes().cloned().collect()
    }

    /// Sends `request` to `node`. The error names the node.
    pub(super) async fn send_request(
        &self,
        node: &NodeAddress,
        request: &AdminRequest,
    ) -> Result<AdminResponse> {
        let response = self.client.administer(node, request).await;
        response.with_context(|| format!("node {} ({})", node.id.0, node.peer_address))
    }

    /// Sends `request` to all `nodes` at once.
    pub(super) async fn broadcast_request(
        &self,
        nodes: &[NodeAddress],
        request: &AdminRequest,
    ) -> Vec<Result<AdminResponse>> {
        join_all(nodes.iter().map(|node| self.send_request(node, request))).await
    }

    /// Returns the status of each of `nodes`. It is an error if another node answers at its address.
    pub(super) async fn fetch_statuses(&self, nodes: &[NodeAddress]) -> Vec<Result<NodeStatus>> {
        let fetch_status = async |node| {
            let (response, count_result) = join(
                self.send_request(node, &AdminRequest::GetStatus),
                self.count_stored_records(node),
            )
            .await;
            let AdminResponse::Status(status) = response? else {
                bail!("the response is not a status");
            };
            count_result.map(|_| status)
        };
        join_all(nodes.iter().map(fetch_status)).await
    }

    /// Returns the number of records in the store of `node`. Fails if another node answers at its address.
    pub(super) async fn count_stored_records(&self, node: &NodeAddress) -> Result<u64> {
        let AdminResponse::Description { node: id, stored_record_count } =
            self.send_request(node, &AdminRequest::Describe).await?
        else {
            bail!("the response is not a description");
        };
        ensure!(
            id == node.id,
            "the peer address {} of node {} reaches node {}",
            node.peer_address,
            node.id.0,
            id.0
        );
        Ok(stored_record_count)
    }

    /// Returns the request that gives a node the operator's `cluster.json`.
    pub(super) fn build_update_request(&self) -> AdminRequest {
        build_update_request(self.directory.get_cluster())
    }

    /// Fails unless three operators confirm that the directory has every update to its own entry.
    ///
    /// A directory from a backup would otherwise sign a fork of the operator's chain.
    pub(super) async fn confirm_cluster(&self) -> Result<()> {
        let (cluster, operator) = (self.directory.get_cluster(), self.directory.get_operator());
        let Survey { views, informed_operators, .. } = survey_operators(&self.directory).await;
        for (_, view) in &views {
            let entry = view.get_operator(operator);
            if entry.get_revision() >= self.directory.get_entry().get_revision() {
                view.check_same_branch(operator, cluster.get_document())?;
                let message = "the operator's entry has changed meanwhile; repeat the command";
                ensure!(cluster.has_link(operator, entry.get_head()), Unavailable(message.into()));
            }
        }
        let count = informed_operators.count();
        ensure!(
            count >= THRESHOLD,
            Unavailable(format!(
                "only {count} operators confirm that this cluster.json is the latest; repeat the \
                 command when {THRESHOLD} are reachable"
            ))
        );
        Ok(())
    }

    /// Signs and stores `change` to the operator's own entry, if a node can publish it.
    pub(super) async fn change_entry(&mut self, change: OperatorChange) -> Result<()> {
        let (running_node, confirmation) =
            join(self.find_running_node(), self.confirm_cluster()).await;
        self.running_node.set(Some(running_node?));
        confirmation?;
        self.directory.change_entry(change)
    }

    /// Returns the lowest-numbered of the operator's nodes that answers.
    pub(super) async fn find_running_node(&self) -> Result<NodeAddress> {
        let mut probes: FuturesOrdered<_> = (self.directory.get_entry().iter_nodes())
            .map(|node| {
                self.client.administer(node, &AdminRequest::GetStatus).map_ok(move |_| node)
            })
            .collect();
        while let Some(result) = probes.next().await {
            if let Ok(node) = result {
                return Ok(node.clone());
            }
        }
        bail!(Unavailable(
            "no node of this operator answers; repeat the command when one is running".into()
        ))
    }

    /// Gives `cluster.json` to the operator's nodes, which pass it on. One must accept it.
    pub(super) async fn publish_cluster(&self) -> Result<()> {
        self.publish_update(self.directory.get_cluster()).await
    }

    /// One node gets `cluster` first, and so decides between two copies of the operator directory.
    async fn publish_update(&self, cluster: &Cluster) -> Result<()> {
        let first_node = match self.running_node.take() {
            Some(node) => node,
            None => self.find_running_node().await?,
        };
        let request = build_update_request(cluster);
        let response = self.send_request(&first_node, &request).await;
        if response.is_err()
            && let Ok(AdminResponse::Cluster(document)) =
                self.send_request(&first_node, &AdminRequest::GetCluster).await
        {
            cluster.check_same_branch(self.directory.get_operator(), &document)?;
            ensure!(!cluster.has_competing_update(&document), COMPETING_UPDATE_MESSAGE);
        }
        let mut nodes = self.list_nodes();
        nodes.retain(|node| node.id != first_node.id);
        let mut responses = self.broadcast_request(&nodes, &request).await;
        responses.insert(0, response);
        let message =
            "no node accepted the operator's cluster.json; repeat the command when one is running";
        ensure!(report_failures(responses) > 0, Unavailable(message.to_owned()));
        Ok(())
    }

    /// Calls [`Self::propagate_update`] with the operator's `cluster.json`.
    pub(super) async fn propagate_cluster(&self) -> Result<()> {
        self.propagate_update(self.directory.get_cluster(), |_| true).await
    }

    /// Calls [`Self::propagate_update`] with a `cluster` that adds a proposal.
    ///
    /// Only the owners of partition 0 count, because a competing proposal wins if three of those hold it.
    pub(super) async fn propagate_proposal(&self, cluster: &Cluster) -> Result<()> {
        let has_vote = |(operator, node): Target<'_>| node.id == cluster.get_voter(operator).id;
        self.propagate_update(cluster, has_vote).await
    }

    /// Publishes `cluster`, and waits until every reachable node of every operator has it.
    ///
    /// After [`PROPAGATION_TIMEOUT`] three operators suffice, so that two cannot block the rest.
    /// Each of the three needs an answer from a node for which `is_counted` holds.
    async fn propagate_update(
        &self,
        cluster: &Cluster,
        is_counted: impl Fn(Target<'_>) -> bool,
    ) -> Result<()> {
        self.publish_update(cluster).await?;
        let start = Instant::now();
        let mut targets = list_targets(cluster, usize::MAX);
        let (mut updated_operators, mut failed_targets) = (Vec::new(), Vec::new());
        let source = select_source(&self.directory).await;
        loop {
            let (mut lagging_targets, mut competing_nodes) = (Vec::new(), Vec::new());
            for (&target, document) in
                targets.iter().zip(source.fetch_documents(cluster, &targets).await)
            {
                match document {
                    Ok(document) if cluster.is_contained_in(&document) => {
                        updated_operators.extend(is_counted(target).then_some(target.0))
                    }
                    Ok(document) => {
                        lagging_targets.push(target);
                        if cluster.has_competing_update(&document) {
                            competing_nodes.push((target.0, target.1.id));
                        }
                    }
                    Err(_) => failed_targets.push(target),
                }
            }
            // Nodes follow the update that three of these five hold.
            let competing_operators = OperatorSet::from_fn(|operator| {
                competing_nodes.contains(&(operator, cluster.get_voter(operator).id))
            });
            ensure!(competing_operators.count() < THRESHOLD, COMPETING_UPDATE_MESSAGE);
            targets = lagging_targets;
            let has_quorum =
                updated_operators.iter().copied().collect::<OperatorSet>().count() >= THRESHOLD;
            if targets.is_empty() && !has_quorum && start.elapsed() < RECONNECTION_TIMEOUT {
                targets.append(&mut failed_targets);
            }
            if targets.is_empty() || start.elapsed() > PROPAGATION_TIMEOUT {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let is_updated = |operator: &OperatorIndex| {
            updated_operators.contains(operator)
                && targets.iter().all(|target| target.0 != *operator)
        };
        let updated_count = OperatorIndex::ALL.into_iter().filter(is_updated).count();
        ensure!(
            updated_count >= THRESHOLD,
            Unavailable(format!(
                "only {updated_count} operators have the new cluster.json; repeat the command when \
                 {THRESHOLD} are running"
            ))
        );
        Ok(())
    }
}

/// Opens an operator's directory and merges the nodes' updates into it.
pub(super) async fn open_directory(path: &Path) -> Result<OperatorDirectory> {
    Ok(update_directory(path).await?.0)
}

/// As [`open_directory`], and also returns the nodes' documents.
async fn update_directory(path: &Path) -> Result<(OperatorDirectory, Vec<View>)> {
    let mut directory = OperatorDirectory::open(path)?;
    let Survey { views, direct_view_count, .. } = survey_operators(&directory).await;
    let mut cluster = directory.get_cluster().clone();
    // As for a node, a client port may be that of a breached operator whose peer traffic is blocked.
    if direct_view_count < views.len() {
        for document in select_reports(&views).iter_held_documents(MIN_HOLDER_COUNT) {
            cluster = cluster.merge(&document).ok().flatten().unwrap_or(cluster);
        }
    }
    if direct_view_count > 0 || views.is_empty() {
        cluster = merge_views(&cluster, &views[..direct_view_count])?;
    }
    directory.merge_reports(&select_reports(&views))?;
    directory.merge_document(cluster.get_document())?;
    Ok((directory, views))
}

pub(super) async fn survey_operators(directory: &OperatorDirectory) -> Survey {
    let (cluster, operator) = (directory.get_cluster(), directory.get_operator());
    let list_others = |views: &[View]| -> OperatorSet {
        views.iter().map(|view| view.0).filter(|other| *other != operator).collect()
    };
    let source = select_source(directory).await;
    let mut views = source.fetch_views(cluster, SAMPLED_NODE_COUNT).await;
    let (mut has_own_view, mut direct_view_count) = (false, views.len());
    if let DocumentSource::OwnNode(client, _) = &source
        && list_others(&views).count() < THRESHOLD
    {
        let own_view = fetch_serving_view(client, directory).await.ok();
        has_own_view = own_view.is_some();
        views.extend(own_view.map(|view| (operator, view)));
        direct_view_count = views.len();
        if list_others(&views).count() + usize::from(has_own_view) < THRESHOLD {
            views
                .extend(DocumentSource::ClientPorts.fetch_views(cluster, SAMPLED_NODE_COUNT).await);
        }
    }
    let informed_operators =
        list_others(&views).iter().chain(has_own_view.then_some(operator)).collect();
    Survey { views, direct_view_count, informed_operators }
}

/// Returns the `cluster.json` of the first of the operator's nodes to report that it serves partitions.
async fn fetch_serving_view(client: &PeerClient, directory: &OperatorDirectory) -> Result<Cluster> {
    let fetch_view = async |node| {
        let status = client.administer(node, &AdminRequest::GetStatus).await?;
        match (status, client.administer(node, &AdminRequest::GetCluster).await?) {
            (AdminResponse::Status(status), AdminResponse::Cluster(document))
                if status.served_partition_count > 0 =>
            {
                Ok(directory.get_cluster().verify_report(*document)?)
            }
            _ => bail!("the node serves no partition"),
        }
    };
    let probes = directory.get_entry().iter_nodes().map(|node| Box::pin(fetch_view(node)));
    Ok(select_ok(probes).await?.0)
}

fn build_update_request(cluster: &Cluster) -> AdminRequest {
    AdminRequest::UpdateCluster(Box::new(cluster.get_document().clone()))
}

/// Returns the first of the operator's nodes to answer. Without one, as after its certificates have
/// expired, only the client ports remain.
pub(super) async fn select_source(directory: &OperatorDirectory) -> DocumentSource {
    let Ok(client) = create_client(directory, directory.get_cluster()) else {
        return DocumentSource::ClientPorts;
    };
    let probes = directory.get_entry().iter_nodes().map(|node| {
        Box::pin(client.administer(node, &AdminRequest::GetStatus).map_ok(move |_| node))
    });
    let node = select_ok(probes).await.map(|(node, _)| node.clone());
    node.map_or(DocumentSource::ClientPorts, |node| DocumentSource::OwnNode(client, node))
}

/// Prints a warning for each error, and returns the number of successes.
pub(super) fn report_failures<T>(results: Vec<Result<T>>) -> usize {
    let report = |error: &anyhow::Error| eprintln!("warning: {error:#}");
    results.into_iter().filter_map(|result| result.inspect_err(report).ok()).count()
}

pub(super) fn create_client(
    directory: &OperatorDirectory,
    cluster: &Cluster,
) -> Result<PeerClient> {
    let path = directory.get_admin_identity_path();
    PeerClient::new(directory.get_operator(), &path, &path, cluster)
        .context("the administrator's certificate is unusable; run `operator renew-certificates`")
}
