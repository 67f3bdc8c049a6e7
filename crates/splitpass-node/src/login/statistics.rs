//! Counters and gauges of logins and the guess limit.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use splitpass_protocol::message::{Refusal, StartResponse};

use super::gauges::AttemptGauges;
use crate::Node;

/// A snapshot of a node's login activity. Counters start at zero with the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LoginStatistics {
    /// Counter: starts answered with an evaluation.
    pub evaluation_count: u64,
    /// Counter: starts answered with a reservation.
    pub reservation_count: u64,
    /// Counter: statements signed after a valid `KE3`.
    pub finish_count: u64,
    /// Counter: attempts removed on three peers' signatures.
    pub peer_confirmation_count: u64,
    /// Gauge: handshakes that await their `KE3`.
    pub handshake_count: u64,
    /// Gauge: attempts about which the node will ask its peers.
    pub scheduled_check_count: u64,
    /// Gauge: confirmed attempts kept for silent peers.
    pub retained_confirmation_count: u64,
    /// Gauge: unconfirmed attempts.
    pub attempt_count: u64,
    /// Gauge: real and unknown accounts that admit only a device key or a recovery key.
    pub throttled_account_count: u64,
}

#[derive(Default)]
pub(super) struct Counters {
    evaluation_count: AtomicU64,
    reservation_count: AtomicU64,
    finish_count: AtomicU64,
    peer_confirmation_count: AtomicU64,
    pub gauges: AttemptGauges,
}

impl Node {
    /// Returns the current counters and gauges of logins.
    pub fn get_login_statistics(&self) -> LoginStatistics {
        let (state, counters) = (&self.login, &self.login.counters);
        let totals = counters.gauges.compute_totals(self.get_aging_time());
        LoginStatistics {
            evaluation_count: counters.evaluation_count.load(Relaxed),
            reservation_count: counters.reservation_count.load(Relaxed),
            finish_count: counters.finish_count.load(Relaxed),
            peer_confirmation_count: counters.peer_confirmation_count.load(Relaxed),
            handshake_count: state.handshakes.count_entries() as u64,
            scheduled_check_count: state.checks.count_checks() as u64,
            retained_confirmation_count: state.retention.count_attempts() as u64,
            attempt_count: totals.attempt_count,
            throttled_account_count: totals.throttled_account_count,
        }
    }
}

impl Counters {
    pub(super) fn count_start(&self, result: &Result<StartResponse, Refusal>) {
        let counter = match result {
            Ok(StartResponse { evaluation: Some(_), .. }) => &self.evaluation_count,
            Ok(StartResponse { evaluation: None, .. }) => &self.reservation_count,
            Err(_) => return,
        };
        counter.fetch_add(1, Relaxed);
    }

    pub(super) fn count_finish(&self) {
        self.finish_count.fetch_add(1, Relaxed);
    }

    pub(super) fn count_peer_confirmation(&self) {
        self.peer_confirmation_count.fetch_add(1, Relaxed);
    }
}
