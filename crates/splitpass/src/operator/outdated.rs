//! `splitpass operator list-outdated-accounts`: the accounts that a key rotation has not reached.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::{BufWriter, Write};

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use splitpass_protocol::cluster::NodeAddress;
use splitpass_server::{AdminRequest, AdminResponse};

use super::session::{AdminSession, report_failures};

/// Prints a CSV file that the login service's `require-new-passwords-by-list` reads. Without
/// `key_epoch`, the epoch in use counts.
pub(super) async fn list_outdated_accounts(
    session: AdminSession,
    key_epoch: Option<u32>,
) -> Result<()> {
    let key_epoch = key_epoch.unwrap_or(session.directory.get_entry().get_key_epoch());
    let output = RefCell::new(BufWriter::new(std::io::stdout()));
    writeln!(output.borrow_mut(), "audit_account_id")?;
    let listed_partitions = RefCell::new(BTreeSet::new());
    let list_accounts = async |node: &NodeAddress| {
        let (mut after, mut account_count) = (None, 0);
        loop {
            let request = AdminRequest::ListOutdatedAccounts { key_epoch, after };
            let AdminResponse::OutdatedAccounts(page) =
                session.send_request(node, &request).await?
            else {
                bail!("the response of node {} is not a list of accounts", node.id.0);
            };
            for account in &page.accounts {
                writeln!(output.borrow_mut(), "{account}")?;
            }
            account_count += page.accounts.len();
            listed_partitions.borrow_mut().extend(page.completed_partitions);
            after = page.next;
            if after.is_none() {
                return Ok(account_count);
            }
        }
    };
    let results = join_all(session.list_nodes().iter().map(list_accounts)).await;
    output.borrow_mut().flush()?;
    let account_count: usize = results.iter().flatten().sum();
    report_failures(results);
    let partition_count = session.directory.get_cluster().get_settings().partition_count;
    let missing_count = usize::from(partition_count) - listed_partitions.borrow().len();
    ensure!(
        missing_count == 0,
        "the list lacks {missing_count} of {partition_count} partitions; repeat the command when \
         all nodes are ready and no partition is moving"
    );
    eprintln!("{account_count} accounts have no share under key epoch {key_epoch} or later.");
    Ok(())
}
