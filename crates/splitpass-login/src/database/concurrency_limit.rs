//! Refuses the calls of a query that a slow database could only answer late.
//!
//! Without it, the calls queue until their clients have given up. See `journal/login-overload.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{DatabaseError, Result};

/// A login has three queries.
const TARGET_LATENCY: Duration = Duration::from_millis(300);
/// A higher latency for a shorter time is a stall, after which the database catches up.
const BURST_DURATION: Duration = Duration::from_secs(1);
const MIN_LIMIT: f64 = 32.0;
const MAX_LIMIT: f64 = 8192.0;
/// For each call within the target, so a limit in use grows by a quarter in each round trip.
const LIMIT_INCREMENT: f64 = 0.25;

/// Admits as many concurrent calls as the database answers within [`TARGET_LATENCY`].
pub struct ConcurrencyLimit(Mutex<State>);

struct State {
    call_count: usize,
    limit: f64,
    /// Since when every call has exceeded the target.
    first_late_time: Option<Instant>,
}

/// A call that counts until it ends or is cancelled.
struct Permit<'a>(&'a Mutex<State>);

impl ConcurrencyLimit {
    /// Runs `call`, or fails with [`DatabaseError::Overloaded`].
    pub async fn run<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let call_count = {
            let mut state = self.0.lock();
            if state.call_count as f64 >= state.limit {
                return Err(DatabaseError::Overloaded);
            }
            state.call_count += 1;
            state.call_count
        };
        let (_permit, start_time) = (Permit(&self.0), Instant::now());
        // An outage says nothing about the capacity after it.
        let value = call.await?;
        self.0.lock().record_latency(call_count, start_time.elapsed());
        Ok(value)
    }
}

impl Default for ConcurrencyLimit {
    fn default() -> Self {
        Self(Mutex::new(State { call_count: 0, limit: MAX_LIMIT, first_late_time: None }))
    }
}

impl State {
    /// `call_count` is that at the call's start.
    fn record_latency(&mut self, call_count: usize, latency: Duration) {
        if latency <= TARGET_LATENCY {
            self.first_late_time = None;
            self.limit = (self.limit + LIMIT_INCREMENT).min(MAX_LIMIT);
        } else if self.first_late_time.get_or_insert_with(Instant::now).elapsed() >= BURST_DURATION
        {
            // Little's law.
            let limit = call_count as f64 * TARGET_LATENCY.div_duration_f64(latency);
            self.limit = limit.max(MIN_LIMIT);
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.lock().call_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Offers 1,000 calls a second to a database that serves one at a time, each in the milliseconds
    /// that `get_cost_ms` gives for its index. Returns each call's latency, or `None` for a refusal.
    async fn offer_calls(count: u64, get_cost_ms: impl Fn(u64) -> u64) -> Vec<Option<Duration>> {
        let (limit, free_time) = (ConcurrencyLimit::default(), Mutex::new(Instant::now()));
        let make_call = async |index| {
            sleep(Duration::from_millis(index)).await;
            let start_time = Instant::now();
            let call = async {
                let end_time = {
                    let mut time = free_time.lock();
                    *time = start_time.max(*time) + Duration::from_millis(get_cost_ms(index));
                    *time
                };
                tokio::time::sleep_until(end_time).await;
                Ok(start_time.elapsed())
            };
            limit.run(call).await.ok()
        };
        join_all((0..count).map(make_call)).await
    }

    #[tokio::test(start_paused = true)]
    async fn keeps_a_slow_database_busy_with_a_short_queue_and_recovers() {
        let results = offer_calls(30_000, |index| if index < 20_000 { 4 } else { 0 }).await;
        let latencies: Vec<_> = results[10_000..20_000].iter().flatten().collect();
        assert!(latencies.len() >= 2400, "{}", latencies.len());
        assert!(latencies.iter().all(|latency| **latency < 2 * TARGET_LATENCY));
        assert!(results[22_000..].iter().all(Option::is_some));
    }

    #[tokio::test(start_paused = true)]
    async fn refuses_nothing_for_a_stall() {
        let results = offer_calls(8000, |index| if index == 1000 { 3000 } else { 0 }).await;
        assert!(results.iter().all(Option::is_some));
    }
}
