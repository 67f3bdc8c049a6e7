//! This operator's hourly cap on each registrar's resets and erasures. The count is stored, and moves
//! with its partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use splitpass_crypto::{Digest, PublicSigningKey};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::encoding::{decode, hash_with_domain};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{StoreError, Table, WriteBatch};
use splitpass_protocol::ticket::{TicketClaims, TicketError};
use splitpass_protocol::{AccountId, NodeId, OperatorIndex, Partition};

use crate::peer::build_variant_error;
use crate::peer::{WriteRequest, WriteResponse};
use crate::records::{History, Record};
use crate::{Node, PeerError, PeerRequest};

const CAP_WINDOW: Duration = Duration::from_secs(3600);
/// Its holder counts all of its operator's tickets, and the part of each cap that rounding leaves to
/// no node.
const COUNTING_PARTITION: Partition = Partition(0);
const COUNT_TIMEOUT: Duration = Duration::from_millis(500);
const COUNT_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The key of the window that counts against every registrar. It is no valid signing key.
const UNKNOWN_REGISTRAR: [u8; 32] = [0; 32];
const ROW_PREFIX: &[u8] = b"tickets/accepted/";

/// The `reset` and `erase` tickets that this node has accepted within [`CAP_WINDOW`].
#[derive(Default)]
pub(crate) struct Caps {
    /// By registrar. `None` until the stored rows are read.
    windows: Mutex<Option<Windows>>,
    pub(crate) accepted_count: AtomicU64,
    pub(crate) refused_count: AtomicU64,
}

type Windows = BTreeMap<[u8; 32], Window>;

/// One registrar's tickets. A retry or a replay of one counts once.
#[derive(Default)]
struct Window {
    /// By their expiry on the aging clock.
    tickets: BTreeMap<(Duration, [u8; 32]), AcceptedTicket>,
    digests: BTreeSet<[u8; 32]>,
    /// Whether the audit log has a line about the refusals since the last acceptance.
    is_reported: bool,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct AcceptedTicket {
    registrar: [u8; 32],
    digest: [u8; 32],
    partition: Partition,
}

/// A value in [`Table::Metadata`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct TicketRow {
    ticket: AcceptedTicket,
    /// On the aging clock.
    expiry_ms: u64,
}

/// An accepted ticket, as the next owner of its partition receives it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ExportedTicket {
    ticket: AcceptedTicket,
    remaining_ms: u64,
}

impl Caps {
    /// Counts a verified ticket against this node's share of its operator's cap, or else against the
    /// remainder of that cap.
    pub(crate) async fn count_ticket(
        &self,
        node: &Arc<Node>,
        account: &AccountId,
        claims: &TicketClaims,
    ) -> Result<(), Refusal> {
        let (cluster, registrar) = (node.get_cluster(), claims.registrar);
        let partition = node.get_partition(account);
        let (shares, remainder) = divide_cap(&cluster, node.operator, &registrar);
        // A previous owner serves its partitions until their new owner has copied them.
        let node_cap = shares[&cluster.get_owner(node.operator, partition).id];
        // A staged or moved copy has records too, whose tickets another node counts.
        let is_own = |it: &&AcceptedTicket| {
            node.is_serving(it.partition) || node.is_assigned(&cluster, it.partition)
        };
        let unknown_count = (self.lock_windows(node)?.get(&UNKNOWN_REGISTRAR))
            .map_or(0, |it| it.tickets.values().filter(is_own).count());
        let node_cap = node_cap.saturating_sub(unknown_count as u64);
        let Digest(digest) = hash_with_domain("splitpass/1/ticket-id", &(account, claims));
        let ticket = AcceptedTicket { registrar: registrar.0, digest, partition };

        let has_share =
            self.lock_windows(node)?.entry(registrar.0).or_default().admits(&ticket, node_cap);
        let is_new = match request_count(node, registrar, Digest(digest), has_share).await {
            Ok(_) if has_share => self.add_ticket(node, ticket, node_cap),
            // The shares alone keep an unchanged cap, so they do not depend on that node.
            Err(Refusal::NotReady(_)) if has_share => {
                let is_new = self.add_ticket(node, ticket, node_cap);
                if is_new == Ok(true) {
                    let task = repeat_count_request(Arc::clone(node), registrar, Digest(digest));
                    node.environment.spawn(Box::pin(task));
                }
                is_new
            }
            Err(Refusal::NotReady(_)) if remainder == 0 => Err(TicketError::CapReached.into()),
            result => result,
        };
        let mut windows = self.lock_windows(node)?;
        let is_reported = &mut windows.entry(registrar.0).or_default().is_reported;
        if is_new == Ok(true) {
            *is_reported = false;
            self.accepted_count.fetch_add(1, Ordering::Relaxed);
        } else if is_new == Err(TicketError::CapReached.into()) {
            self.refused_count.fetch_add(1, Ordering::Relaxed);
            if !std::mem::replace(is_reported, true) {
                tracing::warn!(target: "audit", %registrar, node_cap, "a registrar is at its cap");
            }
        }
        is_new.map(drop)
    }

