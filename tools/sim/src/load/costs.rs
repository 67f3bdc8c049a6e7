//! What a node's work costs.

use std::time::Duration;

/// The jobs in one SIMD batch.
const LANE_COUNT: usize = 8;

/// Processor time in microseconds, unless the name says otherwise.
#[derive(Clone, Debug)]
pub struct Costs {
    /// Reading a datagram and its header.
    pub receive: f64,
    /// Sending a datagram.
    pub send: f64,
    /// Putting a thread to sleep and waking it.
    pub wake_up: f64,
    /// The key exchanges and evaluations of up to eight starts, apart from `start`.
    pub start_batch: f64,
    /// Each start in a batch.
    pub start: f64,
    /// The signatures of up to eight finishes, apart from `finish`.
    pub finish_batch: f64,
    /// Each finish in a batch.
    pub finish: f64,
    /// Opening a request that needs no batch: a duplicate, a confirmation or a release.
    pub other_request: f64,
    /// One group commit.
    pub commit: f64,
    /// One operator's part in a password change, apart from its login.
    pub change: f64,
    /// Accepting and closing a TCP connection.
    pub connection: f64,
    /// A TLS handshake.
    pub handshake: f64,
    /// The time from a commit's start until it is durable.
    pub sync_latency: Duration,
    /// The least time between the starts of two commits.
    pub commit_interval: Duration,
}

impl Costs {
    /// A Zen 5 core with AVX-512 IFMA. `journal/load-model.md` names the source of each figure.
    pub const IFMA: Self = Self {
        receive: 4.0,
        send: 6.0,
        wake_up: 15.0,
        start_batch: 65.0,
        start: 45.0,
        finish_batch: 7.0,
        finish: 18.0,
        other_request: 3.0,
        commit: 110.0,
        change: 1000.0,
        connection: 80.0,
        handshake: 150.0,
        sync_latency: Duration::from_micros(1400),
        commit_interval: Duration::from_millis(3),
    };

    /// Returns the cost of computing these numbers of starts and finishes together.
    pub(super) fn sum_batches(&self, start_count: usize, finish_count: usize) -> f64 {
        self.start_batch * start_count.div_ceil(LANE_COUNT) as f64
            + self.start * start_count as f64
            + self.finish_batch * finish_count.div_ceil(LANE_COUNT) as f64
            + self.finish * finish_count as f64
    }

    /// Returns the cost of one start and one finish in full batches, with their packets.
    pub(super) fn get_round_costs(&self) -> [f64; 2] {
        [self.sum_batches(LANE_COUNT, 0), self.sum_batches(0, LANE_COUNT)]
            .map(|cost| cost / LANE_COUNT as f64 + self.receive + self.send)
    }
}
