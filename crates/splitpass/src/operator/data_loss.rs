//! An operator's consent to rebuilding partitions that fewer than three operators hold.

use anyhow::{Context, Result, ensure};
use splitpass_node::ownership::LOSS_CONSENT_LIFETIME;
use splitpass_protocol::NodeId;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_server::AdminRequest;

use super::session::AdminSession;

pub(super) async fn accept_data_loss(session: AdminSession, is_confirmed: bool) -> Result<()> {
    let (nodes, absent_ids) = find_running_nodes(&session).await?;
    // Restored nodes have the settings, registrars and shard maps of their backups.
    session.propagate_cluster().await?;
    let (revision, mut missing_count) = (session.directory.get_cluster().get_revision(), 0);
    for (node, status) in nodes.iter().zip(session.fetch_statuses(&nodes).await) {
        let status = status?;
        ensure!(
            status.cluster_revision >= revision,
            "node {} has cluster.json revision {}, not {revision}; its log says why",
            node.id.0,
            status.cluster_revision
        );
        missing_count +=
            status.assigned_partition_count.saturating_sub(status.served_partition_count);
    }
    if missing_count == 0 {
        println!("The operator serves all partitions. It needs to accept nothing.");
        return Ok(());
    }
    println!(
        "The operator lacks {missing_count} partitions. Where three operators lack one, writes and \
         guess counts that no running node holds will be lost: an old password may work again. So will the shares that these operators kept after \
         erasing a key, and with them those accounts' passwords."
    );
    println!("The records on the running nodes of all five operators remain. At this operator:");
    for node in &nodes {
        let record_count = session.count_stored_records(node).await?;
        println!("  node {} holds {record_count} records", node.id.0);
    }
    for id in &absent_ids {
        println!("  node {} does not answer, so its data is left out", id.0);
    }
    println!("First restore every backup, and make sure that no lost node can return.");
    ensure!(is_confirmed, "not accepted; to accept the loss, repeat the command with --yes");
    for request in [AdminRequest::MergeOwnCopies(absent_ids), AdminRequest::AcceptDataLoss] {
        for response in session.broadcast_request(&nodes, &request).await {
            response?;
        }
    }
    println!(
        "Accepted for {} minutes, or until a node restarts. The rebuild begins when all five \
         operators run and each that lacks a partition has accepted. Watch `operator status`.",
        LOSS_CONSENT_LIFETIME.as_secs() / 60
    );
    Ok(())
}

/// Returns the nodes that answer, and those that do not. Fails if one of the latter owns a partition.
async fn find_running_nodes(session: &AdminSession) -> Result<(Vec<NodeAddress>, Vec<NodeId>)> {
    let (cluster, operator) = (session.directory.get_cluster(), session.directory.get_operator());
    let (nodes, mut running_nodes, mut absent_ids) = (session.list_nodes(), Vec::new(), Vec::new());
    for (node, status) in nodes.iter().zip(session.fetch_statuses(&nodes).await) {
        match status {
            Ok(_) => running_nodes.push(node.clone()),
            Err(_) if cluster.list_partitions(operator, node.id).is_empty() => {
                absent_ids.push(node.id);
            }
            Err(error) => {
                return Err(error).context(
                    "every node that owns partitions must be running, also with an empty disk; if \
                     its address is lost, run `operator add-node` and `operator reshard --replace` first",
                );
            }
        }
    }
    Ok((running_nodes, absent_ids))
}