    /// Durably counts the ticket with `digest` against the whole cap on `registrar`, and without
    /// `has_share` also against its remainder. Returns whether it was new. The node must serve
    /// [`COUNTING_PARTITION`].
    pub(crate) async fn count_for_operator(
        &self,
        node: &Node,
        registrar: PublicSigningKey,
        digest: Digest,
        has_share: bool,
    ) -> Result<bool, Refusal> {
        let (shares, remainder) = divide_cap(&node.get_cluster(), node.operator, &registrar);
        let cap = shares.values().sum::<u64>() + remainder;
        // Distinct keys keep these tickets apart from those in this node's own share.
        let [in_total, in_remainder] =
            ["splitpass/5/cap-total", "splitpass/5/cap-remainder"].map(|domain| AcceptedTicket {
                registrar: hash_with_domain(domain, &registrar).0,
                digest: hash_with_domain(domain, &digest).0,
                partition: COUNTING_PARTITION,
            });
        let is_new = {
            let guard = node.lock_partition(COUNTING_PARTITION);
            guard.check_serving()?;
            if !self
                .lock_windows(node)?
                .entry(in_total.registrar)
                .or_default()
                .admits(&in_total, cap)
            {
                return Err(TicketError::CapReached.into());
            }
            if !has_share {
                self.add_ticket(node, in_remainder, remainder)?;
            }
            self.add_ticket(node, in_total, cap)?
        };
        node.store.flush().await?;
        Ok(is_new)
    }

    /// Stores `ticket` unless its window has `cap` others. Returns whether it was new.
    fn add_ticket(&self, node: &Node, ticket: AcceptedTicket, cap: u64) -> Result<bool, Refusal> {
        let mut windows = self.lock_windows(node)?;
        let window = windows.entry(ticket.registrar).or_default();
        if window.digests.contains(&ticket.digest) {
            return Ok(false);
        }
        if !window.admits(&ticket, cap) {
            return Err(TicketError::CapReached.into());
        }
        window.store_ticket(node, ticket, CAP_WINDOW)?;
        Ok(true)
    }

    /// Counts the reset or erasure in `record`, which a takeover copies, if it is within [`CAP_WINDOW`].
    ///
    /// This operator may have accepted its ticket on a disk that is lost. A record names no registrar.
    pub(crate) fn count_copied_record(
        &self,
        node: &Node,
        record: &Record,
    ) -> Result<(), StoreError> {
        let writes = History::get_provider_writes(record.state.history);
        let remaining = (writes.time + CAP_WINDOW).saturating_duration_since(node.get_time());
        if writes.count == 0 || remaining.is_zero() {
            return Ok(());
        }
        let ticket = AcceptedTicket {
            registrar: UNKNOWN_REGISTRAR,
            digest: hash_with_domain("splitpass/5/copied-ticket", &(record.account, writes.count))
                .0,
            partition: node.get_partition(&record.account),
        };
        let remaining_ms = remaining.min(CAP_WINDOW).as_millis() as u64;
        self.import_tickets(node, vec![ExportedTicket { ticket, remaining_ms }])
    }

