//! Decides which packets a node serves, in which order and on which worker.
//!
//! [`Admission::admit_packet`] refuses or ranks a packet by its header, before any key exchange. The
//! ranked jobs of all carriers wait in one queue, from which workers take batches. The caller supplies
//! the time, so the simulator's load model runs this code.

mod config;
mod queue;
mod rank;
mod rate_table;
mod source_limits;
#[cfg(test)]
mod tests;
mod threshold;

use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use siphasher::sip::SipHasher24;
use splitpass_crypto::SymmetricKey;
use splitpass_protocol::message::{Refusal, Request};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::transport::{
    Cookie, Hint, PriorityKey, PriorityUse, RequestBody, RequestPacket,
};
use splitpass_protocol::{NodeId, OPERATOR_COUNT, OperatorIndex, THRESHOLD};
use subtle::ConstantTimeEq;

pub use self::config::{RateLimitConfig, require_nonzero};
pub use self::queue::{BATCH_LENGTH, Counts, Load, REQUEST_LIFETIME};
use self::queue::{CUTOFF_DEMAND, Outcome, PASS_BATCH_COUNT, Queue};
pub use self::rank::{Level, Rank};
pub use self::rate_table::RateTable;
use self::rate_table::RecentHashes;
use self::source_limits::SourceLimits;
pub use self::source_limits::{ConnectionLimiter, SourcePermit, contains_address};
use crate::TableScale;
pub use crate::environment::Now;

/// How long the rank of a shedding tag or an address holds.
const RANK_PERIOD_MS: u64 = 2000;
/// A cookie is valid in the period in which it was issued, and in the next.
const COOKIE_PERIOD: Duration = Duration::from_secs(120);
/// All priority tokens of one account move one packet ahead per interval, with a burst of ten.
const TOKEN_INTERVAL: Duration = Duration::from_secs(2);
/// A request that has waited this long in the socket has probably been served by three other
/// operators, so it must not delay those that arrive after the stall.
const LATE_AGE: Duration = Duration::from_millis(100);
/// Datagrams that wait longer than this in the socket show that its reader has no time to spare.
const MAX_RECEIVER_LAG: Duration = Duration::from_millis(10);
/// Arrivals beyond this multiple of the served jobs are a flood, in which an address needs a cookie.
/// An ordinary overload must not reach it, because a cookie doubles a login's first packets.
const FLOOD_FACTOR: u64 = 32;
/// In a flood, this multiple of the served jobs gets a cookie.
const COOKIE_FACTOR: u64 = 4;
/// A client sends the second copy whenever a reply is slightly late, and this one if it needs the operator.
const NEEDED_COPY_NUMBER: u64 = 3;
/// No login or write sends this many requests on one channel.
const MIN_POOLED_COUNTER: u32 = 32;
/// The connections that a worker without a backlog accepts between two passes.
const MAX_ACCEPT_COUNT: usize = 64;
/// The same in an overload. With fewer, a connection with a priority token expires in the kernel's queue.
const OVERLOAD_ACCEPT_COUNT: usize = 4 * PASS_BATCH_COUNT;

/// What an [`Admission`] starts from.
pub struct AdmissionParameters<'a> {
    /// The node's operator and number.
    pub node: (OperatorIndex, NodeId),
    /// All operators have this key, and no client has it.
    pub enumeration_key: &'a SymmetricKey,
    /// A random key that lasts as long as the process.
    pub local_key: [u8; 16],
    /// The limits on each source.
    pub rate_limit: &'a RateLimitConfig,
    /// The threads that take jobs.
    pub worker_count: usize,
    /// How long a new request may wait during an overload.
    pub overload_timeout: Duration,
    /// How long a busy node lets datagrams collect in its sockets.
    pub batch_delay: Duration,
}

