//! Transfers of one account: announcing a decision, and pulling one on demand.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{FutureExt, Shared, join_all};
use parking_lot::Mutex;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{AccountId, OperatorIndex};

use super::compare::{SHORT_TIMEOUT, build_invalid_response};
use super::{PeerRequest, PeerResponse};
use crate::records::shares::reopen_share;
use crate::records::storage::read_version;
use crate::records::{Record, Source, adopt_records};
use crate::{Node, PeerError};

/// How long a request waits for a pull, and the window of the rate limit. Later answers are adopted.
const SYNC_TIMEOUT: Duration = Duration::from_millis(120);
/// The most pulls that a node starts per [`SYNC_TIMEOUT`]. Feeds repair what the limit turns away.
const MAX_SYNCS_PER_WINDOW: usize = 64;

/// The pulls that began in the current window.
#[derive(Default)]
pub(super) struct SyncWindow {
    start_time: Duration,
    sync_count: usize,
    completions: BTreeMap<AccountId, Shared<oneshot::Receiver<()>>>,
}

pub(super) type SyncLimiter = Mutex<SyncWindow>;

/// Pulls `account` from the peers. Bounded in time and rate; failures are ignored.
pub(crate) async fn sync_account(node: &Arc<Node>, account: AccountId) {
    if let Some(completion) = start_sync(node, account) {
        node.environment.run_with_timeout(SYNC_TIMEOUT, completion).await;
    }
}

/// Adopts the record of `account` at `peer` if it is newer. Failures are ignored.
pub(crate) async fn fetch_account(node: &Node, account: AccountId, peer: OperatorIndex) {
    let fetch = async {
        let read_time = node.environment.get_monotonic_time();
        let held = read_version(node, &account).map_err(Refusal::from)?;
        node.environment.pad_duration(read_time).await;
        let request = crate::PeerRequest::Repair(PeerRequest::GetNewerRecord { account, held });
        let partition = node.get_cluster().get_partition(&account);
        match node.call_owner(peer, partition, &request, SHORT_TIMEOUT).await? {
            PeerResponse::Records { records, .. }
                if records.len() <= 1 && records.iter().all(|it| it.account == account) =>
            {
                let fetched_count = &node.repair.counters.fetched_count;
                fetched_count.fetch_add(records.len() as u64, Ordering::Relaxed);
                Ok::<_, PeerError>(adopt_records(node, &records, Source::Live)?)
            }
            _ => Err(build_invalid_response("the requested record")),
        }
    };
    if let Err(error) = fetch.await {
        tracing::debug!(%account, %peer, %error, "cannot fetch the record");
    }
}

/// Sends a new decision to all peers, once. Their followers repair a loss.
pub(crate) fn announce_record(node: &Arc<Node>, record: &Record) {
    let partition = node.get_cluster().get_partition(&record.account);
    let request = crate::PeerRequest::Repair(PeerRequest::Announce(Box::new(record.clone())));
    let sender = Arc::clone(node);
    node.environment.spawn(Box::pin(async move {
        let send =
            |peer| sender.call_owner::<PeerResponse>(peer, partition, &request, SHORT_TIMEOUT);
        join_all(sender.operator.iter_peers().map(send)).await;
    }));
}

/// Joins a pull of `account` that is in progress, or starts one if the rate limit allows it.
fn start_sync(node: &Arc<Node>, account: AccountId) -> Option<Shared<oneshot::Receiver<()>>> {
    let (now, counters) = (node.environment.get_monotonic_time(), &node.repair.counters);
    let mut window = node.repair.sync_limiter.lock();
    if now >= window.start_time + SYNC_TIMEOUT {
        *window = SyncWindow { start_time: now, ..SyncWindow::default() };
    }
    let completion = window.completions.get(&account);
    if let Some(completion) = completion.filter(|it| (*it).clone().now_or_never().is_none()) {
        return Some(completion.clone());
    }
    if window.sync_count >= MAX_SYNCS_PER_WINDOW {
        counters.limited_sync_count.fetch_add(1, Ordering::Relaxed);
        return None;
    }
    let (sender, receiver) = oneshot::channel();
    let completion = receiver.shared();
    window.sync_count += 1;
    window.completions.insert(account, completion.clone());
    drop(window);

    counters.sync_count.fetch_add(1, Ordering::Relaxed);
    let puller = Arc::clone(node);
    node.environment.spawn(Box::pin(async move {
        if let Err(error) = reopen_share(&puller, &account) {
            tracing::debug!(%account, %error, "cannot reopen the share");
        }
        // Any client can time a pull, which must not show whether the account exists.
        puller.environment.pad_duration(now).await;
        let fetch = |peer| fetch_account(&puller, account, peer);
        join_all(puller.operator.iter_peers().map(fetch)).await;
        drop(sender);
    }));
    Some(completion)
}