    /// Reverses [`Self::count_copied_record`] for `partition`, whose true tickets are known.
    pub(crate) fn remove_copied_records(
        &self,
        node: &Node,
        partition: Partition,
    ) -> Result<(), StoreError> {
        let (mut windows, mut batch) = (self.lock_windows(node)?, WriteBatch::default());
        let Some(Window { tickets, digests, .. }) = windows.get_mut(&UNKNOWN_REGISTRAR) else {
            return Ok(());
        };
        for (_, ticket) in tickets.extract_if(.., |_, ticket| ticket.partition == partition) {
            digests.remove(&ticket.digest);
            batch.delete(Table::Metadata, &build_row_key(&ticket.digest));
        }
        if !batch.0.is_empty() {
            node.store.write(batch)?;
        }
        Ok(())
    }

    /// Returns up to `limit` tickets that count for accounts of `partition`.
    pub(crate) fn export_tickets(
        &self,
        node: &Node,
        partition: Partition,
        limit: usize,
    ) -> Result<Vec<ExportedTicket>, StoreError> {
        let (windows, now) = (self.lock_windows(node)?, node.get_aging_time());
        let tickets = (windows.values().flat_map(|window| window.tickets.iter().rev()))
            .filter(|(_, ticket)| ticket.partition == partition)
            .map(|((expiry, _), ticket)| {
                let remaining_ms = expiry.saturating_sub(now).as_millis() as u64;
                ExportedTicket { ticket: *ticket, remaining_ms }
            });
        Ok(tickets.take(limit).collect())
    }

    /// Counts `tickets`, which another node of this operator has accepted.
    pub(crate) fn import_tickets(
        &self,
        node: &Node,
        tickets: Vec<ExportedTicket>,
    ) -> Result<(), StoreError> {
        for ExportedTicket { ticket, remaining_ms } in tickets {
            let mut windows = self.lock_windows(node)?;
            let window = windows.entry(ticket.registrar).or_default();
            if !window.digests.contains(&ticket.digest) {
                window.store_ticket(node, ticket, Duration::from_millis(remaining_ms))?;
            }
        }
        Ok(())
    }

    /// Returns the windows without their expired tickets, whose rows it deletes.
    fn lock_windows(&self, node: &Node) -> Result<MappedMutexGuard<'_, Windows>, StoreError> {
        let mut windows = self.windows.lock();
        if windows.is_none() {
            *windows = Some(load_windows(node)?);
        }
        let mut windows = MutexGuard::map(windows, Option::get_or_insert_default);
        let (now, mut batch) = (node.get_aging_time(), WriteBatch::default());
        for window in windows.values_mut() {
            while let Some(entry) = window.tickets.first_entry().filter(|it| it.key().0 <= now) {
                let digest = entry.remove().digest;
                window.digests.remove(&digest);
                batch.delete(Table::Metadata, &build_row_key(&digest));
            }
        }
        if !batch.0.is_empty() {
            node.store.write(batch)?;
        }
        Ok(windows)
    }
}

impl Window {
    /// Returns whether the window has `ticket`, or fewer than `cap` others.
    fn admits(&self, ticket: &AcceptedTicket, cap: u64) -> bool {
        self.digests.contains(&ticket.digest) || (self.digests.len() as u64) < cap
    }

