//! The transfer of a partition's attempts, of which an outsider can create any number.
//!
//! The claimant copies them before the fence, in pages of bounded size, and resumes after a failure.
//! After the fence it asks only for those that the source has recorded or renewed since. The sources are
//! the peers and the predecessor, whose first page then replaces the peers' entries: those include
//! attempts that this operator never answered.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{AccountId, OperatorIndex, Partition};

use super::messages::AttemptWatermark;
use super::pages::{PAGE_TIMEOUT, Source, increment_account};
use super::peers::TakeoverError;
use super::predecessors::{Predecessor, get_required_predecessor, select_timeout};
use super::source::export_page;
use super::{ExportRequest, PeerRequest, PeerResponse, call};
use crate::ownership::SourceRule;
use crate::pacer::{Pacer, ROW_COST, TABLE_COST};
use crate::peer::{build_response_error, build_variant_error};
use crate::{Node, PeerError, login};

/// The most bytes of rows in a page, unless it has only one row.
const MAX_PAGE_BYTES: usize = 1 << 20;
/// The most rows that a source reads for one page.
const MAX_SCANNED_ROW_COUNT: usize = 1 << 16;
/// The rows that are read or imported at one time.
const CHUNK_SIZE: usize = 128;
/// A copy before the fence leaves out younger entries. Most are of correct logins in progress.
const MIN_COPIED_AGE: Duration = Duration::from_secs(5);
/// A copy that brought more rows than this is followed by another, up to [`MAX_COPY_COUNT`].
const MAX_FINAL_ROW_COUNT: usize = 4096;
const MAX_COPY_COUNT: usize = 4;
/// A slow predecessor may miss heartbeats for this long, and still be copied from.
const MAX_PREDECESSOR_SILENCE: Duration = Duration::from_secs(20);

/// How far this process has copied each missing partition from each operator, its own included.
#[derive(Default)]
pub(super) struct Copies(Mutex<BTreeMap<(Partition, OperatorIndex), Progress>>);

#[derive(Clone, Copy, Default)]
struct Progress {
    /// The watermark of the last complete copy.
    copied: Option<AttemptWatermark>,
    /// The watermark of the first page of an incomplete copy, and its next account.
    pending: Option<(AttemptWatermark, AccountId)>,
}

pub(super) struct Page {
    rows: Vec<login::ExportedAttempts>,
    next_account: Option<AccountId>,
    watermark: Option<AttemptWatermark>,
}

impl Copies {
    pub(super) fn remove_partition(&self, partition: Partition) {
        self.0.lock().retain(|(other, _), _| *other != partition);
    }

    fn get_progress(&self, source: &Source<'_>) -> Progress {
        self.0.lock().get(&(source.partition, source.operator)).copied().unwrap_or_default()
    }
}

/// Copies attempts from `source` until few remain for [`import_remaining`].
pub(super) async fn copy_attempts(source: &Source<'_>) -> Result<(), PeerError> {
    copy_pages(source, PAGE_TIMEOUT).await
}

/// As [`copy_attempts`], from the previous owner of `partition`. Fails if the takeover would fence a
/// required one without that copy, and could then neither serve nor let it serve.
pub(super) async fn copy_predecessor_attempts(
    node: &Arc<Node>,
    partition: Partition,
) -> Result<(), TakeoverError> {
    let (cluster, operator) = (node.get_cluster(), node.operator);
    let fenced = node.takeover.predecessors.get_predecessor(node, partition);
    let source = match &fenced {
        Some(predecessor) => predecessor.build_source(node, partition),
        None => {
            let address = node.get_holder(&cluster, operator, partition);
            let epoch = node.lock_partition(partition).get_epochs().get(operator);
            Source { node, partition, rule: SourceRule::ThreeServing, operator, address, epoch }
        }
    };
    let id = source.address.id;
    let is_required = get_required_predecessor(node, partition).is_some();
    let is_answering = node.is_reachable(operator, id)
        || is_required && node.measure_silence(operator, id) < MAX_PREDECESSOR_SILENCE;
    let timeout = select_timeout(node, partition).max(PAGE_TIMEOUT);
    let result = match id != node.id && is_answering {
        true => copy_pages(&source, timeout).await.map_err(TakeoverError::from),
        false => Err(TakeoverError::SilentPredecessor),
    };
    if is_required && fenced.is_none() { result } else { Ok(()) }
}

