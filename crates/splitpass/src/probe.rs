//! Queries to the nodes of all operators.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::StreamExt;
use splitpass_client::{ClientConfig, create_client};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::{Cluster, ClusterDocument, NodeAddress, Reports};
use splitpass_protocol::message::{Reply, Request, Response};
use splitpass_server::{AdminRequest, AdminResponse, PeerClient};

const TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_QUERIES: usize = 128;
/// Nodes pass updates on within seconds, so a few of each operator are enough to find them all.
pub const SAMPLED_NODE_COUNT: usize = 3;

/// An error that may end by itself, because nodes did not answer.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

/// A node of any operator.
pub type Target<'a> = (OperatorIndex, &'a NodeAddress);

/// The verified `cluster.json` of one node of an operator.
pub type View = (OperatorIndex, Cluster);

/// How the nodes' copies of `cluster.json` are fetched.
pub enum DocumentSource {
    /// By sealed requests.
    ClientPorts,
    /// By an administrator, through one of its own nodes.
    OwnNode(PeerClient, NodeAddress),
}

/// Lists the first `limit` nodes of each operator.
pub fn list_targets(cluster: &Cluster, limit: usize) -> Vec<Target<'_>> {
    let list_nodes = |operator| {
        cluster.get_operator(operator).iter_nodes().take(limit).map(move |node| (operator, node))
    };
    OperatorIndex::ALL.into_iter().flat_map(list_nodes).collect()
}

/// Sends `request` to all `targets`, and returns their replies in the same order.
pub async fn query_nodes(
    cluster: &Cluster,
    targets: &[Target<'_>],
    request: &Request,
) -> Vec<Result<Reply>> {
    let config = ClientConfig { timeout: TIMEOUT, ..ClientConfig::default() };
    let client = create_client(Arc::new(cluster.clone()), config);
    query_targets(targets, async |&(operator, node)| {
        Ok(client.send_request(operator, Some(node.id), request).await?)
    })
    .await
}

/// Runs `query` for all `targets`, and returns its results in the same order.
pub async fn query_targets<T>(
    targets: &[Target<'_>],
    query: impl AsyncFn(&Target<'_>) -> T,
) -> Vec<T> {
    let mut results: Vec<_> = futures::stream::iter(targets.iter().enumerate())
        .map(async |(index, target)| (index, query(target).await))
        .buffer_unordered(MAX_CONCURRENT_QUERIES)
        .collect()
        .await;
    results.sort_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}

impl DocumentSource {
    /// Returns the unverified `cluster.json` of each of `targets`.
    pub async fn fetch_documents(
        &self,
        cluster: &Cluster,
        targets: &[Target<'_>],
    ) -> Vec<Result<Box<ClusterDocument>>> {
        let Self::OwnNode(client, own_node) = self else {
            let get_document = |reply: Result<Reply>| match reply?.result? {
                Response::Cluster(document) => Ok(document),
                _ => bail!("the reply is not a cluster.json"),
            };
            let replies = query_nodes(cluster, targets, &Request::GetCluster).await;
            return replies.into_iter().map(get_document).collect();
        };
        query_targets(targets, async |&(operator, node)| {
            match client
                .administer(own_node, &AdminRequest::GetPeerCluster(operator, node.id))
                .await?
            {
                AdminResponse::Cluster(document) => Ok(document),
                _ => bail!("the response is not a cluster.json"),
            }
        })
        .await
    }

    /// Returns the valid `cluster.json` of each of the first `limit` nodes of each operator that replies.
    pub async fn fetch_views(&self, cluster: &Cluster, limit: usize) -> Vec<View> {
        let targets = list_targets(cluster, limit);
        let mut documents: Vec<_> =
            std::iter::zip(&targets, self.fetch_documents(cluster, &targets).await)
                .filter_map(|((operator, _), document)| Some((*operator, document.ok()?)))
                .collect();
        documents.dedup();
        let verify = |(operator, document): (_, Box<_>)| {
            let result = cluster.verify_report(*document);
            let warn = |error: &_| eprintln!("warning: operator {operator}: {error}");
            Some((operator, result.inspect_err(warn).ok()?))
        };
        documents.into_iter().filter_map(verify).collect()
    }

    /// Returns `cluster` with every update that chains from it, even if only one node holds it.
    ///
    /// Also returns the nodes' documents. Fails if no node replies.
    pub async fn fetch_updates(&self, cluster: &Cluster) -> Result<(Cluster, Vec<View>)> {
        let views = self.fetch_views(cluster, SAMPLED_NODE_COUNT).await;
        Ok((merge_views(cluster, &views)?, views))
    }
}

/// Returns `cluster` with every update in `views` that chains from it. Fails if `views` is empty.
pub fn merge_views(cluster: &Cluster, views: &[View]) -> Result<Cluster> {
    let message = "no node of any operator is reachable; if the nodes in cluster.json have been \
                       replaced, get a newer copy from an operator and pass it as --cluster";
    ensure!(!views.is_empty(), Unavailable(message.to_owned()));
    let mut merged = cluster.merge_reports(&select_reports(views)).unwrap_or(cluster.clone());
    for (operator, view) in views {
        match merged.merge(view.get_document()) {
            Ok(update) => merged = update.unwrap_or(merged),
            Err(error) => eprintln!("warning: operator {operator}: {error}"),
        }
    }
    Ok(merged)
}

/// Returns the newest of each operator's `views`.
pub fn select_reports(views: &[View]) -> Reports<'_> {
    Reports(OperatorIndex::ALL.map(|operator| {
        let own_views = views.iter().filter(|view| view.0 == operator).map(|view| &view.1);
        own_views.max_by_key(|cluster| cluster.get_revision())
    }))
}
