//! Unauthenticated queries to the nodes' client ports.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use splitpass_client::{NativeOptions, NativePlatform, Platform};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::{Cluster, ClusterDocument, NodeAddress};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{Reply, Request, Response};

const TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_QUERIES: usize = 128;
/// Nodes pass updates on within seconds, so a few of each operator are enough to find them all.
const SAMPLED_NODE_COUNT: usize = 3;

/// A node of any operator.
pub type Target<'a> = (OperatorIndex, &'a NodeAddress);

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
    let (platform, cluster) =
        (NativePlatform::new(NativeOptions::default()), Arc::new(cluster.clone()));
    let query_node = async |&(operator, node): &Target<'_>| {
        let channel = platform.open_channel(&cluster, operator, node, rand::random());
        let body = tokio::time::timeout(TIMEOUT, channel.send(encode(request))).await;
        Ok(decode(&body.ok().with_context(|| format!("no reply within {TIMEOUT:?}"))??)?)
    };
    let mut replies: Vec<_> = futures::stream::iter(targets.iter().enumerate())
        .map(async |(index, target)| (index, query_node(target).await))
        .buffer_unordered(MAX_CONCURRENT_QUERIES)
        .collect()
        .await;
    replies.sort_by_key(|(index, _)| *index);
    replies.into_iter().map(|(_, reply)| reply).collect()
}

/// Returns the unverified `cluster.json` of each of `targets`.
pub async fn fetch_documents(
    cluster: &Cluster,
    targets: &[Target<'_>],
) -> Vec<Result<Box<ClusterDocument>>> {
    let get_document = |reply: Result<Reply>| match reply?.result? {
        Response::Cluster(document) => Ok(document),
        _ => bail!("the reply is not a cluster.json"),
    };
    query_nodes(cluster, targets, &Request::GetCluster)
        .await
        .into_iter()
        .map(get_document)
        .collect()
}

/// Returns the valid `cluster.json` of each node that replies, with the node's operator.
pub async fn fetch_views(cluster: &Cluster) -> Vec<(OperatorIndex, Cluster)> {
    let targets = list_targets(cluster, usize::MAX);
    let mut documents: Vec<_> = std::iter::zip(&targets, fetch_documents(cluster, &targets).await)
        .filter_map(|((operator, _), document)| Some((*operator, document.ok()?)))
        .collect();
    documents.dedup();
    let verify =
        |(operator, document): (_, Box<_>)| Some((operator, Cluster::verify(*document).ok()?));
    documents.into_iter().filter_map(verify).collect()
}

/// Returns `cluster` with the updates that chain from it. Fails if no node replies.
pub async fn fetch_updates(cluster: &Cluster) -> Result<Cluster> {
    let targets = list_targets(cluster, SAMPLED_NODE_COUNT);
    let (mut merged, mut reply_count) = (cluster.clone(), 0);
    for ((operator, node), document) in targets.iter().zip(fetch_documents(cluster, &targets).await)
    {
        let Ok(document) = document else { continue };
        reply_count += 1;
        match merged.merge(&document) {
            Ok(update) => merged = update.unwrap_or(merged),
            Err(error) => eprintln!("warning: node {} of operator {operator}: {error}", node.id.0),
        }
    }
    ensure!(reply_count > 0, "no node of any operator is reachable");
    Ok(merged)
}
