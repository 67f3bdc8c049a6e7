//! Delivery of sealed requests. `rules.md` has the rules.
//!
//! A [`Scheduler`] decides what to send when, with one [`Delivery`] per operator. They have no keys,
//! sockets or clock: the caller supplies packets and the time, and sends what they return.

mod conditions;
mod connections;
mod machine;
mod route;
pub(crate) mod timers;

use std::time::Duration;

use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::transport::{MAX_RELAY_PACKET_COUNT, RelayRequest, RequestPacket};
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

pub use self::conditions::{Conditions, ConnectionPolicy, Mode, PerCarrier};
use self::machine::Transmission;
pub use self::machine::{Delivery, Output, Reachability, RequestKind};
pub use self::route::Route;
use self::timers::{MIN_BACKOFFS, REQUEST_TIMEOUT, STRAGGLER_DELAY, add_jitter, back_off};
use crate::Carrier;

/// The requests of one phase of an operation, and what the operators' deliveries have in common.
pub struct Scheduler {
    /// In the order of the operators. Call [`Self::update_conditions`] after a change.
    pub deliveries: [Delivery; OPERATOR_COUNT],
    /// The argument of the deliveries' methods.
    pub conditions: Conditions,
    /// Since when three operators have replied to their latest requests.
    settled_since: Option<Duration>,
    retry_time: Option<Duration>,
    /// Silence causes no retry before this time.
    round_end_time: Duration,
    /// How often each of [`MIN_BACKOFFS`] was used.
    backoff_counts: [u32; 2],
}

/// What to send now.
pub enum Transmit {
    /// A packet for its node, by datagram or by HTTPS.
    Direct(Carrier, RequestPacket),
    /// An HTTP request to the relay.
    Relay(RelayRequest),
}

impl Scheduler {
    /// `allowed` has the carriers for requests that fit a datagram, and those for the others.
    pub fn new(
        now: Duration,
        routes: [Route; OPERATOR_COUNT],
        allowed: [PerCarrier<bool>; 2],
        conditions: Conditions,
    ) -> Self {
        let deliveries = routes.map(|route| Delivery::new(route, allowed, now));
        Self {
            deliveries,
            conditions,
            settled_since: None,
            retry_time: None,
            round_end_time: Duration::ZERO,
            backoff_counts: [0; 2],
        }
    }

    /// Returns the operators whose deliveries `predicate` accepts.
    pub fn list_operators(&self, predicate: impl Fn(&Delivery) -> bool) -> OperatorSet {
        OperatorSet::from_fn(|operator| predicate(&self.deliveries[operator.to_offset()]))
    }

    /// Draws the conclusions from the packets and requests that the deliveries were given.
    pub fn update_conditions(&mut self, now: Duration) {
        let count = |predicate: fn(&Delivery) -> bool| self.list_operators(predicate).count();
        let (shed_count, reply_count) =
            (count(Delivery::is_shed), count(|it| it.reply_carrier.is_some()));
        let relayed_count = count(|it| it.reply_carrier == Some(Carrier::Relay));
        // A relay's hints alone must not slow the datagrams.
        let refusing_count = count(|it| {
            it.silence.is_shed[Carrier::Relay as usize] && it.silence.has_connection_failed
        });
        let silent_count = count(|it| {
            it.reply_carrier.is_none() && it.pending.is_some() && !it.silence.has_connection_failed
        });
        let is_settled = count(Delivery::is_settled) >= THRESHOLD;
        self.settled_since = is_settled.then(|| self.settled_since.unwrap_or(now));
        self.conditions.reply_count = reply_count;
        self.conditions.silent_count = silent_count;
        self.conditions.has_relay_reply |= relayed_count > 0;
        self.conditions.has_datagram_path |=
            self.deliveries.iter().any(|it| it.has_recent_datagram(now));
        self.conditions.is_congested =
            reply_count < THRESHOLD && (shed_count > 0 || refusing_count >= THRESHOLD);
        self.conditions.is_overloaded =
            shed_count >= THRESHOLD || shed_count > 0 && reply_count == 0;
        // One of three operators is running and honest.
        let probe_count = THRESHOLD as u32;
        let (front, back) =
            self.deliveries.split_at_mut(usize::from(self.conditions.jitter) % OPERATOR_COUNT);
        let silent = (back.iter_mut().chain(front))
            .filter(|it| it.reply_carrier.is_none() && it.pending.is_some());
        let mut open_count = 0;
        for (number, delivery) in (1..).zip(silent) {
            delivery.probe_number = (open_count < probe_count).then_some(probe_count.min(number));
            // A failed connection shows nothing about a relay's hints, so another joins the last.
            open_count += u32::from(!delivery.silence.has_connection_failed);
        }
        // All operators serve the same logins, so one of them, in turn, decides each retry. Its
        // reply is the first, which releases the other requests, or the third.
        let is_refused = match reply_count {
            0 => shed_count >= THRESHOLD,
            // One of two may be a liar, so the other must not miss the last retry.
            2 => shed_count >= THRESHOLD || shed_count == 2 && !self.is_last_retry(),
            _ => false,
        };
        let timeout_counts =
            self.deliveries.iter().filter_map(|it| Some(it.pending?.timeout_count));
        let turn = usize::from(self.conditions.jitter) + timeout_counts.max().unwrap_or(0) as usize;
        self.deliveries.iter_mut().for_each(|it| it.defers_retry = is_refused);
        let mut shed = self.deliveries.iter_mut().filter(|it| it.is_shed());
        if let Some(delivery) = shed.nth(turn % shed_count.max(1)) {
            delivery.defers_retry = false;
        }
    }

