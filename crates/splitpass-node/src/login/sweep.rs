//! Background passes over the attempt log. Expired entries never count, so this only frees space
//! and corrects the gauges.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use splitpass_protocol::AccountId;
use splitpass_protocol::store::StoreError;

use super::attempts::{AttemptLog, EntryKey, Limits};
use super::check_schedule::schedule_check;
use super::{retention, transfer};
use crate::Node;
use crate::pacer::{Pacer, ROW_COST};

/// The number of rows read at one time.
const PAGE_LENGTH: usize = 256;
/// The delay after a page with much to do. It allows deletions faster than a node can evaluate.
const SHORT_DELAY: Duration = Duration::from_millis(2);
/// The delay after a page with little to do.
const LONG_DELAY: Duration = Duration::from_millis(100);
/// The delay between two passes.
const PASS_INTERVAL: Duration = Duration::from_secs(30);

/// Deletes expired rows, and once asks the peers about every entry.
pub(super) async fn run_sweeps(node: Arc<Node>) {
    join(repeat_passes(&node), check_stored_entries(&node)).await;
}

/// Schedules a check of each entry, because its login may have completed while this node was down.
///
/// A flood keeps the schedule full for as long as it lasts, so the deletions must not wait for this.
async fn check_stored_entries(node: &Node) {
    let mut first_key = vec![0];
    loop {
        let Ok(page) = read_page(node, &first_key) else {
            node.environment.sleep(PASS_INTERVAL).await;
            continue;
        };
        for (account, log) in &page {
            let residual =
                log.iter_residual().map(|it| EntryKey { attempt: it.attempt, version: 0 });
            for key in log.get_entries().iter().map(|entry| entry.key).chain(residual) {
                schedule_check(node, key.to_confirmation(*account));
            }
        }
        let Some((account, _)) = page.last() else { return };
        first_key = [&account.0[..], &[0]].concat();
        node.environment.sleep(SHORT_DELAY).await;
        while node.login.checks.is_half_full() {
            node.environment.sleep(LONG_DELAY).await;
        }
    }
}

fn read_page(node: &Node, first_key: &[u8]) -> Result<Vec<(AccountId, AttemptLog)>, StoreError> {
    transfer::scan_logs(node, first_key, &[0xff; 32], PAGE_LENGTH, Duration::ZERO)
}

async fn repeat_passes(node: &Node) {
    let mut is_first_pass = true;
    loop {
        match run_pass(node, is_first_pass).await {
            Ok(()) => is_first_pass = false,
            Err(error) => tracing::warn!(%error, "cannot sweep the attempt log"),
        }
        node.environment.sleep(PASS_INTERVAL).await;
    }
}

async fn run_pass(node: &Node, is_first_pass: bool) -> Result<(), StoreError> {
    let limits = Limits::new(node.get_cluster().get_settings());
    let pacer = &mut Pacer::new(&*node.environment);
    let gauges = &node.login.counters.gauges;
    gauges.start_recount();
    let mut first_key = vec![0];
    loop {
        node.store.expire_attempts(node.get_aging_time(), limits.attempt_lifetime);
        let page = read_page(node, &first_key)?;
        gauges.recount_page(&page, &limits);
        let mut expired_count = 0;
        for (account, log) in &page {
            if log.is_empty() && !node.store.is_expired_in_bulk(&account.0) {
                expired_count += 1;
                delete_if_expired(node, account)?;
                pacer.add_cost(ROW_COST).await;
            }
        }
        // A long pass must not delay this table, whose rows expire in key order.
        let has_expired_confirmations =
            retention::remove_expired_page(node, &limits, pacer).await?;
        match page.last() {
            Some((account, _)) => first_key = [&account.0[..], &[0]].concat(),
            None if has_expired_confirmations => {}
            None => return Ok(()),
        }
        let is_urgent = is_first_pass || expired_count > PAGE_LENGTH / 4;
        node.environment.sleep(if is_urgent { SHORT_DELAY } else { LONG_DELAY }).await;
    }
}

fn delete_if_expired(node: &Node, account: &AccountId) -> Result<(), StoreError> {
    let _guard = node.lock_account(account);
    let mut log = AttemptLog::load(node, account)?;
    if log.is_empty() {
        log.store(node, account)?;
    }
    Ok(())
}
