//! An administrator's connection to the operator's own nodes.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::TryFutureExt;
use futures::future::{join, join_all, select_ok};
use splitpass_protocol::cluster::{Cluster, ClusterDocument, NodeAddress};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::{OperatorIndex, THRESHOLD};
use splitpass_server::{AdminError, AdminRequest, AdminResponse, NodeStatus, PeerClient};
use splitpass_setup::OperatorDirectory;

use crate::probe::{DocumentSource, Unavailable, list_targets, select_reports};

/// How long a command waits for all reachable nodes to learn of an update.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(60);
/// How long it waits for three operators to be reachable. An update that retires a TLS root closes
/// the connections under that root.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// An operator's directory and a client that holds its administrator's certificate.
pub(super) struct AdminSession {
    pub(super) directory: OperatorDirectory,
    client: PeerClient,
}

impl AdminSession {
    /// Calls [`open_directory`], and loads the administrator's certificate.
    pub(super) async fn open(path: &Path) -> Result<Self> {
        let directory = open_directory(path).await?;
        Ok(Self { client: create_client(&directory, directory.get_cluster())?, directory })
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
            match count_result {
                // The node runs an earlier release.
                Err(error) if matches!(error.downcast_ref(), Some(AdminError::Refused(_))) => {}
                Err(error) => return Err(error),
                Ok(_) => {}
            }
            Ok(status)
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
        AdminRequest::UpdateCluster(Box::new(self.directory.get_cluster().get_document().clone()))
    }

    /// Gives `cluster.json` to the operator's nodes, which pass it on. One must accept it.
    pub(super) async fn publish_cluster(&self) -> Result<()> {
        let responses =
            self.broadcast_request(&self.list_nodes(), &self.build_update_request()).await;
        let message =
            "no node accepted the operator's cluster.json; repeat the command when one is running";
        ensure!(report_failures(responses) > 0, Unavailable(message.to_owned()));
        Ok(())
    }

    /// Publishes `cluster.json`, and waits until every reachable node of every operator has it.
    ///
    /// After [`PROPAGATION_TIMEOUT`] three operators suffice, so that two cannot block the rest.
    pub(super) async fn propagate_cluster(&self) -> Result<()> {
        self.publish_cluster().await?;
        let (cluster, start) = (self.directory.get_cluster(), Instant::now());
        let mut targets = list_targets(cluster, usize::MAX);
        let (mut updated_operators, mut failed_targets) = (Vec::new(), Vec::new());
        let source = select_source(&self.directory).await;
        loop {
            let mut lagging_targets = Vec::new();
            for (&target, document) in
                targets.iter().zip(source.fetch_documents(cluster, &targets).await)
            {
                match document {
                    Ok(document) if self.has_own_updates(&document) => {
                        updated_operators.push(target.0)
                    }
                    Ok(_) => lagging_targets.push(target),
                    Err(_) => failed_targets.push(target),
                }
            }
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

    /// Returns whether `document` has every link of the operator's copy.
    fn has_own_updates(&self, document: &ClusterDocument) -> bool {
        let own = self.directory.get_cluster().get_document();
        document.settings_updates.len() >= own.settings_updates.len()
            && std::iter::zip(&document.operator_updates, &own.operator_updates).all(
                |(chain, own)| {
                    chain
                        .iter()
                        .map(|signed| &signed.update)
                        .take(own.len())
                        .eq(own.iter().map(|signed| &signed.update))
                },
            )
    }
}

/// Opens an operator's directory and merges the nodes' updates into it.
///
/// A directory from an old backup would otherwise sign a fork of the operator's chain.
pub(super) async fn open_directory(path: &Path) -> Result<OperatorDirectory> {
    let mut directory = OperatorDirectory::open(path)?;
    let (cluster, views) =
        select_source(&directory).await.fetch_updates(directory.get_cluster()).await?;
    directory.merge_reports(&select_reports(&views))?;
    directory.merge_document(cluster.get_document())?;
    Ok(directory)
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

fn create_client(directory: &OperatorDirectory, cluster: &Cluster) -> Result<PeerClient> {
    let path = directory.get_admin_identity_path();
    PeerClient::new(directory.get_operator(), &path, &path, cluster)
        .context("the administrator's certificate is unusable; run `operator renew-certificates`")
}
