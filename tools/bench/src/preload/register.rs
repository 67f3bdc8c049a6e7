//! Registration through the client library.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use splitpass_client_core::{Client, ClientError};
use tokio::task::JoinSet;

use crate::AccountSet;

/// How long an unavailable cluster is retried for one request.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
/// A registration that takes longer shows an overload.
const OVERLOAD_LATENCY: Duration = Duration::from_secs(2);
const INITIAL_WINDOW_SIZE: f64 = 8.0;

/// The delays between the attempts of one request: exponential, with jitter.
pub(crate) struct Backoff {
    deadline: Instant,
    delay: Duration,
}

/// The number of registrations in progress. As with TCP, it doubles per round trip until the first
/// overload, halves at each, and then grows by one per round trip.
struct CongestionWindow {
    size: f64,
    max_size: f64,
    decrease_time: Option<Instant>,
}

/// Registers `indices` of `accounts`, and tells `add_account` whether each was new.
pub(crate) async fn register_accounts(
    client: &Client,
    accounts: &AccountSet,
    mut indices: std::ops::Range<u64>,
    max_concurrency: usize,
    add_account: impl Fn(bool),
) -> Result<()> {
    let (mut window, mut tasks) = (CongestionWindow::new(max_concurrency), JoinSet::new());
    loop {
        for index in indices.by_ref().take((window.size as usize).saturating_sub(tasks.len())) {
            let (client, accounts, start_time) = (client.clone(), accounts.clone(), Instant::now());
            tasks.spawn(async move {
                let is_new = (register_account(&client, &accounts, index).await)
                    .with_context(|| format!("cannot register {}", accounts.build_username(index)));
                (is_new, start_time)
            });
        }
        let Some((is_new, start_time)) = tasks.join_next().await.transpose()? else { break };
        add_account(is_new?);
        window.record_completion(start_time, Instant::now());
    }
    client.wait_until_idle().await;
    Ok(())
}

async fn register_account(
    client: &Client,
    accounts: &AccountSet,
    index: u64,
) -> Result<bool, ClientError> {
    let registration = accounts.build_registration(&client.get_cluster(), index)?;
    let mut backoff = Backoff::new();
    loop {
        match client.submit_registration(registration.clone(), Default::default()).await {
            Ok(_) => return Ok(true),
            Err(ClientError::UsernameTaken | ClientError::Conflict) => return Ok(false),
            Err(ClientError::Unavailable(_) | ClientError::OutcomeUnknown { .. })
                if backoff.wait_for_retry().await => {}
            Err(error) => return Err(error),
        }
    }
}

impl Backoff {
    pub(crate) fn new() -> Self {
        Self { deadline: Instant::now() + RETRY_TIMEOUT, delay: FIRST_RETRY_DELAY }
    }

    /// Returns `false` at once if [`RETRY_TIMEOUT`] has passed.
    pub(crate) async fn wait_for_retry(&mut self) -> bool {
        let has_time = Instant::now() < self.deadline;
        if has_time {
            tokio::time::sleep(self.delay.mul_f64(rand::random_range(0.5..1.5))).await;
            self.delay = (2 * self.delay).min(MAX_RETRY_DELAY);
        }
        has_time
    }
}

impl CongestionWindow {
    fn new(max_size: usize) -> Self {
        let max_size = max_size as f64;
        Self { size: INITIAL_WINDOW_SIZE.min(max_size), max_size, decrease_time: None }
    }

    fn record_completion(&mut self, start_time: Instant, end_time: Instant) {
        if end_time - start_time <= OVERLOAD_LATENCY {
            let increase = if self.decrease_time.is_none() { 1.0 } else { 1.0 / self.size };
            self.size = (self.size + increase).min(self.max_size);
        } else if self.decrease_time.is_none_or(|time| start_time >= time) {
            (self.size, self.decrease_time) = ((self.size / 2.0).max(1.0), Some(end_time));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_halves_once_per_overload_and_then_grows_slowly() {
        let (mut window, start_time) = (CongestionWindow::new(64), Instant::now());
        let mut complete = |count, start_s, end_s| {
            let [start, end] = [start_s, end_s].map(|it| start_time + Duration::from_secs(it));
            (0..count).for_each(|_| window.record_completion(start, end));
            window.size as usize
        };
        assert_eq!(complete(100, 0, 1), 64);
        assert_eq!(complete(64, 1, 5), 32);
        assert_eq!(complete(32, 5, 9), 16);
        assert_eq!(complete(17, 9, 10), 17);
    }
}
