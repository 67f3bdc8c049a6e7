//! `splitpass status` and `splitpass update-cluster`.

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use splitpass_client::{ClientConfig, create_client};
use splitpass_crypto::Digest;
use splitpass_protocol::cluster::{Cluster, ClusterError, NodeAddress};
use splitpass_protocol::message::{Reply, Request, Response};
use splitpass_protocol::{ClusterId, NodeId, OperatorIndex, THRESHOLD};
use splitpass_setup::files::write_cluster;

use crate::arguments::ClusterFile;
use crate::probe::{DocumentSource, Target, list_targets, query_nodes};

/// The options of `splitpass status`.
#[derive(clap::Args)]
pub struct StatusArguments {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Fail unless three operators are ready and no node lacks more shares than it tolerates
    #[arg(long)]
    check: bool,
}

#[derive(Serialize)]
struct ClusterStatus {
    cluster_id: ClusterId,
    revision: u64,
    /// Whether three operators are ready.
    ready: bool,
    operators: Vec<OperatorStatus>,
}

#[derive(Serialize)]
struct OperatorStatus {
    index: OperatorIndex,
    /// Whether every node that owns a partition is ready and has all its shares.
    ready: bool,
    key_epoch: u32,
    nodes: Vec<NodeStatus>,
}

#[derive(Serialize)]
struct NodeStatus {
    id: NodeId,
    address: String,
    ready: bool,
    /// The part of its accounts whose share the node lacks, rounded up. Absent if the node did not
    /// reply.
    #[serde(skip_serializing_if = "Option::is_none")]
    missing_share_percent: Option<u8>,
    /// Absent if the node did not reply.
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

/// Asks every node whether it is ready.
pub async fn print_status(arguments: StatusArguments) -> Result<()> {
    let cluster = arguments.cluster.load()?;
    let (mut status, newest_revision) = query_status(&cluster).await;
    if newest_revision > cluster.get_revision()
        && let Ok((updated, _)) = DocumentSource::ClientPorts.fetch_updates(&cluster).await
    {
        status = query_status(&updated).await.0;
    }
    if arguments.json {
        println!("{}", serde_json::to_string(&status)?);
    } else {
        print_table(&status);
    }
    if arguments.check {
        for OperatorStatus { index, nodes, .. } in &status.operators {
            let has_shares = nodes.iter().all(|node| node.missing_share_percent <= Some(0));
            ensure!(has_shares, "operator {index} lacks shares");
        }
        ensure!(status.ready, "fewer than {THRESHOLD} operators are ready");
    }
    Ok(())
}

fn print_table(status: &ClusterStatus) {
    println!("Cluster {}, revision {}", status.cluster_id, status.revision);
    for operator in &status.operators {
        for node in &operator.nodes {
            let state = node.error.as_deref().unwrap_or("ready").escape_debug();
            let version = node.version.as_deref().unwrap_or("-").escape_debug().to_string();
            println!(
                "  operator {}  node {:<3} {:<24} {version:<8} {state}",
                operator.index, node.id.0, node.address
            );
        }
    }
    let ready_count = status.operators.iter().filter(|operator| operator.ready).count();
    println!("{ready_count} of 5 operators are ready; a login needs {THRESHOLD}.");
}

/// Rewrites `cluster.json` with the updates that three operators hold.
pub async fn update_cluster(file: ClusterFile) -> Result<()> {
    let pinned = file.load()?;
    let client = create_client(pinned.clone().into(), ClientConfig::default());
    let cluster = client.update_cluster().await.context(
        "fewer than three operators replied; if the nodes in cluster.json have been replaced, get a \
         newer copy from an operator and pass it as --cluster",
    )?;
    if cluster.get_digest() != pinned.get_digest() {
        write_cluster(&file.get_path(), &cluster)?;
    }
    println!("{} is at revision {}.", file.get_path().display(), cluster.get_revision());
    Ok(())
}

/// Also returns the highest revision of `cluster.json` that a node reported.
async fn query_status(cluster: &Cluster) -> (ClusterStatus, u64) {
    let targets = list_targets(cluster, usize::MAX);
    let (replies, share_replies) = futures::join!(
        query_nodes(cluster, &targets, &Request::GetStatus),
        query_nodes(cluster, &targets, &Request::GetShareStatus)
    );
    let newest_revision = replies.iter().flatten().map(|reply| reply.get_cluster_revision()).max();
    let outdated_digests = list_outdated_digests(cluster, &targets, &replies).await;
    let mut replies = std::iter::zip(replies, share_replies);
    let operators = Vec::from(OperatorIndex::ALL.map(|index| {
        let entry = cluster.get_operator(index);
        let describe = |(node, replies): (_, (Result<Reply>, _))| {
            let defect = replies.0.as_ref().ok().and_then(|reply| {
                let is_outdated = outdated_digests.contains(&reply.get_cluster_digest());
                (entry.is_forked().then(|| ClusterError::ForkedOperator(index).to_string()))
                    .or(is_outdated.then(|| "lacks the current settings or operators".to_owned()))
            });
            describe_node(node, replies, defect)
        };
        let nodes: Vec<_> = entry.iter_nodes().zip(&mut replies).map(describe).collect();
        let is_spare = |id| entry.get_shard_map().get_ranges().iter().all(|range| range.node != id);
        let ready = nodes.iter().all(|node| node.ready || is_spare(node.id));
        OperatorStatus { index, ready, key_epoch: entry.get_key_epoch(), nodes }
    }));
    let ready = operators.iter().filter(|operator| operator.ready).count() >= THRESHOLD;
    let (cluster_id, revision) = (*cluster.get_id(), cluster.get_revision());
    (ClusterStatus { cluster_id, revision, ready, operators }, newest_revision.unwrap_or(0))
}

/// Returns the digests in `replies` whose documents lack a settings update or a replacement of `cluster`.
async fn list_outdated_digests(
    cluster: &Cluster,
    targets: &[Target<'_>],
    replies: &[Result<Reply>],
) -> Vec<Digest> {
    let (mut digests, mut holders) = (vec![*cluster.get_digest()], Vec::new());
    for (target, reply) in targets.iter().zip(replies) {
        if let Some(reply) =
            reply.as_ref().ok().filter(|it| !digests.contains(&it.get_cluster_digest()))
        {
            digests.push(reply.get_cluster_digest());
            holders.push(*target);
        }
    }
    let documents = DocumentSource::ClientPorts.fetch_documents(cluster, &holders).await;
    let views = documents.into_iter().filter_map(|it| cluster.verify_report(*it.ok()?).ok());
    let document = cluster.get_document();
    views
        .filter(|view| view.lacks_quorum_updates(document) || view.has_competing_update(document))
        .map(|view| *view.get_digest())
        .collect()
}

/// `defect` says why a node that replied is in no quorum, whatever it reports.
fn describe_node(
    node: &NodeAddress,
    (reply, share_reply): (Result<Reply>, Result<Reply>),
    defect: Option<String>,
) -> NodeStatus {
    let read_status = || {
        let Response::Status { is_ready, version } = reply?.result? else {
            bail!("the reply is not a status");
        };
        match share_reply?.result {
            Ok(Response::ShareStatus { missing_percent }) => {
                Ok((is_ready, version, missing_percent))
            }
            Err(refusal) => Err(refusal.into()),
            Ok(_) => bail!("the reply is not a share status"),
        }
    };
    let (version, missing_share_percent, error) = match read_status() {
        Ok((is_ready, version, percent)) => {
            let error = match percent {
                _ if defect.is_some() => defect,
                _ if !is_ready => Some("running, but not ready".to_owned()),
                1.. => Some(format!("lacks its share of {percent}% of the accounts")),
                _ => None,
            };
            (Some(version), Some(percent), error)
        }
        Err(error) => (None, None, Some(format!("{error:#}"))),
    };
    let (id, address) = (node.id, node.client_address.clone());
    NodeStatus { id, address, ready: error.is_none(), missing_share_percent, version, error }
}
