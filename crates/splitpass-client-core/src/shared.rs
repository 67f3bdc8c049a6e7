//! The state that all clones of a client share.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::{Mutex, MutexGuard, RwLock};
use splitpass_crypto::Digest;
use splitpass_protocol::cluster::{Cluster, ClusterDocument};
use splitpass_protocol::{AccountId, OPERATOR_COUNT, OperatorIndex};

use super::Platform;
use super::attempts::{ProofCache, UndecidedAttempt};
use super::channel_pool::ChannelPool;
use super::documents::{ClusterView, Documents};

/// The shortest time between two requests for one operator's `cluster.json`, whatever it claims.
const CLUSTER_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// A client that is still in use this long after it first saw an unknown placement fetches them from then on.
const PLACEMENT_DELAY: Duration = Duration::from_secs(5);
/// The most credentials that one client refreshes at a time.
const MAX_REFRESH_COUNT: usize = 16;

pub(super) struct Shared {
    pub platform: Arc<dyn Platform>,
    pub channel_pool: ChannelPool,
    #[cfg(not(target_arch = "wasm32"))]
    pub quorum_cache: super::quorum_cache::QuorumCache,
    pub proof_cache: ProofCache,
    /// The attempt that the next login repeats. See [`crate::ClientConfig::is_single_user`].
    pub undecided_attempt: Mutex<Option<UndecidedAttempt>>,
    documents: RwLock<Documents>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The operators' time minus the wall clock, in milliseconds.
    clock_correction: i64,
    /// Each operator's last unsealed and last sealed download.
    downloads: [[LastDownload; OPERATOR_COUNT]; 2],
    /// The adopted document at the last request. An adoption, which takes three operators, ends
    /// the intervals, because a rotation's next update may follow at once.
    update_digest: Option<Digest>,
    /// When a reply first named a document that differs only in its placements.
    placement_time: Option<Duration>,
    relay_seed: Option<u16>,
    refreshing_accounts: Vec<AccountId>,
    #[cfg(not(target_arch = "wasm32"))]
    is_rate_limited: [bool; OPERATOR_COUNT],
    task_count: usize,
    idle_waiters: Vec<oneshot::Sender<()>>,
}

#[derive(Default)]
struct LastDownload {
    start_time: Duration,
    /// The earliest start of the next one.
    next_time: Duration,
    permit: Weak<()>,
}

/// Excludes further downloads of one operator's `cluster.json` until it is dropped.
pub(super) type DownloadPermit = Arc<()>;

/// Counts one background task until it is dropped.
pub(super) struct TaskGuard(Arc<Shared>);

/// Excludes other refreshes of an account until it is dropped.
pub(super) struct RefreshGuard(Arc<Shared>, AccountId);

impl Shared {
    pub fn new(cluster: Arc<Cluster>, platform: Arc<dyn Platform>) -> Self {
        Self {
            platform,
            channel_pool: Default::default(),
            #[cfg(not(target_arch = "wasm32"))]
            quorum_cache: Default::default(),
            proof_cache: Default::default(),
            undecided_attempt: Mutex::default(),
            documents: RwLock::new(Documents::new(cluster)),
            state: Mutex::default(),
        }
    }

    pub fn get_view(&self) -> Arc<ClusterView> {
        Arc::clone(self.documents.read().get_view())
    }

    pub fn get_cluster(&self) -> Arc<Cluster> {
        Arc::clone(&self.documents.read().get_view().cluster)
    }

    /// Only the import reads this, so WebAssembly omits it.
    pub fn record_rate_limit(&self, _operator: OperatorIndex) {
        #[cfg(not(target_arch = "wasm32"))]
        {
            self.state.lock().is_rate_limited[_operator.to_offset()] = true;
        }
    }

    #[cfg(not(target_arch = "wasm32"))]
    pub fn is_rate_limited(&self, operator: OperatorIndex) -> bool {
        self.state.lock().is_rate_limited[operator.to_offset()]
    }

    pub fn list_provisional_clusters(&self) -> Vec<Arc<Cluster>> {
        self.documents.read().iter_provisional().cloned().collect()
    }

    /// See [`Documents::count_profile_holders`].
    pub fn count_profile_holders(&self) -> usize {
        self.documents.read().count_profile_holders()
    }

    /// See [`Documents::has_unadopted_update`].
    pub fn has_unadopted_update(&self, operator: OperatorIndex) -> bool {
        self.documents.read().has_unadopted_update(operator)
    }

    /// Returns whether the client has the document that `operator` names by `digest`.
    pub fn has_document(&self, operator: OperatorIndex, digest: &Digest) -> bool {
        self.documents.read().is_known(operator, digest)
    }

