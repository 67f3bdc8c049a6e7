//! Reservations and waiting starts, which keep correct logins from using up the guess limit.
//!
//! Every function here runs under the account's lock. A reservation is never preempted: clients
//! that claim revoked reservations would fill the log with attempts that cannot complete.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;
use splitpass_protocol::message::{Refusal, Response};
use splitpass_protocol::{AccountId, AttemptId, Timestamp};

use super::attempts::{Access, AttemptLog, Class, Entry, EntryKey, Limits, Usage};
use crate::environment::Now;
use crate::expiring_map::SHARD_COUNT;
use crate::pacer::{Pacer, TABLE_COST};
use crate::{Node, TableScale};

/// How long a reservation holds capacity after the latest answer that names it.
const RESERVATION_LIFETIME: Duration = Duration::from_secs(3);
/// How long a claim that has found no capacity precedes the waiting starts.
const CLAIM_LIFETIME: Duration = Duration::from_secs(10);
/// The most such claims in one account.
const MAX_CLAIM_COUNT: usize = 8;
/// For this long after its answer, an entry's handshake is expected to finish and free its capacity.
const RECENT_HANDSHAKE_AGE: Duration = Duration::from_secs(3);
/// A waiting start is overdue once its timestamp is more than this many whole seconds behind the time.
/// See `journal/busy-accounts.md`.
const MAX_WAITER_AGE_S: u64 = 2;
/// The most starts that wait for capacity in one account.
const MAX_WAITER_COUNT: usize = 256;
/// The most accounts in one shard with a reservation that outlasts its request. Beyond it a start is
/// evaluated at once. Clients choose their shard, so a refusal would let them lock out an owner.
const MAX_QUEUE_COUNT: usize = 1 << 12;

/// The admission state of the accounts that have a login in progress.
pub(super) struct Queues {
    shards: [Mutex<BTreeMap<AccountId, Queue>>; SHARD_COUNT],
    shard_capacity: usize,
}

/// A start that asks for capacity.
#[derive(Clone, Copy)]
pub(super) struct AdmissionRequest {
    pub key: EntryKey,
    pub timestamp: Timestamp,
    pub access: Access,
    pub is_claim: bool,
    /// Whether only the claim of an existing reservation may add an entry.
    pub needs_reservation: bool,
    /// The residual evaluations at the current credential. They count toward [`Limits::immediate`], so
    /// that logins which do not need this operator leave only a few.
    pub residual_count: usize,
}

/// What an [`AdmissionRequest`] may do with the capacity that it now holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Evaluate(Class),
    Reserve,
}

/// The reservations and waiting starts of one account.
#[derive(Default)]
pub(super) struct Queue {
    reservations: Vec<Reservation>,
    /// The attempts whose claims came after their reservations had ended, the oldest first. Other
    /// operators have probably evaluated them, and keep those entries unless this one does too.
    claims: Vec<Reservation>,
    /// In ascending order of rank.
    waiters: Vec<Waiter>,
}

struct Reservation {
    attempt: AttemptId,
    /// Its class is the part that the reservation occupies.
    access: Access,
    expiry: Duration,
    /// Whether [`Queue::take_unchecked`] has returned it.
    is_checked: bool,
}

struct Waiter {
    /// Equal at all operators, so that they give freed capacity to the same login.
    rank: (Timestamp, AttemptId),
    access: Access,
    sender: oneshot::Sender<()>,
}

/// Gives up the reservation of `attempt`, if it has one.
pub(crate) fn release(
    node: &Node,
    account: AccountId,
    attempt: AttemptId,
) -> Result<Response, Refusal> {
    let limits = Limits::new(node.get_cluster().get_settings());
    let _guard = node.lock_account(&account);
    release_locked(node, &account, &attempt, &AttemptLog::load(node, &account)?, &limits);
    Ok(Response::Done)
}