/// One node's limits and queue. `T` is the driver's job. All methods may be called from any thread.
pub struct Admission<T> {
    node: (OperatorIndex, NodeId),
    rank_hasher: SipHasher24,
    cookie_hasher: siphasher::sip128::SipHasher24,
    priority_key: PriorityKey,
    token_rates: RateTable,
    /// The ranks that have been used, alone and with their requests.
    used_ranks: RecentHashes,
    used_token_proofs: RecentHashes,
    /// The addresses that have a write to send.
    writers: RecentHashes,
    limits: Option<SourceLimits>,
    queue: Mutex<Queue<(Origin, T)>>,
    priority_packet_count: AtomicU64,
    /// By operator.
    is_unreachable: [AtomicBool; OPERATOR_COUNT],
}

/// Where a packet came from.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// The address whose limits apply.
    pub address: IpAddr,
    /// Why the node believes it.
    pub class: SourceClass,
}

/// Why the node believes a source address. Each class has budgets of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum SourceClass {
    /// A datagram without a cookie: the address may be forged.
    Unvalidated,
    /// A datagram with a cookie, or a TCP connection.
    Validated,
    /// A listed relay reported the address.
    Relayed,
}

/// How a packet arrived.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// Its source.
    pub origin: Origin,
    /// How long it waited in the socket, or `None` if it came on a connection.
    pub datagram_age: Option<Duration>,
    /// Whether it is among the first packets of a channel in memory, and so needs no key exchange.
    pub has_channel: bool,
}

/// Why a packet is not served, and what its sender is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rejection {
    /// The cause.
    pub result: PacketResult,
    /// `None` for silence.
    pub hint: Option<Hint>,
}

/// What became of a client's packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum PacketResult {
    /// It got a sealed reply.
    Served,
    /// It is no packet.
    Malformed,
    /// It waited for longer than [`REQUEST_LIFETIME`].
    Stale,
    /// Its source is over a limit.
    RateLimited,
    /// The node is overloaded.
    Shed,
    /// It does not open under a transport key.
    UnknownKey,
}

/// Permission to serve a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Permit {
    /// Other operators may shed this login, so an evaluation could cost guess budget in vain.
    pub needs_reservation: bool,
}

/// What a driver must do with a job that has left the queue.
pub type Verdict = Result<Permit, Rejection>;

impl<T> Admission<T> {
    /// Creates an empty queue whose workers are asleep.
    pub fn new(parameters: AdmissionParameters<'_>) -> Self {
        let AdmissionParameters { node, enumeration_key, local_key, rate_limit, .. } = parameters;
        let rank_key = enumeration_key.derive("splitpass/2/rank", &[]);
        let rank_key = rank_key.expose_secret().first_chunk().expect("a key has 32 bytes");
        let cookie_hasher = siphasher::sip128::SipHasher24::new_with_key(&local_key);
        let table_key = &cookie_hasher.hash(b"tables").as_bytes();
        Self {
            node,
            rank_hasher: SipHasher24::new_with_key(rank_key),
            cookie_hasher,
            priority_key: PriorityKey::new(enumeration_key),
            token_rates: RateTable::with_interval(TOKEN_INTERVAL, 10 * TOKEN_INTERVAL, table_key),
            used_ranks: RecentHashes::new(),
            used_token_proofs: RecentHashes::new(),
            writers: RecentHashes::new(),
            limits: rate_limit.enabled.then(|| SourceLimits::new(rate_limit, table_key)),
            queue: Mutex::new(Queue::new(
                parameters.worker_count,
                parameters.overload_timeout,
                parameters.batch_delay,
            )),
            priority_packet_count: AtomicU64::new(0),
            is_unreachable: Default::default(),
        }
    }

    /// Shortens the queue, so that it sheds a backlog earlier.
    #[must_use]
    pub fn scale_queue(mut self, scale: TableScale) -> Self {
        let queue = self.queue.get_mut();
        queue.max_lane_length = scale.scale_capacity(queue.max_lane_length);
        self
    }

