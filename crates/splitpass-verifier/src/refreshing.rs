//! A verifier that follows the operators' key rotations.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::lock::Mutex;
use splitpass_protocol::client::Client;

use crate::{
    DEFAULT_CLOCK_TOLERANCE, Digest, ExchangeKey, Nonce, OfflineVerifier, Timestamp, Token,
    VerifiedSession, VerifyError,
};

/// At this age of `cluster.json` one caller updates it, and the others do not wait.
const UPDATE_INTERVAL: Duration = Duration::from_secs(60);
/// At this age, as after a start or an idle period, every caller waits for the update.
pub const MAX_CLUSTER_AGE: Duration = Duration::from_secs(120);
/// Anyone can send a token that names an unknown key, so those updates are limited.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// Verifies the tokens of one cluster for one application. Clones share their state.
///
/// It asks the operators for their `cluster.json` before its first verification and then once a
/// minute, so it rejects a retired key within [`MAX_CLUSTER_AGE`] if one honest operator answers.
/// If none answers within a second, it continues with the keys that it has.
#[derive(Clone)]
pub struct Verifier {
    client: Client,
    audience: String,
    clock_tolerance: Duration,
    updates: Arc<Updates>,
}

#[derive(Default)]
struct Updates {
    /// Held during an update.
    lock: Mutex<()>,
    /// The `now` of the verification that made the last update, in milliseconds.
    last_time: AtomicU64,
}

impl Verifier {
    /// Creates a verifier with [`DEFAULT_CLOCK_TOLERANCE`] for the cluster of `client`.
    pub fn new(client: Client, audience: impl Into<String>) -> Self {
        let (audience, updates) = (audience.into(), Arc::default());
        Self { client, audience, clock_tolerance: DEFAULT_CLOCK_TOLERANCE, updates }
    }

    /// Replaces the clock tolerance.
    #[must_use]
    pub fn with_clock_tolerance(self, clock_tolerance: Duration) -> Self {
        Self { clock_tolerance, ..self }
    }

    /// Verifies `token` and `proof` at the time `now`, such as `SystemTime::now().into()`.
    ///
    /// `application_key` is the private half of the key that the client logged in for. Without an
    /// `expected_nonce`, the caller must detect [replays](crate#replay) by the token's `attempt`.
    pub async fn verify(
        &self,
        token: &Token,
        proof: &Digest,
        application_key: &ExchangeKey,
        expected_nonce: Option<&Nonce>,
        now: Timestamp,
    ) -> Result<VerifiedSession, VerifyError> {
        let age = self.get_cluster_age(now);
        if age >= MAX_CLUSTER_AGE || (age >= UPDATE_INTERVAL && !self.is_updating()) {
            self.update_cluster(UPDATE_INTERVAL, now).await;
        }
        let verify = || {
            self.client.verify_with_provisional_keys(|cluster| {
                OfflineVerifier::new(cluster, &self.audience)
                    .with_clock_tolerance(self.clock_tolerance)
                    .verify(token, proof, application_key, expected_nonce, now)
            })
        };
        match verify() {
            Err(error) if error.may_need_cluster_update() => {
                self.update_cluster(MIN_UPDATE_INTERVAL, now).await;
                verify()
            }
            result => result,
        }
    }

    /// Counts a backward step of the clock as age, so that it cannot suspend the updates.
    fn get_cluster_age(&self, now: Timestamp) -> Duration {
        now.abs_diff(Timestamp(self.updates.last_time.load(Ordering::Acquire)))
    }

    fn is_updating(&self) -> bool {
        self.updates.lock.try_lock().is_none()
    }

    /// Waits for an update in progress, and makes one if the last is `max_age` old.
    async fn update_cluster(&self, max_age: Duration, now: Timestamp) {
        let _guard = self.updates.lock.lock().await;
        if self.get_cluster_age(now) >= max_age {
            self.client.update_cluster().await;
            self.updates.last_time.store(now.0, Ordering::Release);
        }
    }
}