    /// Returns whether the phase ends before another retry follows the latest.
    fn is_last_retry(&self) -> bool {
        let mut shed = self.deliveries.iter().filter(|it| it.is_shed());
        shed.any(|it| it.get_due_time(&self.conditions) >= Some(it.get_deadline(&self.conditions)))
    }

    /// Advances the deliveries to `now`, and returns what is due.
    pub fn poll_transmits(&mut self, now: Duration) -> Vec<Transmit> {
        let (mut transmits, mut packets, mut awaited_count) = (Vec::new(), Vec::new(), 0);
        self.deliveries.iter_mut().for_each(|it| it.handle_timeout(now, &self.conditions));
        while let Some((_, offset)) = self.select_connection().filter(|it| it.0 <= now) {
            self.deliveries[offset].add_connection(now);
        }
        let mut conditions = self.conditions;
        let (mut first_halves, mut has_page) = (Vec::new(), false);
        while let Some(Transmission { carrier, packet, first_half, is_awaited }) =
            self.deliveries.iter_mut().find_map(|it| it.poll_transmit(now, &conditions))
        {
            if carrier == Carrier::Relay {
                let kind = self.deliveries[packet.operator.to_offset()].get_kind(packet.get_id());
                has_page |= kind == Some(RequestKind::Page);
                packets.insert(if is_awaited { awaited_count } else { packets.len() }, packet);
                first_halves.extend(first_half);
                awaited_count += usize::from(is_awaited);
                conditions.has_relay_request =
                    packets.len() + first_halves.len() < MAX_RELAY_PACKET_COUNT;
            } else {
                transmits.extend(first_half.map(|half| Transmit::Direct(carrier, half)));
                transmits.push(Transmit::Direct(carrier, packet));
            }
        }
        // A first half gets no reply, so a relay must not wait for one.
        let mut answerable_count = packets.len();
        packets.append(&mut first_halves);
        for packets in packets.chunks(MAX_RELAY_PACKET_COUNT) {
            let max_count = answerable_count.min(packets.len());
            answerable_count -= max_count;
            let (reply_count, count) = match std::mem::take(&mut awaited_count).min(max_count) {
                _ if max_count == 0 => (0, 0),
                _ if conditions.mode == Mode::Lingering && has_page => (1, max_count),
                _ if conditions.mode == Mode::Lingering => (0, 0),
                count @ 1.. if conditions.needs_all_replies => (count, count),
                // These replace requests whose replies are late, and those replies serve as well.
                ..THRESHOLD => (1, max_count),
                count => (THRESHOLD, count),
            };
            let (reply_count, awaited_count) = (reply_count as u8, count as u8);
            transmits.push(Transmit::Relay(RelayRequest {
                reply_count,
                awaited_count,
                packets: packets.to_vec(),
            }));
        }
        transmits
    }

    /// Returns when to call [`Self::poll_transmits`] next.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let times = self.deliveries.iter().filter_map(|it| it.poll_timeout(&self.conditions));
        times.chain(self.select_connection().map(|it| it.0)).min()
    }

    /// Returns when the unanswered request to `operator` may be replaced, if there is one.
    pub fn get_due_time(&self, operator: OperatorIndex) -> Option<Duration> {
        self.deliveries[operator.to_offset()].get_due_time(&self.conditions)
    }

    /// Returns when to call [`Self::handle_retry_timeout`], unless the replies suffice by then.
    pub fn poll_retry_timeout(&self) -> Duration {
        let due_time = OperatorIndex::ALL.into_iter().filter_map(|it| self.get_due_time(it)).min();
        let straggler_time = self.settled_since.map_or(Duration::MAX, |it| it + STRAGGLER_DELAY);
        self.retry_time.unwrap_or(
            due_time.map_or(Duration::ZERO, |it| it.max(self.round_end_time)).min(straggler_time),
        )
    }

    /// Gives the next requests time before the silent operators cause a connection or a retry. The
    /// round probably succeeds without them.
    pub fn begin_round(&mut self, now: Duration) {
        self.deliveries.iter_mut().for_each(|it| it.fallback_time = now);
        self.round_end_time = now + REQUEST_TIMEOUT;
    }

    /// Ends the current backoff at `now`, and makes the next one the shortest.
    pub fn reset_backoff(&mut self, now: Duration) {
        self.retry_time = self.retry_time.map(|time| time.min(now));
        self.backoff_counts[0] = 0;
    }

    /// Begins a backoff and returns `false`, or ends one and returns `true`: the caller then retries.
    /// `is_overloaded` says that sealed refusals leave no three operators with capacity.
    pub fn handle_retry_timeout(&mut self, now: Duration, is_overloaded: bool, random: u8) -> bool {
        if self.retry_time.take().is_some() {
            self.settled_since = self.settled_since.map(|_| now);
            return true;
        }
        let count = &mut self.backoff_counts[usize::from(is_overloaded)];
        let limit = REQUEST_TIMEOUT * (1 + u32::from(is_overloaded));
        let backoff = back_off(MIN_BACKOFFS[usize::from(is_overloaded)], *count, limit);
        self.retry_time = Some(now + add_jitter(backoff, random));
        *count += 1;
        false
    }
}
