//! Keeps a node's `cluster.json` current without its peer connections, and reports what it then
//! proves about the node's own keys.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use splitpass_client::{ClientConfig, create_client};
use splitpass_crypto::Digest;
use splitpass_node::Node;
use splitpass_protocol::message::{Request, Response};
use splitpass_protocol::{NodeId, OperatorIndex};

const DISCOVERY_INTERVAL: Duration = Duration::from_secs(3);
const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Runs until it is dropped.
pub(crate) async fn watch_cluster(node: Arc<Node>, own_operator: OperatorIndex) {
    let discoveries = own_operator.iter_peers().map(|operator| discover_updates(&node, operator));
    join(join_all(discoveries), report_unusable_keys(&node)).await;
}

/// Asks the client ports of `operator` for `cluster.json` while none of its nodes answers a heartbeat.
///
/// A peer's certificate chains back only a few rotations, and to no entry before a replacement.
/// Sealed requests work from any earlier `cluster.json`.
async fn discover_updates(node: &Node, operator: OperatorIndex) {
    let mut merged_digest = None;
    for round in 0.. {
        tokio::time::sleep(DISCOVERY_INTERVAL).await;
        let liveness = node.get_recovery_statistics().liveness[operator.to_offset()];
        if liveness.node_count == 0 || liveness.reachable_node_count > 0 {
            continue;
        }
        let cluster = node.get_cluster();
        let mut nodes = cluster.get_operator(operator).iter_nodes();
        let target = nodes.nth(round % nodes.len()).map(|address| address.id);
        match merge_document(node, (operator, target), merged_digest).await {
            Ok(digest) => merged_digest = Some(digest),
            Err(error) => tracing::debug!(%operator, %error, "a client port gave no cluster.json"),
        }
    }
}

/// Merges the `cluster.json` of `target` unless it has `merged_digest`, and returns its digest.
async fn merge_document(
    node: &Node,
    (operator, target): (OperatorIndex, Option<NodeId>),
    merged_digest: Option<Digest>,
) -> Result<Digest, Box<dyn std::error::Error + Send + Sync>> {
    let cluster = node.get_cluster();
    let client = create_client(Arc::clone(&cluster), ClientConfig::default());
    let digest = client.send_request(operator, target, &Request::GetStatus).await?.cluster_digest;
    if digest != *cluster.get_digest() && Some(digest) != merged_digest {
        match client.send_request(operator, target, &Request::GetCluster).await?.result? {
            Response::Cluster(document) => node.merge_peer_document(*document)?,
            _ => return Err("the reply is not a cluster.json".into()),
        }
    }
    Ok(digest)
}

async fn report_unusable_keys(node: &Node) {
    let mut last_result = Ok(());
    loop {
        let result = node.check_signing_keys();
        if let Err(error) = &result
            && result != last_result
        {
            tracing::error!(%error, "the node is not ready, because clients refuse its keys");
        }
        last_result = result;
        tokio::time::sleep(KEY_CHECK_INTERVAL).await;
    }
}