    /// Returns whether the document with `digest` differs from the adopted one at most in its placements.
    pub fn has_same_chains(&self, digest: &Digest) -> bool {
        Cluster::have_same_chains(digest, self.get_cluster().get_digest())
    }

    /// Returns whether a phase's `start_time` is [`PLACEMENT_DELAY`] after that of the first call.
    pub fn is_placement_overdue(&self, start_time: Duration) -> bool {
        start_time >= *self.state.lock().placement_time.get_or_insert(start_time) + PLACEMENT_DELAY
    }

    /// Returns `None` if the last download from `operator` began within [`CLUSTER_UPDATE_INTERVAL`],
    /// or still runs and began within `restart_delay`.
    pub fn begin_download(
        &self,
        operator: OperatorIndex,
        is_sealed: bool,
        restart_delay: Duration,
    ) -> Option<DownloadPermit> {
        let now = self.platform.get_monotonic_time();
        let mut state = self.lock_downloads();
        let entry = &mut state.downloads[usize::from(is_sealed)][operator.to_offset()];
        let is_running = entry.permit.strong_count() > 0 && now < entry.start_time + restart_delay;
        let permit = (now >= entry.next_time && !is_running).then(DownloadPermit::default)?;
        let next_time = now + CLUSTER_UPDATE_INTERVAL;
        *entry = LastDownload { start_time: now, next_time, permit: Arc::downgrade(&permit) };
        Some(permit)
    }

    fn lock_downloads(&self) -> MutexGuard<'_, State> {
        let (digest, mut state) = (*self.get_cluster().get_digest(), self.state.lock());
        if state.update_digest.replace(digest) != Some(digest) {
            state.downloads = Default::default();
        }
        state
    }

    /// Records that an authenticated reply of `operator` names its `cluster.json` by `digest`.
    pub fn record_digest(&self, operator: OperatorIndex, digest: Digest) {
        if !self.documents.read().has_recorded(operator, &digest) {
            self.documents.write().record_digest(operator, digest);
        }
    }

    /// As [`Self::record_digest`], for a reply that holds the `document`.
    pub fn record_document(
        &self,
        operator: OperatorIndex,
        digest: Digest,
        document: &ClusterDocument,
    ) {
        if let Err(error) = self.documents.write().record_document(operator, digest, document) {
            tracing::warn!(%operator, %error, "ignoring an operator's cluster.json");
        }
    }

    /// Records a `document` that anyone may have sent in the name of `operator`.
    pub fn record_unsealed_document(&self, operator: OperatorIndex, document: &ClusterDocument) {
        self.documents.write().record_unsealed_document(operator, document);
    }

    /// Returns the random number that selects among relays. It stays, so that connections are reused.
    pub fn get_relay_seed(&self) -> u16 {
        let generate_seed = || u16::from_le_bytes(self.platform.generate_bytes());
        *self.state.lock().relay_seed.get_or_insert_with(generate_seed)
    }

    pub fn get_clock_correction(&self) -> i64 {
        self.state.lock().clock_correction
    }

    pub fn set_clock_correction(&self, correction: i64) {
        self.state.lock().clock_correction = correction;
    }

    pub fn begin_task(self: &Arc<Self>) -> TaskGuard {
        self.state.lock().task_count += 1;
        TaskGuard(Arc::clone(self))
    }

    /// Returns `None` if `account`, or too many others, are being refreshed.
    pub fn begin_refresh(self: &Arc<Self>, account: AccountId) -> Option<RefreshGuard> {
        let accounts = &mut self.state.lock().refreshing_accounts;
        (accounts.len() < MAX_REFRESH_COUNT && !accounts.contains(&account)).then(|| {
            accounts.push(account);
            RefreshGuard(Arc::clone(self), account)
        })
    }

    pub fn is_refreshing(&self) -> bool {
        !self.state.lock().refreshing_accounts.is_empty()
    }

    pub async fn wait_until_idle(&self) {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if state.task_count == 0 {
                return;
            }
            state.idle_waiters.retain(|waiter| !waiter.is_canceled());
            state.idle_waiters.push(sender);
        }
        // The last task drops the sender.
        let _ = receiver.await;
    }
}

impl Drop for TaskGuard {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.task_count -= 1;
        if state.task_count == 0 {
            state.idle_waiters.clear();
        }
    }
}

impl Drop for RefreshGuard {
    fn drop(&mut self) {
        self.0.state.lock().refreshing_accounts.retain(|account| *account != self.1);
    }
}
