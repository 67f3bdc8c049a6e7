//! What the deliveries of one phase have in common: the caller's needs, and the state of the network.

use std::time::Duration;

use splitpass_protocol::OPERATOR_COUNT;

use super::timers::REQUEST_TIMEOUT;

/// One value for each [`crate::Carrier`].
pub type PerCarrier<T> = [T; 3];

/// How much the caller needs the outstanding replies.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Mode {
    /// It is computing. Only datagrams are retransmitted.
    #[default]
    Idle,
    /// It has its result, and cleans up. A relay is asked for no reply.
    Lingering,
    /// It cannot continue without a reply.
    Blocked,
}

/// What all operators' machines together know about the network.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    pub mode: Mode,
    /// The longest of this operation, on each carrier that has delivered a reply.
    pub round_trips: PerCarrier<Option<Duration>>,
    /// The operators that have replied.
    pub reply_count: usize,
    /// How many operators owe their first reply and have no failed connection.
    pub silent_count: usize,
    /// Whether silence probably means shedding: a flooded node sends hints for only a part of it.
    pub is_congested: bool,
    /// Whether three operators shed requests, or one does and none has replied.
    pub is_overloaded: bool,
    /// Whether a connection to an operator has brought anything but a shedding hint.
    pub has_connected: bool,
    /// Whether a sealed datagram has arrived within 60 s, or a shedding hint in
    /// this phase. UDP then works for this client.
    pub has_datagram_path: bool,
    /// Whether a node has shed a datagram in this phase.
    pub has_shed_datagram: bool,
    /// Whether the relay has delivered a reply in this phase.
    pub has_relay_reply: bool,
    /// Whether the relay's URL names a range, and there are no datagrams.
    pub has_relay_ranges: bool,
    pub connection_policy: ConnectionPolicy,
    /// Whether three replies are of no more use than none, so that a relay should wait for all.
    pub needs_all_replies: bool,
    /// Whether a later operation repeats what is lost.
    pub sends_datagrams_once: bool,
    /// Random, and equal for all operators so that their retries coincide.
    pub jitter: u8,
    /// The operation's.
    pub timeout: Duration,
    /// How much of `timeout` had passed when the phase began.
    pub elapsed_time: Duration,
    /// Whether the phase authorizes a write that may then have to wait for a lease.
    pub precedes_lease: bool,
    /// Whether an HTTP request to the relay is leaving anyway.
    pub has_relay_request: bool,
    /// Whether a part of an HTTP response has arrived, and the rest is outstanding.
    pub is_receiving: bool,
}

/// Why a blocked caller needs the operators that are silent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ConnectionPolicy {
    /// It lacks a quorum. After a third of the timeout, it connects to as many as that lacks.
    #[default]
    Quorum,
    /// It has a quorum, and connects to each of them at its time.
    Scheduled([Duration; OPERATOR_COUNT]),
    /// No result depends on their replies.
    Never,
}

impl Conditions {
    /// Returns the time that the phase had at its beginning.
    pub(super) fn get_phase_timeout(&self) -> Duration {
        self.timeout.saturating_sub(self.elapsed_time)
    }

    /// Returns the time whose fractions a phase without a quorum waits before its connections.
    pub(super) fn get_connection_budget(&self) -> Duration {
        // Three connections and a lease then fit the 6 s that a quorum is promised to need.
        self.get_phase_timeout() / 5 * if self.precedes_lease { 2 } else { 5 }
    }

    /// Returns how long a download of `cluster.json` runs before another joins it. One that is
    /// arriving gets longer, but not forever, because its sender may never complete it.
    pub(crate) fn get_download_delay(&self) -> Duration {
        REQUEST_TIMEOUT.min(self.timeout / 10) * if self.is_receiving { 3 } else { 1 }
    }
}
