//! What a node's work costs.

use std::time::Duration;

use splitpass_node::admission::BATCH_LENGTH;

/// Processor time in microseconds, unless the name says otherwise.
#[derive(Clone, Debug)]
pub struct Costs {
    /// Reading a datagram and its header.
    pub receive: f64,
    /// A datagram or a SYN that the kernel drops because a queue is full.
    pub overflow: f64,
    /// Sending a datagram.
    pub send: f64,
    /// Putting a thread to sleep and waking it.
    pub wake_up: f64,
    /// A start's key exchange, which opens its channel.
    pub key_exchange: BatchCost,
    /// A start's evaluation, with the node's logic and the store's read.
    pub evaluation: BatchCost,
    /// A finish.
    pub signature: BatchCost,
    /// Verifying the three signatures of a confirmation.
    pub confirmation: f64,
    /// A request that needs no batch: a duplicate or a reservation.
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

/// The cost of work that is computed in SIMD lanes.
#[derive(Clone, Copy, Debug)]
pub struct BatchCost {
    /// For each batch, whether or not it is full.
    pub per_batch: f64,
    /// For each job in it.
    pub per_job: f64,
}

impl Costs {
    /// A vCPU with AVX-512 IFMA that shares its core. `journal/load-model.md` has the sources.
    pub const VIRTUAL_MACHINE: Self = Self {
        receive: 3.7,
        overflow: 1.5,
        send: 7.5,
        wake_up: 15.0,
        key_exchange: BatchCost { per_batch: 60.0, per_job: 12.0 },
        evaluation: BatchCost { per_batch: 70.0, per_job: 82.0 },
        signature: BatchCost { per_batch: 14.0, per_job: 31.0 },
        confirmation: 50.0,
        other_request: 6.0,
        commit: 180.0,
        change: 2100.0,
        connection: 30.0,
        handshake: 400.0,
        sync_latency: Duration::from_micros(1400),
        commit_interval: Duration::from_millis(3),
    };

    /// The same with the costs of refused packets and connections that an overloaded node had on loopback.
    pub const LOOPBACK: Self = Self { receive: 7.0, connection: 45.0, ..Self::VIRTUAL_MACHINE };

    /// Returns the cost of one start and one finish in full batches, with their packets.
    pub(super) fn get_round_costs(&self) -> [f64; 2] {
        let get_share = |cost: BatchCost| cost.sum_jobs(BATCH_LENGTH) / BATCH_LENGTH as f64;
        [get_share(self.key_exchange) + get_share(self.evaluation), get_share(self.signature)]
            .map(|cost| cost + self.receive + self.send)
    }
}

impl BatchCost {
    pub(super) fn sum_jobs(self, job_count: usize) -> f64 {
        self.per_batch * job_count.div_ceil(BATCH_LENGTH) as f64 + self.per_job * job_count as f64
    }
}
