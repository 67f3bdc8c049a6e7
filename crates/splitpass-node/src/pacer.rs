//! Keeps background work from delaying the logins that share its thread.

use std::time::Duration;

use crate::Environment;

/// The cost of one operation on an in-memory table, which is the unit of all costs.
pub(crate) const TABLE_COST: usize = 1;
/// The cost of reading or writing one row of the store.
pub(crate) const ROW_COST: usize = 16;
/// The cost of verifying three signatures.
pub(crate) const QUORUM_COST: usize = 512;
/// The work between two pauses: about half a millisecond.
const SLICE_COST: usize = 2048;
const PAUSE: Duration = Duration::from_millis(1);

/// Counts a task's work. It does not read a clock, so that simulations stay deterministic.
pub(crate) struct Pacer<'a> {
    environment: &'a dyn Environment,
    cost: usize,
}

impl<'a> Pacer<'a> {
    pub(crate) fn new(environment: &'a dyn Environment) -> Self {
        Self { environment, cost: 0 }
    }

    /// Adds `cost`, and pauses the task if its slice is used up.
    pub(crate) async fn add_cost(&mut self, cost: usize) {
        self.cost += cost;
        if self.cost >= SLICE_COST {
            self.cost = 0;
            self.environment.sleep(PAUSE).await;
        }
    }
}