async fn copy_pages(source: &Source<'_>, timeout: Duration) -> Result<(), PeerError> {
    let copies = &source.node.takeover.attempt_copies;
    let (mut copy_count, mut row_count) = (0, 0);
    let mut progress = copies.get_progress(source);
    while copy_count < MAX_COPY_COUNT {
        let first_account = progress.pending.map_or(source.get_first_account(), |(_, next)| next);
        let page = import_page(source, first_account, false, timeout).await?;
        let Page { watermark: Some(watermark), next_account, rows } = page else {
            return Ok(());
        };
        row_count += rows.len();
        let watermark = progress.pending.map_or(watermark, |(first, _)| first);
        progress = match next_account {
            Some(account) => Progress { pending: Some((watermark, account)), ..progress },
            None => Progress { copied: Some(watermark), pending: None },
        };
        copies.0.lock().insert((source.partition, source.operator), progress);
        if next_account.is_none() {
            if std::mem::take(&mut row_count) <= MAX_FINAL_ROW_COUNT {
                break;
            }
            copy_count += 1;
        }
    }
    Ok(())
}

/// Imports each attempt of `source` that [`copy_attempts`] has not.
pub(super) async fn import_remaining(source: &Source<'_>) -> Result<(), PeerError> {
    import_final_pages(source, Some(source.get_first_account()), PAGE_TIMEOUT).await
}

/// Each request waits for `timeout`, or [`PAGE_TIMEOUT`] if that is longer.
pub(super) async fn import_final_pages(
    source: &Source<'_>,
    mut next_account: Option<AccountId>,
    timeout: Duration,
) -> Result<(), PeerError> {
    let timeout = timeout.max(PAGE_TIMEOUT);
    while let Some(first_account) = next_account {
        next_account = import_page(source, first_account, true, timeout).await?.next_account;
    }
    Ok(())
}

/// Returns the whole first page of the fenced `predecessor`, and imports its later attempts that
/// [`copy_predecessor_attempts`] has not.
pub(super) async fn fetch_predecessor_log(
    node: &Arc<Node>,
    partition: Partition,
    predecessor: &Predecessor,
) -> Result<Page, PeerError> {
    let source = predecessor.build_source(node, partition);
    let timeout = select_timeout(node, partition);
    let page = fetch_page(&source, source.get_first_account(), None, true, timeout).await?;
    import_final_pages(&source, page.next_account, timeout).await?;
    Ok(page)
}

/// Imports the predecessor's first `page`. If that `is_complete`, it replaces the entries of the accounts
/// that it covers, in at most [`MAX_FINAL_ROW_COUNT`] rows. The node does not serve `partition`.
pub(super) async fn import_predecessor_log(
    node: &Node,
    partition: Partition,
    page: Page,
    is_complete: bool,
) -> Result<(), PeerError> {
    if is_complete {
        // After a failure, the next try must copy the deleted entries again.
        node.takeover.attempt_copies.remove_partition(partition);
        let partition_count = node.get_cluster().get_settings().partition_count;
        let accounts = partition.get_account_range(partition_count);
        let is_covered = |account: &AccountId| page.next_account.is_none_or(|next| *account < next);
        node.store.wait_for_capacity().await;
        login::delete_attempts(node, accounts, MAX_FINAL_ROW_COUNT, is_covered)?;
    }
    import_rows(node, &page.rows).await
}

async fn import_rows(node: &Node, rows: &[login::ExportedAttempts]) -> Result<(), PeerError> {
    let mut pacer = Pacer::for_bulk_work(node);
    for chunk in rows.chunks(CHUNK_SIZE) {
        node.store.wait_for_capacity().await;
        login::import_attempts(node, chunk.to_vec())?;
        pacer.add_cost(ROW_COST * chunk.len()).await;
    }
    Ok(())
}

/// Fetches and imports a page, without the entries of the last complete copy.
async fn import_page(
    source: &Source<'_>,
    first_account: AccountId,
    is_final: bool,
    timeout: Duration,
) -> Result<Page, PeerError> {
    let copied = source.node.takeover.attempt_copies.get_progress(source).copied;
    let page = fetch_page(source, first_account, copied, is_final, timeout).await?;
    import_rows(source.node, &page.rows).await?;
    Ok(page)
}