    /// Returns the rank with which to [enqueue](Self::enqueue) `packet`, or why it is refused.
    pub fn admit_packet(
        &self,
        packet: &RequestPacket,
        arrival: Arrival,
        now: Now,
    ) -> Result<Rank, Rejection> {
        let (Arrival { origin, has_channel, .. }, time) = (arrival, now.monotonic_time);
        // A late finish still frees guess budget. A late start would only spend it.
        if !has_channel && arrival.datagram_age > Some(REQUEST_LIFETIME) {
            return Err(Rejection { result: PacketResult::Stale, hint: None });
        }
        match (&packet.body, &self.limits) {
            (RequestBody::GetCluster(_) | RequestBody::GetClusterUpdates(..), _) => {
                self.admit_unsealed_request(origin, time)?
            }
            (_, Some(limits)) if !limits.admit_sealed_packet(origin, has_channel, time) => {
                return Err(self.reject_source(limits, origin, arrival.datagram_age, time));
            }
            _ => {}
        }
        Ok(self.rank_packet(packet, arrival, now))
    }

    /// Returns the rank of a packet that has passed the limits.
    pub fn rank_packet(&self, packet: &RequestPacket, arrival: Arrival, now: Now) -> Rank {
        if arrival.has_channel {
            return Rank { level: Level::Continuation, hash: 0 };
        }
        let (load, class, id) = (self.get_load(), arrival.origin.class, packet.get_id());
        let channel = u64::from_le_bytes(id.channel);
        let [kind, tag] = match &packet.body {
            RequestBody::Sealed(sealed) => [0, sealed.shedding_tag.into()],
            RequestBody::GetCluster(_) | RequestBody::GetClusterUpdates(..) => [1, channel],
        };
        let request = [tag, channel, id.counter.into(), class as u64];
        let request_hash = self.rank_hasher.hash(request.map(u64::to_le_bytes).as_flattened());
        let copy_number =
            (1..=NEEDED_COPY_NUMBER).find(|it| self.used_ranks.insert(request_hash ^ it));
        let is_needed = copy_number == Some(NEEDED_COPY_NUMBER) && id.counter == 0;
        let tag_hash = self.hash_tag([kind, tag], arrival, now);
        let position = if load.is_ranked { self.get_operator_position(tag_hash) } else { 0 };
        // A client that has found a low rank can use it once, and once more with a cookie. Whoever
        // sends another's tag first only gives that request another random rank.
        let use_tag = |purpose: u64| self.used_ranks.insert(tag_hash ^ class as u64 ^ purpose << 2);
        let demand = load.threshold.compute_demand(Rank { level: Level::First, hash: tag_hash });
        let is_shed = load.is_overloaded && demand > CUTOFF_DEMAND;
        let mut hash = match copy_number {
            // Nobody gains by repeating a high rank, so it is not recorded.
            Some(1) if is_shed || use_tag(0) => tag_hash,
            _ => self.hash_rank([2, request_hash], now),
        };
        // In an overload the socket's backlog is no stall, and delays the request at all operators.
        let is_late = arrival.datagram_age > Some(LATE_AGE) && !load.is_overloaded;
        let level = match class {
            // Without a backlog the order does not matter, so the token is neither checked nor charged.
            _ if load.has_backlog && self.admit_token(packet, now) => Level::Token,
            _ if is_late && id.counter > 0 => Level::Low,
            SourceClass::Unvalidated if is_flood(&load) => Level::Low,
            // Anyone can send copies, so they get no better odds than first requests.
            _ if is_needed && load.is_overloaded => {
                // Two operators have served this rank, and a third that should have has failed.
                if position >= THRESHOLD && tag_hash < hash && use_tag(1) {
                    hash = tag_hash;
                }
                Level::First
            }
            _ if is_needed => Level::Needed,
            _ if is_late => Level::Late,
            _ if copy_number != Some(1) => Level::Redundant,
            // A check goes to the three fastest operators, whatever their positions.
            _ if id.counter >= MIN_POOLED_COUNTER => Level::Pooled,
            // A client repeats no retry, so the fourth operator serves it too if there is capacity.
            _ if id.counter > 0 => {
                let operator_count = THRESHOLD + usize::from(!load.threshold.are_retries_equal);
                match position < operator_count || load.threshold.are_retries_few {
                    true => Level::Retry,
                    false => Level::Redundant,
                }
            }
            _ if position == THRESHOLD => Level::Fourth,
            _ if position > THRESHOLD => Level::Fifth,
            _ => Level::First,
        };
        Rank { level, hash }
    }

