//! Adding, removing and replacing an operator's nodes while it serves.
//!
//! The nodes move the partitions themselves once they have the new shard map. The commands keep no
//! other state, so repeating one after a crash resumes it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use splitpass_protocol::NodeId;
use splitpass_protocol::cluster::{NodeAddress, OperatorChange, ShardMap};
use splitpass_setup::{OperatorDirectory, parse_node_address};

use super::session::{AdminSession, POLL_INTERVAL};
use super::shares::{ShareLossOption, wait_for_recovery};
use crate::probe::Unavailable;

/// The interval of progress lines where standard error is not a terminal.
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// The options of `splitpass operator reshard`.
#[derive(clap::Args)]
pub struct ReshardArguments {
    /// Move this node's partitions to the others, then remove it. It may be down
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    remove: Vec<u16>,
    /// Move exactly the partitions of OLD to NEW, then remove OLD. It may be down
    #[arg(long, value_name = "OLD=NEW", value_delimiter = ',', value_parser = parse_replacement)]
    replace: Vec<(u16, u16)>,
    #[command(flatten)]
    share_loss: ShareLossOption,
}

pub(super) async fn add_nodes(mut session: AdminSession, addresses: &[String]) -> Result<()> {
    let mut known_nodes = session.list_nodes();
    let listed_count = known_nodes.len();
    let mut last_id = find_highest_node_id(&session.directory);
    let mut requested_nodes = Vec::new();
    for address in addresses {
        let id = NodeId(last_id.0.checked_add(1).context("all node numbers have been used")?);
        let node = parse_node_address(id, address)?;
        match known_nodes.iter().find(|known| known.client_address == node.client_address) {
            Some(known) => {
                ensure!(
                    known.peer_address == node.peer_address,
                    "node {} is listed with the peer address {}",
                    known.id.0,
                    known.peer_address
                );
                requested_nodes.push(known.clone());
            }
            None => {
                if let Some(known) =
                    known_nodes.iter().find(|it| it.peer_address == node.peer_address)
                {
                    bail!("node {} has the peer address {}", known.id.0, known.peer_address);
                }
                last_id = id;
                known_nodes.push(node.clone());
                requested_nodes.push(node);
            }
        }
    }
    let new_nodes = known_nodes.split_off(listed_count);
    if !new_nodes.is_empty() {
        session.confirm_cluster().await?;
        session.directory.change_entry(OperatorChange::PutNodes(new_nodes))?;
    }
    // The new nodes' own cluster.json has the update, so it spreads even if no other node runs.
    match session.publish_cluster().await {
        Err(error) if error.is::<Unavailable>() => eprintln!(
            "warning: no node has the update until a new one starts; use no other copy of the \
             operator directory before then"
        ),
        result => result?,
    }
    session.directory.write_node_directories(&requested_nodes)?;
    println!(
        "Copy each directory to its machine and run `splitpass serve` there, without `node init`:"
    );
    crate::setup::print_node_directories(&session.directory, &requested_nodes);
    println!("Then run `splitpass operator reshard`.");
    Ok(())
}

pub(super) async fn reshard(mut session: AdminSession, arguments: ReshardArguments) -> Result<()> {
    let old_ids = arguments.replace.iter().map(|&(old_id, _)| old_id);
    let leaving_ids: BTreeSet<_> =
        old_ids.chain(arguments.remove.iter().copied()).map(NodeId).collect();
    let shard_map = plan_shard_map(&session.directory, &arguments, &leaving_ids)?;
    let mut owners = session.list_nodes();
    owners.retain(|node| shard_map.get_ranges().iter().any(|range| range.node == node.id));

    let entry = session.directory.get_entry();
    let current_map = entry.get_shard_map();
    let moved_count = std::iter::zip(current_map.iter_owners(), shard_map.iter_owners())
        .filter(|(old_owner, new_owner)| old_owner != new_owner)
        .count();
    if moved_count > 0 || *entry.get_base_shard_map() != shard_map {
        for status in session.fetch_statuses(&owners).await {
            status.context("every node of the new shard map must be running")?;
        }
        session.change_entry(OperatorChange::SetShardMap(shard_map)).await?;
        println!("Moving {moved_count} partitions. If this command is interrupted, repeat it.");
    }
    session.publish_cluster().await?;
    wait_for_takeovers(&session, &owners, moved_count as u64).await?;
    println!("{} nodes serve all partitions.", owners.len());

    if !leaving_ids.is_empty() {
        let operator = session.directory.get_operator();
        wait_for_recovery(&session.directory, &owners).await;
        arguments
            .share_loss
            .check_operators(&session.directory, [operator], "removing a node")
            .await?;
    }
    for id in leaving_ids {
        if session.directory.get_entry().get_node(id).is_some() {
            session.change_entry(OperatorChange::RemoveNode(id)).await?;
        }
        let path = session.directory.get_node_path(id);
        println!("Node {} is removed. Stop it, and delete its data and {}.", id.0, path.display());
        println!("Keep its backups until `splitpass node backup` has run on the remaining nodes.");
    }
    session.publish_cluster().await
}

