//! When a verifier asks the operators for their `cluster.json`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;

use crate::clock::ClockReading;
use crate::{AccountId, Client, ClientError};

/// At this age `cluster.json` is updated in the background.
const UPDATE_INTERVAL: Duration = Duration::from_secs(60);
/// At this age of `cluster.json`, as after a start or an idle period, a verification waits for its
/// update, and fails if that does.
pub const MAX_CLUSTER_AGE: Duration = Duration::from_secs(120);
/// Anyone can send a token that names an unknown key, so those updates are limited.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The part of a lease that a wait for an update leaves for a late timer and for the verification.
const LEASE_RESERVE: Duration = Duration::from_millis(500);

/// Updates the `cluster.json` of one client. Concurrent callers share an update.
pub(crate) struct ClusterUpdater {
    client: Client,
    /// Held during an update. Holds the error of the last one.
    update_lock: futures::lock::Mutex<Option<ClientError>>,
    /// Held while the nodes of one login's account are asked.
    second_update_lock: futures::lock::Mutex<()>,
    state: Mutex<State>,
}

#[derive(Clone, Copy)]
struct State {
    started_count: u64,
    finished_count: u64,
    /// When the last finished update began.
    last_time: Option<ClockReading>,
    /// When the last successful update began, or else when the application supplied `cluster.json`.
    confirmation_time: ClockReading,
    has_background_update: bool,
}

impl ClusterUpdater {
    pub fn new(client: Client) -> Arc<Self> {
        let state = Mutex::new(State {
            started_count: 0,
            finished_count: 0,
            last_time: None,
            confirmation_time: ClockReading::read(&client),
            has_background_update: false,
        });
        Arc::new(Self {
            client,
            update_lock: Default::default(),
            second_update_lock: Default::default(),
            state,
        })
    }

    /// Begins the update for which [`Self::limit_age`] would have to wait.
    pub fn prepare_verification(self: &Arc<Self>) {
        let (finished_count, age) = self.measure_age();
        if age >= MAX_CLUSTER_AGE || self.is_outdated() {
            self.spawn_update_after(finished_count);
        }
    }

    /// Succeeds once the client's `cluster.json` is younger than [`MAX_CLUSTER_AGE`].
    ///
    /// The one that a new verifier was given is that young, but may already list a retired key. A
    /// login with `remaining_lease` waits for its update only while it keeps that lease.
    pub async fn limit_age(
        self: &Arc<Self>,
        account: AccountId,
        remaining_lease: Duration,
    ) -> Result<(), ClientError> {
        let (finished_count, age) = self.measure_age();
        let is_outdated = self.is_outdated();
        if is_outdated || age >= UPDATE_INTERVAL {
            // The update continues if this call is dropped.
            self.spawn_update_after(finished_count);
        }
        if !is_outdated && age < MAX_CLUSTER_AGE {
            return Ok(());
        }
        let update = self.update_for_account(finished_count, account);
        if is_outdated || remaining_lease.is_zero() {
            return update.await;
        }
        let timeout = remaining_lease.saturating_sub(LEASE_RESERVE);
        select(pin!(update), self.client.get_platform().sleep(timeout)).await;
        Ok(())
    }

    /// As [`Self::update_after`]. That asks the nodes of a random partition, which may lack a quorum,
    /// so after [`MIN_UPDATE_INTERVAL`] this also asks those of `account`.
    async fn update_for_account(&self, number: u64, account: AccountId) -> Result<(), ClientError> {
        let (platform, confirmation_time) =
            (self.client.get_platform(), self.state.lock().confirmation_time);
        let timeout = platform.sleep(self.client.get_timeout());
        let second_update = pin!(async {
            platform.sleep(MIN_UPDATE_INTERVAL).await;
            let _guard = self.second_update_lock.lock().await;
            if self.state.lock().confirmation_time == confirmation_time {
                let start_time = ClockReading::read(&self.client);
                self.client.update_cluster_through(account).await?;
                let mut state = self.state.lock();
                (state.confirmation_time, state.last_time) = (start_time, Some(start_time));
            }
            Ok::<_, ClientError>(())
        });
        match select(pin!(self.update_after(number)), second_update).await {
            Either::Left((None, _)) | Either::Right((Ok(()), _)) => Ok(()),
            Either::Right((Err(_), update)) => update.await.map_or(Ok(()), Err),
            Either::Left((Some(error), second_update)) => {
                match select(second_update, timeout).await {
                    Either::Left((Ok(()), _)) => Ok(()),
                    _ => Err(error),
                }
            }
        }
    }

    fn is_outdated(&self) -> bool {
        let confirmation_time = self.state.lock().confirmation_time;
        confirmation_time.get_max_age(ClockReading::read(&self.client)) >= MAX_CLUSTER_AGE
    }

    /// Returns the number and the age of the last finished update.
    fn measure_age(&self) -> (u64, Duration) {
        let State { finished_count, last_time, .. } = *self.state.lock();
        let now = ClockReading::read(&self.client);
        (finished_count, last_time.map_or(Duration::MAX, |time| time.get_max_age(now)))
    }

    fn spawn_update_after(self: &Arc<Self>, number: u64) {
        if !std::mem::replace(&mut self.state.lock().has_background_update, true) {
            let updater = Arc::clone(self);
            self.client.get_platform().spawn(Box::pin(async move {
                updater.update_after(number).await;
                updater.state.lock().has_background_update = false;
            }));
        }
    }

    /// Returns after an update that begins after this call, and so knows every published key.
    /// Fails if fewer than three operators replied to it.
    pub async fn update(&self) -> Result<(), ClientError> {
        let started_count = self.state.lock().started_count;
        self.update_after(started_count).await.map_or(Ok(()), Err)
    }

    /// Returns once an update with a number above `number` has finished, with its error.
    async fn update_after(&self, number: u64) -> Option<ClientError> {
        let mut error = self.update_lock.lock().await;
        let State { finished_count, last_time, .. } = *self.state.lock();
        if finished_count > number {
            return error.clone();
        }
        let age = last_time.map(|time| time.get_monotonic_age(ClockReading::read(&self.client)));
        if let Some(delay) = age.and_then(|age| MIN_UPDATE_INTERVAL.checked_sub(age)) {
            self.client.get_platform().sleep(delay).await;
        }
        self.state.lock().started_count += 1;
        let start_time = ClockReading::read(&self.client);
        *error = self.client.update_cluster().await.err();
        let mut state = self.state.lock();
        (state.finished_count, state.last_time) = (state.started_count, Some(start_time));
        if error.is_none() {
            state.confirmation_time = start_time;
        }
        error.clone()
    }
}