    /// Returns the rank of a TLS handshake, and the permit that its connection holds, or `None` if
    /// `address` is over a limit.
    pub fn admit_connection(
        &self,
        address: IpAddr,
        now: Now,
    ) -> Option<(Rank, Option<SourcePermit>)> {
        let origin = Origin { address, class: SourceClass::Validated };
        let permit = match self.limits.as_ref().filter(|limits| !limits.is_provider(origin)) {
            Some(limits) => Some(limits.connections.admit_connection(address, now.monotonic_time)?),
            None => None,
        };
        let (level, hash) = match self.writers.remove(self.hash_writer(address)) {
            true => (Level::Continuation, 0),
            false => (Level::Connection, self.hash_rank(group_address(address), now)),
        };
        Some((Rank { level, hash }, permit))
    }

    /// Returns the rank of a TLS handshake that had `rank`, and whose ClientHello has the ALPN name
    /// `protocol`. Call it only during a backlog, because it charges the token's account.
    pub fn rank_handshake(&self, rank: Rank, protocol: &[u8], now: Now) -> Rank {
        let token = self.priority_key.verify_connection(protocol, self.node, now.wall_time);
        match token.is_some_and(|token| self.charge_token(token, now)) {
            true => Rank { level: rank.level.min(Level::Token), ..rank },
            false => rank,
        }
    }

    /// Makes the next connection from `address` a continuation, because a write does not fit a datagram.
    pub fn expect_write(&self, address: IpAddr) {
        self.writers.insert(self.hash_writer(address));
    }

    /// Counts a request that is answered without a channel.
    pub fn admit_unsealed_request(&self, origin: Origin, now: Duration) -> Result<(), Rejection> {
        match &self.limits {
            Some(limits)
                if !limits.get_budgets(origin.class).requests.admit(origin.address, now) =>
            {
                Err(self.reject_source(limits, origin, None, now))
            }
            _ => Ok(()),
        }
    }

    /// Counts an opened request that no start has paid for.
    pub fn admit_request(
        &self,
        origin: Origin,
        request: &Request,
        now: Duration,
    ) -> Result<Permit, Refusal> {
        let Some(limits) = &self.limits else { return Ok(Permit { needs_reservation: false }) };
        limits.admit_request(origin, request, now)?;
        Ok(Permit { needs_reservation: limits.is_near_limit(origin, now) })
    }

    /// Counts a packet that did not open.
    pub fn record_invalid_packet(&self, origin: Origin, now: Duration) {
        if let Some(limits) = &self.limits {
            limits.get_budgets(origin.class).refusals.admit(origin.address, now);
        }
    }

    /// Adds `job` to the queue. Returns the job that is shed if the queue is full.
    pub fn enqueue(
        &self,
        rank: Rank,
        origin: Origin,
        job: T,
        now: Duration,
    ) -> Option<(T, Verdict)> {
        let mut queue = self.queue.lock();
        let needs_hint = |load: &Load| self.select_hint(rank, origin, load, now).is_some();
        let entry = queue.push(rank, (origin, job), now, needs_hint)?;
        Some(self.decide_job(entry, &queue.get_load(), now))
    }

    /// Returns a worker that the driver must wake. Call it until it returns `None`: after
    /// [`Self::enqueue`], and every millisecond while [`Self::count_jobs`] is not zero.
    pub fn poll_worker(&self, now: Duration) -> Option<usize> {
        self.queue.lock().poll_worker(now)
    }

    /// Returns a worker's next jobs. If there are none, it sleeps until [`Self::poll_worker`] names it.
    pub fn take_pass(&self, worker_index: usize, now: Duration) -> Vec<(T, Verdict)> {
        let mut queue = self.queue.lock();
        let (entries, load) = (queue.take_pass(worker_index, now), queue.get_load());
        drop(queue);
        entries.into_iter().map(|entry| self.decide_job(entry, &load, now)).collect()
    }

    /// Returns the number of jobs in the queue.
    pub fn count_jobs(&self) -> usize {
        self.queue.lock().count_jobs()
    }

    /// Returns the queue's measurements.
    pub fn get_load(&self) -> Load {
        self.queue.lock().get_load()
    }

