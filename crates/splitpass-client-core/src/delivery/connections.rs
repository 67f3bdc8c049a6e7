//! Which silent operator gets a connection while datagrams or the relay work for the others.
//!
//! A connection costs a node far more than a datagram, and a silent node is usually a slow one. So a
//! phase connects late, and only to as many operators as it needs.

use std::time::Duration;

use splitpass_protocol::subsets::select_by_rank;
use splitpass_protocol::{OPERATOR_COUNT, THRESHOLD};

use super::timers::CONNECTION_DELAY;
use super::{ConnectionPolicy, Delivery, Mode, Scheduler};
use crate::Carrier;

impl Scheduler {
    /// Returns when to add the next connection, and the offset of its operator.
    pub(super) fn select_connection(&self) -> Option<(Duration, usize)> {
        if self.conditions.mode != Mode::Blocked
            || self.conditions.connection_policy == ConnectionPolicy::Never
        {
            return None;
        }
        let offsets = (0..OPERATOR_COUNT)
            .map(|it| (it + usize::from(self.conditions.jitter)) % OPERATOR_COUNT);
        let candidates = offsets.filter_map(|offset| {
            Some((self.deliveries[offset].get_connection_demand(&self.conditions)?, offset))
        });
        if let ConnectionPolicy::Scheduled(times) = self.conditions.connection_policy {
            return candidates.map(|(_, offset)| (times[offset], offset)).min_by_key(|it| it.0);
        }
        // A hint by datagram shows that the route works. Whoever can replace a node's datagrams with
        // hints can reset its connections too.
        let is_shed = |it: &Delivery| it.silence.is_shed[Carrier::Datagram as usize];
        if self.list_operators(is_shed).count() >= THRESHOLD {
            return None;
        }
        let (silent_since, offset) = candidates
            .filter(|it| !self.deliveries[it.1].is_overloaded(&self.conditions))
            .min_by_key(|it| it.0)?;
        let mut delay = self.conditions.get_connection_budget() / 3;
        // One route that has needed a connection makes a second likely.
        if self.deliveries.iter().any(|it| it.route.needs_connection()) {
            delay = delay.min(CONNECTION_DELAY);
        }
        let time = silent_since + delay;
        Some((time.max(self.get_free_slot_time(silent_since)), offset))
    }

    /// Returns from when on fewer connections are promising than the quorum lacks, for an operator
    /// that has been silent since `silent_since`.
    fn get_free_slot_time(&self, silent_since: Duration) -> Duration {
        let timeout = self.conditions.get_connection_budget();
        let responsive = self.list_operators(|it| {
            it.reply_carrier.is_some()
                && (it.pending).is_none_or(|it| it.silent_since > silent_since + timeout / 6)
        });
        // A flooded node sends hints for only a part of what it sheds, so one connection tests that.
        let (slot_count, silence) =
            match self.conditions.is_congested && !self.conditions.has_connected {
                true => (1, timeout / 5),
                false => (THRESHOLD.saturating_sub(responsive.count()).max(1), timeout / 10),
            };
        let end_times = self.deliveries.each_ref().map(|delivery| {
            let time = delivery.connection_time.filter(|_| !delivery.silence.has_connection_failed);
            time.map_or(Duration::ZERO, |time| time + silence)
        });
        select_by_rank(&end_times, OPERATOR_COUNT - slot_count).unwrap_or_default()
    }
}