/// As [`release`], and passes on any capacity that the current `log` leaves to waiting starts.
pub(super) fn release_locked(
    node: &Node,
    account: &AccountId,
    attempt: &AttemptId,
    log: &AttemptLog,
    limits: &Limits,
) {
    let mut shard = node.login.admission.get_shard(account).lock();
    if let Some(queue) = shard.get_mut(account) {
        queue.reservations.retain(|reservation| reservation.attempt != *attempt);
        queue.claims.retain(|claim| claim.attempt != *attempt);
        if !queue.waiters.is_empty() || !queue.claims.is_empty() {
            queue.serve_waiters(log, limits, node.get_now());
        }
        if queue.is_empty() {
            shard.remove(account);
        }
    }
}

/// Returns the seconds until an entry's expiry leaves capacity for `request`, or `None` if a login in
/// progress may free some earlier.
pub(super) fn compute_retry_delay(
    node: &Node,
    request: &AdmissionRequest,
    log: &AttemptLog,
    limits: &Limits,
) -> Option<u32> {
    let stamp = node.get_aging_stamp();
    let mut entries = log.list_counted(Some(request.key.attempt), limits);
    entries.retain(|entry| entry.get_age(limits, stamp) >= RECENT_HANDSHAKE_AGE);
    entries.sort_by_key(|entry| entry.get_expiry());
    let mut usage = Usage::new(&entries, request.access.generation);
    let blocking_entries = entries.iter().take_while(|entry| {
        let is_full = select_class(request.access, &usage, limits).is_none();
        *usage.get_count_mut(entry.class.get_class()) -= 1;
        is_full
    });
    Some(count_seconds_until(node, blocking_entries.last()?.get_expiry()))
}

/// Returns the seconds until fewer than L of `expiries` remain, or `None` if the proofs of recent
/// attempts may achieve that earlier.
pub(super) fn compute_expiry_delay(
    node: &Node,
    mut expiries: Vec<Duration>,
    limits: &Limits,
) -> Option<u32> {
    let newest_expiry = node.get_aging_stamp() + limits.attempt_lifetime;
    expiries.retain(|expiry| expiry.abs_diff(newest_expiry) >= RECENT_HANDSHAKE_AGE);
    expiries.sort_unstable();
    Some(count_seconds_until(node, expiries[expiries.len().checked_sub(limits.total)?]))
}

fn count_seconds_until(node: &Node, expiry: Duration) -> u32 {
    u32::try_from(expiry.saturating_sub(node.get_aging_time()).as_secs() + 1).unwrap_or(u32::MAX)
}

/// Returns the part that `access` uses beside `usage`: the open one while that has capacity.
pub(super) fn select_class(access: Access, usage: &Usage, limits: &Limits) -> Option<Class> {
    [Class::Open, access.class].into_iter().find(|class| limits.has_capacity(*class, usage))
}

impl Queues {
    pub(super) fn new(scale: TableScale) -> Self {
        let shards = std::array::from_fn(|_| Mutex::default());
        Self { shards, shard_capacity: scale.scale_capacity(MAX_QUEUE_COUNT) }
    }

    /// Calls `update` with the queue of `account`, and with whether its shard is full.
    pub(super) fn update_queue<T>(
        &self,
        account: &AccountId,
        update: impl FnOnce(&mut Queue, bool) -> T,
    ) -> T {
        let mut shard = self.get_shard(account).lock();
        let is_full = shard.len() >= self.shard_capacity;
        let queue = shard.entry(*account).or_default();
        let output = update(queue, is_full);
        if queue.is_empty() {
            shard.remove(account);
        }
        output
    }

    /// Returns whether `attempt` has a reservation at the monotonic time `now`.
    pub(super) fn has_reservation(
        &self,
        account: &AccountId,
        attempt: &AttemptId,
        now: Duration,
    ) -> bool {
        let shard = self.get_shard(account).lock();
        let reservation = shard.get(account).and_then(|queue| queue.find_reservation(attempt));
        reservation.is_some_and(|it| it.expiry > now)
    }