    /// Returns how many connections a worker may accept between two passes.
    ///
    /// Clients connect when a node is slow. The kernel drops their SYNs for far less than a worker
    /// pays to accept and reset them, which would keep the node slow.
    pub fn get_accept_limit(&self) -> usize {
        match self.get_load() {
            // The cost would prolong an overload that only retries sustain.
            load if load.threshold.are_retries_equal => OVERLOAD_ACCEPT_COUNT,
            Load { has_backlog: true, .. } => PASS_BATCH_COUNT,
            _ => MAX_ACCEPT_COUNT,
        }
    }

    /// Records the operators with a node that shares accounts with this one and misses its heartbeats.
    pub fn set_unreachable_operators(&self, operators: OperatorSet) {
        for (operator, flag) in OperatorIndex::ALL.into_iter().zip(&self.is_unreachable) {
            if flag.load(Relaxed) != operators.contains(operator) {
                flag.store(operators.contains(operator), Relaxed);
            }
        }
    }

    /// Returns how many packets and handshakes a priority token has moved ahead of a backlog.
    pub fn count_priority_packets(&self) -> u64 {
        self.priority_packet_count.load(Relaxed)
    }

    /// Returns a stateless proof that `address` receives this node's datagrams.
    ///
    /// The MAC is SipHash-2-4, as in DNS cookies (RFC 9018). Limits ignore the port, so it does too.
    pub fn issue_cookie(&self, address: IpAddr, now: Duration) -> Cookie {
        let address = match address {
            IpAddr::V4(address) => address.to_ipv6_mapped(),
            IpAddr::V6(address) => address,
        };
        let period = u128::from(now.as_secs() / COOKIE_PERIOD.as_secs());
        Cookie(
            self.cookie_hasher
                .hash([address.octets(), period.to_le_bytes()].as_flattened())
                .as_bytes(),
        )
    }

    /// Returns the origin of a datagram from `address` that carries `cookie`.
    pub fn identify_datagram(
        &self,
        address: IpAddr,
        cookie: Option<Cookie>,
        now: Duration,
    ) -> Origin {
        let is_valid = |cookie: Cookie| {
            let mut times = [now, now.saturating_sub(COOKIE_PERIOD)].into_iter();
            times.any(|time| self.issue_cookie(address, time).0.ct_eq(&cookie.0).into())
        };
        let class = if cookie.is_some_and(is_valid) {
            SourceClass::Validated
        } else {
            SourceClass::Unvalidated
        };
        Origin { address, class }
    }

    /// An unvalidated source gets a cookie while the node has time, because someone else may have used its budget.
    fn reject_source(
        &self,
        limits: &SourceLimits,
        origin: Origin,
        age: Option<Duration>,
        now: Duration,
    ) -> Rejection {
        let may_hint = limits.get_budgets(origin.class).hints.admit(origin.address, now);
        let hint = match origin.class {
            SourceClass::Unvalidated => (may_hint
                || age < Some(MAX_RECEIVER_LAG) && !self.get_load().is_overloaded)
                .then(|| Hint::Cookie(self.issue_cookie(origin.address, now))),
            _ => may_hint.then_some(Hint::RateLimited),
        };
        Rejection { result: PacketResult::RateLimited, hint }
    }

    fn admit_token(&self, packet: &RequestPacket, now: Now) -> bool {
        (packet.operator, packet.node) == self.node
            && (self.priority_key.verify(packet, now.wall_time))
                .is_some_and(|token| self.charge_token(token, now))
    }

    fn charge_token(&self, token: PriorityUse, now: Now) -> bool {
        // A copy of a proof must not use up its account's rate.
        let is_admitted = self.used_token_proofs.insert(token.id)
            && self.token_rates.admit_key(&token.account_prefix, now.monotonic_time);
        if is_admitted {
            self.priority_packet_count.fetch_add(1, Relaxed);
        }
        is_admitted
    }

