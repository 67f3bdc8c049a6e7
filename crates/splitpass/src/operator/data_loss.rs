//! An operator's consent to rebuilding partitions that fewer than three operators hold.

use anyhow::{Context, Result, ensure};
use splitpass_node::ownership::LOSS_CONSENT_LIFETIME;
use splitpass_server::AdminRequest;

use super::session::AdminSession;

pub(super) async fn accept_data_loss(session: AdminSession, is_confirmed: bool) -> Result<()> {
    let nodes = session.list_nodes();
    let mut missing_count = 0;
    for status in session.fetch_statuses(&nodes).await {
        let status = status.context("every node must be running, also with an empty disk")?;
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
    println!("First restore every backup, and make sure that no lost node can return.");
    ensure!(is_confirmed, "not accepted; to accept the loss, repeat the command with --yes");
    for response in session.broadcast_request(&nodes, &AdminRequest::AcceptDataLoss).await {
        response?;
    }
    println!(
        "Accepted for {} minutes, or until a node restarts. The rebuild begins when all five \
         operators run and each that lacks a partition has accepted. Watch `operator status`.",
        LOSS_CONSENT_LIFETIME.as_secs() / 60
    );
    Ok(())
}