    /// Returns whether a claim of `attempt` waits for capacity.
    pub(super) fn has_claim(&self, account: &AccountId, attempt: &AttemptId) -> bool {
        let shard = self.get_shard(account).lock();
        shard.get(account).is_some_and(|queue| queue.has_claim(attempt))
    }

    /// Frees the memory of abandoned reservations. It needs no account lock.
    pub(super) async fn remove_expired(&self, now: Duration, pacer: &mut Pacer<'_>) {
        for shard in &self.shards {
            let mut queue_count = 0;
            shard.lock().retain(|_, queue| {
                queue_count += 1;
                queue.remove_expired(now);
                !queue.is_empty()
            });
            pacer.add_cost(queue_count * TABLE_COST).await;
        }
    }

    fn get_shard(&self, account: &AccountId) -> &Mutex<BTreeMap<AccountId, Queue>> {
        // The first bytes select the partition, of which a node may own only a few.
        &self.shards[usize::from(account.0[31]) % SHARD_COUNT]
    }
}

impl Queue {
    /// Finds capacity for `request` and holds it until the attempt is recorded or released.
    pub(super) fn admit(
        &mut self,
        request: &AdmissionRequest,
        log: &AttemptLog,
        limits: &Limits,
        now: Now,
    ) -> Option<Admission> {
        self.serve_waiters(log, limits, now);
        let AdmissionRequest { key, is_claim, .. } = *request;
        let is_permitted = |class: &Class| {
            request.access.class.includes(*class) && log.permits(key.attempt, *class, limits)
        };
        if let Some(entry) = log.find_entry(&key.attempt)
            && let Some(class) =
                [entry.class.get_class(), Class::Owner].into_iter().find(is_permitted)
        {
            // The entry holds the capacity. An evaluation at another version needs a claim, because
            // a proof at the entry's version would no longer remove it.
            let is_immediate = entry.key == key || is_claim;
            return Some(if is_immediate {
                Admission::Evaluate(class)
            } else {
                Admission::Reserve
            });
        }
        let reservation = self.reservations.iter_mut().find(|it| it.attempt == key.attempt);
        let (class, is_immediate) = match reservation {
            Some(reservation) => {
                let class = Some(reservation.access.class).filter(is_permitted)?;
                reservation.expiry = now.monotonic_time + RESERVATION_LIFETIME;
                (class, false)
            }
            None => {
                let entries = log.list_counted(Some(key.attempt), limits);
                let used_count = entries.len() + self.reservations.len() + request.residual_count;
                let class = self.select_class(request.access, &entries, limits)?;
                self.reserve(key.attempt, Access { class, ..request.access }, now);
                if request.needs_reservation {
                    return Some(Admission::Reserve);
                }
                (class, used_count < limits.immediate)
            }
        };
        Some(if is_immediate || is_claim { Admission::Evaluate(class) } else { Admission::Reserve })
    }

    /// Gives the next free capacity to the attempt of `request`, even if the request has ended by then.
    pub(super) fn add_claim(&mut self, request: &AdmissionRequest, now: Now) {
        let (attempt, expiry) = (request.key.attempt, now.monotonic_time + CLAIM_LIFETIME);
        if self.claims.len() < MAX_CLAIM_COUNT && !self.has_claim(&attempt) {
            let claim = Reservation { attempt, access: request.access, expiry, is_checked: false };
            self.claims.push(claim);
        }
    }

    /// Enqueues `request`, unless the queue is full. The receiver completes once it holds capacity.
    pub(super) fn add_waiter(
        &mut self,
        request: &AdmissionRequest,
    ) -> Option<oneshot::Receiver<()>> {
        (self.waiters.len() < MAX_WAITER_COUNT).then(|| {
            let (sender, receiver) = oneshot::channel();
            let rank = (request.timestamp, request.key.attempt);
            let index = self.waiters.partition_point(|waiter| waiter.rank <= rank);
            self.waiters.insert(index, Waiter { rank, access: request.access, sender });
            receiver
        })
    }