    fn decide_job(
        &self,
        (rank, (origin, job), outcome): (Rank, (Origin, T), Outcome),
        load: &Load,
        now: Duration,
    ) -> (T, Verdict) {
        let verdict = match outcome {
            Outcome::Served { is_marginal } => Ok(Permit { needs_reservation: is_marginal }),
            Outcome::Expired => Err(Rejection { result: PacketResult::Stale, hint: None }),
            Outcome::Shed => Err(Rejection {
                result: PacketResult::Shed,
                hint: self.select_hint(rank, origin, load, now),
            }),
        };
        (job, verdict)
    }

    /// Sending costs more than receiving, so hints to all of a flood would take most of the node's time.
    fn select_hint(&self, rank: Rank, origin: Origin, load: &Load, now: Duration) -> Option<Hint> {
        let Counts { arrival_count, served_count, shed_count, .. } = load.counts;
        if origin.class == SourceClass::Unvalidated && is_flood(load) {
            let is_selected = rank.hash / COOKIE_FACTOR <= u64::MAX / arrival_count * served_count;
            return is_selected.then(|| Hint::Cookie(self.issue_cookie(origin.address, now)));
        }
        let position = self.get_operator_position(rank.hash);
        // Three hints tell a client that no quorum is left, so the other operators save their own.
        let is_responsible = position < THRESHOLD
            || self.is_unreachable.iter().any(|it| it.load(Relaxed))
            || position == THRESHOLD && origin.class == SourceClass::Relayed;
        let has_hint = match rank.level {
            Level::Continuation | Level::Token | Level::Needed => true,
            // A hint would stop the retransmission by which a client asks for this operator.
            Level::Redundant => false,
            Level::Fourth | Level::Fifth => {
                is_responsible && load.threshold.compute_quorum_demand(rank) > 1.0
            }
            _ if shed_count <= served_count => true,
            Level::First | Level::Late => is_responsible,
            Level::Retry | Level::Pooled | Level::Low | Level::Connection => false,
        };
        has_hint.then_some(Hint::Overloaded)
    }

    /// Returns this operator's index in an order of the reachable operators that `hash` selects.
    ///
    /// The first three suffice, so operators that lack up to two fifths of the capacity fail no login.
    /// One that wrongly counts a peer as unreachable only serves more logins.
    fn get_operator_position(&self, hash: u64) -> usize {
        let get_key = |offset: usize| (hash.to_le_bytes()[offset], offset);
        let own_key = get_key(self.node.0.to_offset());
        (0..OPERATOR_COUNT)
            .filter(|it| get_key(*it) < own_key && !self.is_unreachable[*it].load(Relaxed))
            .count()
    }

    /// Returns the rank of a shedding tag. Its low bytes order the operators, and do not depend on the
    /// time: operators that disagreed on them would leave a login fewer than three replies or hints.
    fn hash_tag(&self, [kind, tag]: [u64; 2], arrival: Arrival, now: Now) -> u64 {
        let wall_time = now.wall_time - arrival.datagram_age.unwrap_or_default();
        let (order_bit_count, rank) =
            (8 * OPERATOR_COUNT, self.hash_rank([kind, tag], Now { wall_time, ..now }));
        rank >> order_bit_count << order_bit_count
            | self.rank_hasher.hash(&tag.to_le_bytes()) >> (64 - order_bit_count)
    }

    fn hash_rank(&self, [kind, value]: [u64; 2], now: Now) -> u64 {
        let input = [kind, value, now.wall_time.0 / RANK_PERIOD_MS];
        self.rank_hasher.hash(input.map(u64::to_le_bytes).as_flattened())
    }

    fn hash_writer(&self, address: IpAddr) -> u64 {
        self.rank_hasher.hash(group_address(address).map(u64::to_le_bytes).as_flattened())
    }
}

fn is_flood(load: &Load) -> bool {
    load.is_overloaded && load.counts.arrival_count > FLOOD_FACTOR * load.counts.served_count
}

/// Returns the family, and the IPv4 address or the IPv6 /64.
fn group_address(address: IpAddr) -> [u64; 2] {
    match address {
        IpAddr::V4(address) => [4, address.to_bits().into()],
        IpAddr::V6(address) => [6, (address.to_bits() >> 64) as u64],
    }
}