fn plan_shard_map(
    directory: &OperatorDirectory,
    arguments: &ReshardArguments,
    leaving_ids: &BTreeSet<NodeId>,
) -> Result<ShardMap> {
    let entry = directory.get_entry();
    let valid_ids = NodeId(1)..=find_highest_node_id(directory);
    for id in leaving_ids {
        ensure!(valid_ids.contains(id), "this operator has no node {}", id.0);
    }
    let remaining_ids: Vec<_> =
        entry.iter_nodes().map(|node| node.id).filter(|id| !leaving_ids.contains(id)).collect();
    ensure!(!remaining_ids.is_empty(), "no node would remain; run `operator add-node` first");
    let mut shard_map = entry.get_base_shard_map().clone();
    for &(old_id, new_id) in &arguments.replace {
        ensure!(
            remaining_ids.contains(&NodeId(new_id)),
            "node {new_id} is not listed or is being removed; run `operator add-node` first"
        );
        shard_map = shard_map.replace_node(NodeId(old_id), NodeId(new_id));
    }
    let is_replacement = arguments.remove.is_empty() && !arguments.replace.is_empty();
    Ok(if is_replacement { shard_map } else { shard_map.rebalance(&remaining_ids) })
}

/// Waits until each of `owners` serves all its partitions.
async fn wait_for_takeovers(
    session: &AdminSession,
    owners: &[NodeAddress],
    moved_count: u64,
) -> Result<()> {
    let (cluster, operator) = (session.directory.get_cluster(), session.directory.get_operator());
    let template = "{bar:40} {pos}/{len} partitions, {elapsed} elapsed, {eta} left  {wide_msg}";
    let bar = ProgressBar::new(moved_count).with_style(ProgressStyle::with_template(template)?);
    let (mut total_count, mut last_report) = (moved_count, Instant::now());
    loop {
        let (mut missing_count, mut errors) = (0, Vec::new());
        for (node, status) in owners.iter().zip(session.fetch_statuses(owners).await) {
            let assigned_count = cluster.list_partitions(operator, node.id).len() as u64;
            match status {
                Ok(status) if status.cluster_revision < cluster.get_revision() => {
                    let response =
                        session.send_request(node, &session.build_update_request()).await;
                    errors.push(response.map_or_else(
                        |error| format!("{error:#}"),
                        |_| format!("node {} had an old shard map", node.id.0),
                    ));
                }
                Ok(status) => {
                    ensure!(
                        status.assigned_partition_count == assigned_count,
                        "node {} has a newer shard map than this command",
                        node.id.0
                    );
                    missing_count += assigned_count.saturating_sub(status.served_partition_count);
                }
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        if missing_count == 0 && errors.is_empty() {
            bar.finish_and_clear();
            return Ok(());
        }
        if errors.is_empty() {
            total_count = total_count.max(missing_count);
            bar.set_length(total_count);
            bar.set_position(total_count - missing_count);
        }
        bar.set_message(errors.join("; "));
        if bar.is_hidden() && last_report.elapsed() >= REPORT_INTERVAL {
            eprintln!("{}/{total_count} partitions  {}", bar.position(), bar.message());
            last_report = Instant::now();
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A number is never reused, because a removed node may come back with its old files.
fn find_highest_node_id(directory: &OperatorDirectory) -> NodeId {
    let updates = &directory.get_cluster().get_document().operator_updates;
    let removed_ids = updates[directory.get_operator().to_offset()].iter().filter_map(|signed| {
        match signed.update.change {
            OperatorChange::RemoveNode(id) => Some(id),
            _ => None,
        }
    });
    let listed_ids = directory.get_entry().iter_nodes().map(|node| node.id);
    listed_ids.chain(removed_ids).max().expect("an operator has a node")
}

fn parse_replacement(text: &str) -> Result<(u16, u16)> {
    let (old_id, new_id) = text.split_once('=').context("expected OLD=NEW")?;
    Ok((old_id.parse()?, new_id.parse()?))
}
