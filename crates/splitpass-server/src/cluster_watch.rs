//! Keeps a node's `cluster.json` current without its peer connections, and reports what it then
//! proves about the node's own keys.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use splitpass_client::{ClientConfig, create_client};
use splitpass_node::Node;
use splitpass_protocol::cluster::{Cluster, Reports};
use splitpass_protocol::message::{Request, Response};
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::PeerClient;

const DISCOVERY_INTERVAL: Duration = Duration::from_secs(3);
/// How many operators' client ports must list an update. No firewall keeps a node from the client
/// port of a breached operator, so one is not enough.
pub const MIN_HOLDER_COUNT: usize = 2;
const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The `cluster.json` that each operator's client port has last served.
type PortReports = Mutex<[Option<Arc<Cluster>>; OPERATOR_COUNT]>;

/// Runs until it is dropped.
pub(crate) async fn watch_cluster(
    node: Arc<Node>,
    client: PeerClient,
    own_operator: OperatorIndex,
) {
    let reports = PortReports::default();
    let discoveries = (own_operator.iter_peers())
        .map(|operator| discover_updates(&node, &client, own_operator, operator, &reports));
    join(join_all(discoveries), report_unusable_keys(&node)).await;
}

/// Asks the client ports of `operator` for `cluster.json` while the node's heartbeats reach no quorum.
///
/// A peer's certificate chains back only a few rotations, and to no entry before a replacement.
/// Sealed requests work from any earlier `cluster.json`.
async fn discover_updates(
    node: &Node,
    client: &PeerClient,
    own_operator: OperatorIndex,
    operator: OperatorIndex,
    reports: &PortReports,
) {
    for round in 0.. {
        tokio::time::sleep(DISCOVERY_INTERVAL).await;
        let liveness = node.get_liveness();
        let peers = own_operator.iter_peers().map(|peer| liveness[peer.to_offset()]);
        // A node that has yet to send its first heartbeats lists no peer's nodes.
        let reachable_peers = peers.filter(|it| it.node_count == 0 || it.reachable_node_count > 0);
        let is_unblocked = client.has_certificate_failure(operator);
        if reachable_peers.count() + 1 >= THRESHOLD {
            reports.lock()[operator.to_offset()] = None;
        } else if let Err(error) = merge_report(node, operator, is_unblocked, round, reports).await
        {
            tracing::debug!(%operator, %error, "a client port gave no cluster.json");
        }
    }
}

/// Updates the report of `operator`, and merges the updates that [`MIN_HOLDER_COUNT`] reports hold.
///
/// If its peer port `is_unblocked`, the operator could deliver any update there, so its word suffices.
async fn merge_report(
    node: &Node,
    operator: OperatorIndex,
    is_unblocked: bool,
    round: usize,
    reports: &PortReports,
) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
    let (cluster, known_reports) = (node.get_cluster(), reports.lock().clone());
    // The operator may have moved. Only its own keys can sign the updates that say where.
    let merge = |report: &Arc<Cluster>| cluster.merge(report.get_document()).ok().flatten();
    let routes = known_reports.iter().flatten().filter_map(merge);
    let route = routes.max_by_key(|it| it.get_operator(operator).get_revision());
    let route = route.map_or(Arc::clone(&cluster), Arc::new);
    let mut nodes = route.get_operator(operator).iter_nodes();
    let target = nodes.nth(round % nodes.len()).map(|address| address.id);
    let client = create_client(Arc::clone(&route), ClientConfig::default());
    let digest =
        client.send_request(operator, target, &Request::GetStatus).await?.get_cluster_digest();
    let known_report = known_reports[operator.to_offset()].as_ref().filter(|_| !is_unblocked);
    if digest == *cluster.get_digest() || known_report.is_some_and(|it| digest == *it.get_digest())
    {
        return Ok(());
    }
    let Response::Cluster(document) =
        client.send_request(operator, target, &Request::GetCluster).await?.result?
    else {
        return Err("the reply is not a cluster.json".into());
    };
    let report = Arc::new(cluster.verify_report(*document)?);
    if is_unblocked {
        return Ok(node.merge_peer_document(report.get_document().clone())?);
    }
    let mut reports = reports.lock();
    reports[operator.to_offset()] = Some(report);
    let held = Reports(reports.each_ref().map(Option::as_deref));
    let results: Vec<_> =
        held.iter_held_documents(MIN_HOLDER_COUNT).map(|it| node.merge_peer_document(it)).collect();
    // The next round repeats a merge that the store has refused.
    let result = results.into_iter().collect::<Result<(), _>>();
    Ok(result.inspect_err(|_| reports[operator.to_offset()] = None)?)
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