    /// Returns each reservation's attempt once. Its login may have succeeded without this operator, and
    /// its client may have exited before it could release the reservation.
    pub(super) fn take_unchecked(&mut self) -> impl Iterator<Item = AttemptId> {
        (self.reservations.iter_mut())
            .filter_map(|it| (!std::mem::replace(&mut it.is_checked, true)).then_some(it.attempt))
    }

    /// Serves the claims, and then the oldest start, but overdue ones last: in a lasting overload their clients would
    /// time out with the capacity. Ages are whole seconds, so that the operators rarely disagree.
    fn serve_waiters(&mut self, log: &AttemptLog, limits: &Limits, now: Now) {
        self.remove_expired(now.monotonic_time);
        let count_overdue_seconds = |Waiter { rank: (timestamp, _), .. }: &Waiter| {
            (now.wall_time.0 / 1000).saturating_sub(timestamp.0 / 1000 + MAX_WAITER_AGE_S)
        };
        for claim @ Reservation { attempt, access, .. } in std::mem::take(&mut self.claims) {
            let Some(class) = self.select_class(access, &log.list_counted(None, limits), limits)
            else {
                self.claims.push(claim);
                continue;
            };
            if self.find_reservation(&attempt).is_none() {
                self.reserve(attempt, Access { class, ..access }, now);
            }
            for waiter in self.waiters.extract_if(.., |waiter| waiter.rank.1 == attempt) {
                let _ = waiter.sender.send(());
            }
        }
        while !self.waiters.is_empty() {
            let entries = log.list_counted(None, limits);
            let next = (self.waiters.iter().enumerate())
                .filter_map(|(index, it)| {
                    Some((index, self.select_class(it.access, &entries, limits)?))
                })
                .min_by_key(|(index, _)| count_overdue_seconds(&self.waiters[*index]));
            let Some((index, class)) = next else { return };
            let Waiter { rank: (_, attempt), access, sender } = self.waiters.remove(index);
            if sender.send(()).is_ok() && self.find_reservation(&attempt).is_none() {
                self.reserve(attempt, Access { class, ..access }, now);
            }
        }
    }

    /// As [`select_class`], beside `entries` and the reservations.
    fn select_class(&self, access: Access, entries: &[&Entry], limits: &Limits) -> Option<Class> {
        let mut usage = Usage::new(entries, access.generation);
        self.reservations.iter().for_each(|it| usage.add_reservation(it.access, access.generation));
        select_class(access, &usage, limits)
    }

    fn reserve(&mut self, attempt: AttemptId, access: Access, now: Now) {
        let expiry = now.monotonic_time + RESERVATION_LIFETIME;
        self.reservations.push(Reservation { attempt, access, expiry, is_checked: false });
    }

    fn find_reservation(&self, attempt: &AttemptId) -> Option<&Reservation> {
        self.reservations.iter().find(|reservation| reservation.attempt == *attempt)
    }

    fn has_claim(&self, attempt: &AttemptId) -> bool {
        self.claims.iter().any(|claim| claim.attempt == *attempt)
    }

    fn remove_expired(&mut self, now: Duration) {
        self.claims.retain(|claim| claim.expiry > now);
        self.reservations.retain(|reservation| reservation.expiry > now);
        self.waiters.retain(|waiter| !waiter.sender.is_canceled());
    }