async fn fetch_page(
    source: &Source<'_>,
    first_account: AccountId,
    copied: Option<AttemptWatermark>,
    is_final: bool,
    timeout: Duration,
) -> Result<Page, PeerError> {
    let export = source.build_export_request(first_account);
    let request = PeerRequest::ExportNewAttempts { export, copied, is_final };
    let PeerResponse::NewAttempts { rows, next_account, watermark } =
        call(source.node, source.operator, source.address, request, timeout).await?
    else {
        return Err(build_variant_error());
    };
    source.check_accounts(first_account, rows.iter().map(get_account).chain(next_account))?;
    if next_account == Some(first_account) {
        return Err(build_response_error("the page's next_account is its first_account"));
    }
    Ok(Page { rows, next_account, watermark })
}

/// Answers [`PeerRequest::ExportNewAttempts`].
pub(super) async fn export_new_attempts(
    node: &Arc<Node>,
    sender: OperatorIndex,
    export: ExportRequest,
    copied: Option<AttemptWatermark>,
    is_final: bool,
) -> Result<PeerResponse, Refusal> {
    let watermark = read_watermark(node, sender, &export.first_account);
    let min_expiry = copied
        .zip(watermark)
        .filter(|(old, new)| (old.process_nonce, old.epoch) == (new.process_nonce, new.epoch))
        .map_or(Duration::ZERO, |(copied, _)| Duration::from_millis(copied.expiry_ms));
    let end_expiry = (watermark.filter(|_| !is_final))
        .map_or(Duration::MAX, |watermark| Duration::from_millis(watermark.expiry_ms));

    let read_page = async |accounts: std::ops::RangeInclusive<AccountId>| {
        let (mut rows, mut byte_count, mut pacer) = (Vec::new(), 0, Pacer::for_bulk_work(node));
        let (mut first_account, last_account) = accounts.into_inner();
        for _ in 0..MAX_SCANNED_ROW_COUNT / CHUNK_SIZE {
            let (accounts, expiries) = (first_account..=last_account, min_expiry..end_expiry);
            let chunk = login::export_attempts(node, accounts, expiries, CHUNK_SIZE)?;
            let next_account = (chunk.get(CHUNK_SIZE - 1))
                .and_then(|row| increment_account(row.account))
                .filter(|account| *account <= last_account);
            for row in chunk.into_iter().filter(login::ExportedAttempts::has_entries) {
                byte_count += borsh::object_length(&row).unwrap_or(MAX_PAGE_BYTES);
                if byte_count > MAX_PAGE_BYTES && !rows.is_empty() {
                    return Ok((rows, Some(row.account)));
                }
                rows.push(row);
            }
            let Some(next_account) = next_account else { return Ok((rows, None)) };
            first_account = next_account;
            pacer.add_cost(2 * TABLE_COST * CHUNK_SIZE).await;
        }
        Ok((rows, Some(first_account)))
    };
    let (rows, next_account) = export_page(node, sender, export, read_page).await?;
    Ok(PeerResponse::NewAttempts { rows, next_account, watermark })
}

/// Returns `None` unless the node serves the partition of `account`, or is the fenced predecessor of
/// `sender`. Otherwise an import can add entries of any age.
fn read_watermark(
    node: &Node,
    sender: OperatorIndex,
    account: &AccountId,
) -> Option<AttemptWatermark> {
    let attempt_lifetime = node.get_cluster().get_settings().get_attempt_lifetime();
    // A start computes its entry's expiry and stores the entry under this lock.
    let guard = node.lock_account(account);
    let fenced_epoch = guard.get_fenced_epoch().filter(|_| sender == node.operator);
    let epoch = fenced_epoch.or_else(|| Some(guard.check_serving().ok()?.get(node.operator)))?;
    let expiry = (node.get_aging_time() + attempt_lifetime).saturating_sub(MIN_COPIED_AGE);
    let (process_nonce, expiry_ms) = (node.takeover.process_nonce, expiry.as_millis() as u64);
    Some(AttemptWatermark { process_nonce, epoch, expiry_ms })
}

fn get_account(row: &login::ExportedAttempts) -> AccountId {
    row.account
}
