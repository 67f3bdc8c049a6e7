//! Fits the tables in memory into a budget. See `journal/memory-limit.md`.

/// What the tables that clients fill occupy at their full capacities: channels, handshakes and the queue.
const BYTES_PER_WORKER: u64 = 320 << 20;
/// The same for requests in progress, confirmations, signatures, reservations, leases, checks and resets.
const SHARED_BYTES: u64 = 480 << 20;
/// A node with fewer workers has the tables of this many.
const MIN_WORKER_COUNT: usize = 2;

/// The factor, at most 1, by which a node reduces the capacity of each table.
///
/// A full table sheds new work or evicts its oldest entry. Neither frees a guess or shortens a lease.
#[derive(Clone, Copy, Debug)]
pub struct TableScale {
    factor: f64,
    worker_count: usize,
}

impl Default for TableScale {
    fn default() -> Self {
        Self::new(u64::MAX, 1)
    }
}

impl TableScale {
    /// Returns the scale at which the full tables of a node occupy at most `budget_bytes`.
    pub fn new(budget_bytes: u64, worker_count: usize) -> Self {
        let worker_count = worker_count.max(MIN_WORKER_COUNT);
        let full_bytes = SHARED_BYTES + BYTES_PER_WORKER * worker_count as u64;
        Self { factor: (budget_bytes as f64 / full_bytes as f64).min(1.0), worker_count }
    }

    /// Returns the capacity of a table that holds `full_capacity` entries without a memory limit.
    pub fn scale_capacity(self, full_capacity: usize) -> usize {
        ((full_capacity as f64 * self.factor) as usize).max(1)
    }

    /// Returns the size of a buffer for peers that has `full_bytes` without a memory limit. An eighth
    /// stays, which must hold the largest message.
    pub fn scale_peer_buffer(self, full_bytes: usize) -> usize {
        self.scale_capacity(full_bytes).max(full_bytes / 8)
    }

    /// Returns the most channels, and the most handshakes. The oldest is evicted, so at full scale this
    /// holds about 3 s of the starts that a flooded node serves: a client's time for Argon2id.
    pub(crate) fn get_max_login_count(self) -> usize {
        self.scale_capacity(self.worker_count << 16)
    }
}