    fn is_empty(&self) -> bool {
        self.reservations.is_empty() && self.claims.is_empty() && self.waiters.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use splitpass_protocol::cluster::Settings;

    use super::super::attempts::tests::{build_key, build_log};
    use super::*;

    const NOW: Now = Now { monotonic_time: Duration::ZERO, wall_time: Timestamp(0) };

    fn build_request(index: u8, class: Class) -> AdmissionRequest {
        let timestamp = Timestamp(index.into());
        AdmissionRequest {
            key: build_key(index),
            timestamp,
            access: Access { class, generation: 1 },
            is_claim: false,
            needs_reservation: false,
            residual_count: 0,
        }
    }

    fn admit(queue: &mut Queue, request: AdmissionRequest, log: &AttemptLog) -> Option<Admission> {
        queue.admit(&request, log, &Limits::new(&Settings::default()), NOW)
    }

    #[test]
    fn starts_are_evaluated_then_reserved_then_refused() {
        let (mut queue, log) = (Queue::default(), build_log(1, 0));
        let admissions: Vec<_> = (1..9)
            .map(|index| admit(&mut queue, build_request(index, Class::Open), &log))
            .collect();
        assert_eq!(admissions[..2], [Some(Admission::Evaluate(Class::Open)); 2]);
        assert_eq!(admissions[2..7], [Some(Admission::Reserve); 5]);
        assert_eq!(admissions[7], None);
        let claim = AdmissionRequest { is_claim: true, ..build_request(7, Class::Open) };
        assert_eq!(admit(&mut queue, claim, &log), Some(Admission::Evaluate(Class::Open)));
    }

    #[test]
    fn owner_reservation_is_claimed_only_with_a_proof() {
        let (mut queue, log) = (Queue::default(), build_log(8, 0));
        let owner = build_request(9, Class::Owner);
        assert_eq!(admit(&mut queue, owner, &log), Some(Admission::Reserve));
        let claim = AdmissionRequest { is_claim: true, ..owner };
        assert_eq!(
            admit(
                &mut queue,
                AdmissionRequest { access: Access { class: Class::Open, generation: 1 }, ..claim },
                &log
            ),
            None
        );
        assert_eq!(admit(&mut queue, claim, &log), Some(Admission::Evaluate(Class::Owner)));
    }

    #[test]
    fn last_entry_admits_only_the_owner_of_a_new_password() {
        let admit_at = |class, generation, log| {
            let access = Access { class, generation };
            let request = AdmissionRequest { access, ..build_request(20, class) };
            admit(&mut Queue::default(), request, &log)
        };
        assert_eq!(admit_at(Class::Owner, 1, build_log(8, 2)), Some(Admission::Reserve));
        assert_eq!(admit_at(Class::Owner, 1, build_log(8, 3)), None);
        assert_eq!(admit_at(Class::Open, 2, build_log(8, 3)), None);
        assert_eq!(admit_at(Class::Owner, 2, build_log(8, 3)), Some(Admission::Reserve));
        assert_eq!(admit_at(Class::Owner, 2, build_log(8, 4)), None);
    }

    #[test]
    fn repeated_start_renews_its_reservation() {
        let (mut queue, log) = (Queue::default(), build_log(7, 0));
        let admissions = [(20, 0), (20, 2), (21, 4), (21, 5)].map(|(index, time_s)| {
            let now = Now { monotonic_time: Duration::from_secs(time_s), ..NOW };
            let limits = Limits::new(&Settings::default());
            queue.admit(&build_request(index, Class::Open), &log, &limits, now)
        });
        let reserved = Some(Admission::Reserve);
        assert_eq!(admissions, [reserved, reserved, None, reserved]);
    }

    #[test]
    fn freed_capacity_goes_first_to_a_claim_whose_request_has_ended() {
        let (mut queue, log) = (Queue::default(), build_log(7, 0));
        let [earlier, claimed] = [20, 21].map(|index| build_request(index, Class::Open));
        let mut waiter = queue.add_waiter(&earlier).unwrap();
        queue.add_claim(&claimed, NOW);
        assert_eq!(admit(&mut queue, earlier, &log), None);
        assert_eq!(waiter.try_recv(), Ok(None));
        assert_eq!(admit(&mut queue, claimed, &log), Some(Admission::Reserve));
    }

    #[test]
    fn freed_capacity_goes_to_the_lowest_rank_that_still_waits() {
        let mut queue = Queue::default();
        let [mut late, mut early, earliest] =
            [22, 21, 20].map(|index| queue.add_waiter(&build_request(index, Class::Open)).unwrap());
        drop(earliest);
        assert_eq!(admit(&mut queue, build_request(19, Class::Open), &build_log(7, 0)), None);
        assert_eq!((early.try_recv(), late.try_recv()), (Ok(Some(())), Ok(None)));
    }
}