    fn store_ticket(
        &mut self,
        node: &Node,
        ticket: AcceptedTicket,
        lifetime: Duration,
    ) -> Result<(), StoreError> {
        let expiry = node.get_aging_stamp() + lifetime;
        let row = TicketRow { ticket, expiry_ms: expiry.as_millis() as u64 };
        let mut batch = WriteBatch::default();
        batch.put(Table::Metadata, &build_row_key(&ticket.digest), &row);
        node.store.write(batch)?;
        self.insert_ticket(ticket, expiry);
        Ok(())
    }

    fn insert_ticket(&mut self, ticket: AcceptedTicket, expiry: Duration) {
        self.tickets.insert((expiry, ticket.digest), ticket);
        self.digests.insert(ticket.digest);
    }
}

/// Returns each owner's share of the cap of `operator` on `registrar`, rounded down, and the remainder.
fn divide_cap(
    cluster: &Cluster,
    operator: OperatorIndex,
    registrar: &PublicSigningKey,
) -> (BTreeMap<NodeId, u64>, u64) {
    let entry = cluster.get_operator(operator);
    let cap = u64::from(entry.get_registrar_limits(registrar).hourly_cap);
    let mut shares = BTreeMap::<_, u64>::new();
    entry.get_shard_map().iter_owners().for_each(|owner| *shares.entry(owner).or_default() += cap);
    let partition_count = u64::from(cluster.get_settings().partition_count);
    shares.values_mut().for_each(|share| *share /= partition_count);
    let remainder = cap - shares.values().sum::<u64>();
    (shares, remainder)
}

/// Runs [`Caps::count_for_operator`] at this operator's holder of [`COUNTING_PARTITION`].
async fn request_count(
    node: &Node,
    registrar: PublicSigningKey,
    digest: Digest,
    has_share: bool,
) -> Result<bool, Refusal> {
    if node.is_serving(COUNTING_PARTITION) {
        return node.ticket_caps.count_for_operator(node, registrar, digest, has_share).await;
    }
    let request = PeerRequest::Write(WriteRequest::CountTicket { registrar, digest, has_share });
    let response = node.call_owner(node.operator, COUNTING_PARTITION, &request, COUNT_TIMEOUT);
    let error = match response.await {
        Ok(WriteResponse::TicketCounted { is_new }) => return Ok(is_new),
        Err(PeerError::Refused(refusal @ Refusal::InvalidTicket(_))) => return Err(refusal),
        Ok(_) => build_variant_error(),
        Err(error) => error,
    };
    Err(Refusal::NotReady(format!("the node that counts hourly_cap failed: {error}")))
}

/// Adds a ticket in this node's share to its operator's total, once the counting node answers.
async fn repeat_count_request(node: Arc<Node>, registrar: PublicSigningKey, digest: Digest) {
    let end_time = node.environment.get_monotonic_time() + CAP_WINDOW;
    while node.environment.get_monotonic_time() < end_time {
        node.environment.sleep(COUNT_RETRY_INTERVAL).await;
        if !matches!(request_count(&node, registrar, digest, true).await, Err(Refusal::NotReady(_)))
        {
            return;
        }
    }
}

fn load_windows(node: &Node) -> Result<Windows, StoreError> {
    let (first_key, last_key) = (build_row_key(&[0; 32]), build_row_key(&[0xff; 32]));
    // A restored store may have lost its aging clock.
    let max_expiry = node.get_aging_stamp() + CAP_WINDOW;
    let mut windows = Windows::new();
    for (_, value) in node.store.scan_remaining(Table::Metadata, &first_key, &last_key)? {
        let TicketRow { ticket, expiry_ms } = decode(&value)?;
        let expiry = Duration::from_millis(expiry_ms).min(max_expiry);
        windows.entry(ticket.registrar).or_default().insert_ticket(ticket, expiry);
    }
    Ok(windows)
}

fn build_row_key(digest: &[u8; 32]) -> Vec<u8> {
    [ROW_PREFIX, digest].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<TicketRow>("version-4/row-ticket");
    }
}
