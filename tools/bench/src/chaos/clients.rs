//! The owners and guessers of a run.
//!
//! The checker permits refusals on an account after a few failed attempts. So new accounts keep
//! coming into use, each gets few operations, and only a few are guessed at.

use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use futures::{StreamExt as _, stream};
use parking_lot::Mutex;
use rand::seq::IndexedRandom as _;
use rand::{random_bool, random_range};
use splitpass_client_core::{Carrier, Client, ClientConfig, Platform};
use splitpass_history::History;
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::parse_application_key;
use splitpass_setup::files::{Access, parse_file, read_cluster};
use splitpass_sim::guesser::SUBSETS;
use splitpass_sim::workload::{Caller, Workload};
use tokio::sync::Semaphore;
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::Arguments;
use super::cluster_versions::ClusterVersions;
use crate::Shard;
use crate::load::{Connections, create_platform};

const OPERATIONS_PER_ACCOUNT: u64 = 25;
/// Operations on the newest accounts overlap each other.
const CONTENDED_ACCOUNT_COUNT: usize = 16;
/// Most accounts are registered this many accounts before their turn. The others by a race.
const REGISTRATION_LEAD: usize = 128;
/// Operations on recent accounts span several faults.
const RECENT_ACCOUNT_COUNT: usize = 2048;
/// Guesses go to the newest accounts whose index is a multiple of this number.
const GUESSED_ACCOUNT_INTERVAL: usize = 512;
const GUESSED_ACCOUNT_COUNT: usize = 16;
/// The bound on concurrent operations, so that an outage does not end in an overload.
const MAX_OPERATION_COUNT: usize = 384;
/// The same bound on a machine with few cores, which must clear the backlog within the clients' timeout.
const MAX_OPERATION_COUNT_PER_CORE: usize = 64;
/// The bound on those that contact only three operators, which wait out each fault of one of them.
const MAX_SUBSET_OPERATION_COUNT: usize = 48;
/// The bounds on open connections to one operator.
pub(super) const MAX_POOLED_CONNECTION_COUNT: usize = 2 * MAX_OPERATION_COUNT;
pub(super) const MAX_FRESH_CONNECTION_COUNT: usize = MAX_OPERATION_COUNT / 2;
/// The number of accounts whose final logins run at once.
const FINAL_LOGIN_CONCURRENCY: usize = 64;
/// Only a node or a relay that has stopped serving a carrier lets a final login time out.
pub(super) const FINAL_LOGIN_TIMEOUT: Duration = Duration::from_secs(120);
const CLUSTER_UPDATE_INTERVAL: Duration = Duration::from_secs(2);
const TICK_COUNT_PER_S: u32 = 100;

pub(super) struct Clients {
    pub(super) workload: Workload,
    /// What the clients with an outdated `cluster.json` hold.
    pub(super) cluster_versions: Mutex<ClusterVersions>,
    /// Follows the updates of `cluster.json`.
    updater: Client,
    pooled_platform: Arc<dyn Platform>,
    fresh_platform: Arc<dyn Platform>,
    relay_url: Option<String>,
    subset_permits: Semaphore,
    operation_count: u64,
    rate: f64,
    shard: Shard,
}

/// Returns the time since the Unix epoch, on a clock that never steps.
pub(super) fn get_time() -> Duration {
    static ORIGIN: LazyLock<(Duration, Instant)> =
        LazyLock::new(|| (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()));
    ORIGIN.0 + ORIGIN.1.elapsed()
}

impl Clients {
    pub(super) fn new(
        cluster_path: &Path,
        application_key_path: &Path,
        relay_url: Option<String>,
        arguments: &Arguments,
    ) -> Result<Self> {
        rlimit::increase_nofile_limit(u64::MAX)?;
        let cluster = Arc::new(read_cluster(cluster_path)?);
        let shard = arguments.shard;
        let operation_count = shard.split_count(arguments.operations.get().into());
        let pooled_platform = create_platform(Connections::Reused, MAX_POOLED_CONNECTION_COUNT);
        Ok(Self {
            workload: Workload::new(
                format!("chaos-{:016x}-", rand::random::<u64>()),
                operation_count.div_ceil(OPERATIONS_PER_ACCOUNT) as usize,
                get_time,
                Client::new(
                    Arc::clone(&cluster),
                    Arc::clone(&pooled_platform),
                    ClientConfig::default(),
                ),
                parse_file(application_key_path, Access::Private, parse_application_key)?,
            ),
            updater: Client::new(
                Arc::clone(&cluster),
                Arc::clone(&pooled_platform),
                ClientConfig::default(),
            ),
            cluster_versions: Mutex::new(ClusterVersions::new(&cluster)),
            pooled_platform,
            fresh_platform: create_platform(Connections::Fresh, MAX_FRESH_CONNECTION_COUNT),
            relay_url,
            subset_permits: Semaphore::new(MAX_SUBSET_OPERATION_COUNT),
            operation_count,
            rate: f64::from(arguments.rate.get()) / f64::from(shard.count),
            shard,
        })
    }

    pub(super) async fn run_operations(self: Arc<Self>) {
        let updates = tokio::spawn(Arc::clone(&self).follow_cluster_updates());
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let permit_count = MAX_OPERATION_COUNT.min(MAX_OPERATION_COUNT_PER_CORE * core_count);
        let permits = Arc::new(Semaphore::new(permit_count));
        let mut ticks = interval(Duration::from_secs(1) / TICK_COUNT_PER_S);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut allowed_count = 0.0;
        for index in 0..self.operation_count {
            while allowed_count <= index as f64 {
                ticks.tick().await;
                allowed_count += self.rate / f64::from(TICK_COUNT_PER_S);
            }
            if index.is_multiple_of(self.operation_count.div_ceil(20)) {
                eprintln!("{} us: {index} operations have begun", get_time().as_micros());
            }
            let (clients, permit) = (Arc::clone(&self), Arc::clone(&permits).acquire_owned().await);
            tokio::spawn(async move {
                clients.run_operation(index).await;
                drop(permit);
            });
        }
        drop(permits.acquire_many(permit_count as u32).await);
        updates.abort();
    }

    /// Finds each account's password, then uses it on each subset of three operators. The accounts
    /// take turns with the carriers.
    pub(super) async fn log_in_on_all_subsets(self: Arc<Self>) {
        eprintln!("{} us: logging in on all ten subsets", get_time().as_micros());
        if let Err(error) = self.updater.update_cluster().await {
            eprintln!("cannot update cluster.json: {error}");
        }
        let log_in = |account| {
            let clients = Arc::clone(&self);
            let task = tokio::spawn(async move {
                // Isolated nodes decide no write, so each refresh would only hold five connections.
                let build_caller = |operators: &_| Caller {
                    refresh_at_login: false,
                    timeout: Some(FINAL_LOGIN_TIMEOUT),
                    relay: clients.relay_url.clone().filter(|_| account % 3 == 1),
                    transport: match account % 3 {
                        1 if clients.relay_url.is_some() => Some(Carrier::Relay),
                        2 => Some(Carrier::Https),
                        _ => None,
                    },
                    ..clients.build_caller(operators)
                };
                clients.workload.log_in_on_subsets(account, &SUBSETS, build_caller).await;
            });
            async { task.await.expect("the logins do not panic") }
        };
        let accounts = stream::iter(0..self.workload.count_accounts());
        accounts.for_each_concurrent(FINAL_LOGIN_CONCURRENCY, log_in).await;
    }

    /// Returns the operations so far. Different shards have different account numbers.
    pub(super) fn take_history(&self) -> History {
        let mut history = History::new(self.updater.get_cluster().get_settings(), None);
        history.operations = self.workload.take_operations();
        let offset = u64::from(self.shard.index) << 32;
        for operation in &mut history.operations {
            operation.account += offset;
        }
        let partitions = self.workload.list_partitions(&self.updater.get_cluster()).into_iter();
        history.partitions = partitions.map(|(account, it)| (account + offset, it)).collect();
        history
    }

    async fn follow_cluster_updates(self: Arc<Self>) {
        loop {
            // An injected fault may fail the update, and the next one follows soon.
            self.updater.update_cluster().await.ok();
            self.cluster_versions.lock().insert(self.updater.get_cluster());
            tokio::time::sleep(CLUSTER_UPDATE_INTERVAL).await;
        }
    }

    async fn run_operation(&self, index: u64) {
        let newest_account = (index / OPERATIONS_PER_ACCOUNT) as usize;
        let future_account =
            (newest_account + REGISTRATION_LEAD).min(self.workload.count_accounts() - 1);
        let sample_recent =
            |newest: usize, count: usize| random_range((newest + 1).saturating_sub(count)..=newest);
        let guessed_account = GUESSED_ACCOUNT_INTERVAL
            * sample_recent(newest_account / GUESSED_ACCOUNT_INTERVAL, GUESSED_ACCOUNT_COUNT);
        let account = match random_range(0..1000) {
            0..900 if index.is_multiple_of(OPERATIONS_PER_ACCOUNT) => future_account,
            0..30 => {
                let Caller { cluster, platform, .. } = self.build_caller(&OperatorIndex::ALL);
                return self.workload.run_guess(cluster, platform, guessed_account).await;
            }
            30..33 => guessed_account,
            33..400 => sample_recent(newest_account, CONTENDED_ACCOUNT_COUNT),
            400..900 => sample_recent(newest_account, RECENT_ACCOUNT_COUNT),
            _ => random_range(0..=newest_account),
        };
        let permit = random_bool(0.1).then(|| self.subset_permits.try_acquire().ok()).flatten();
        let subset = SUBSETS.choose(&mut rand::rng()).filter(|_| permit.is_some());
        let mut caller = self.build_caller(subset.map_or(&OperatorIndex::ALL[..], |it| it));
        if random_bool(0.1) {
            caller.platform = Arc::clone(&self.fresh_platform);
        }
        match random_range(0..10) {
            0..3 => caller.relay.clone_from(&self.relay_url),
            3..5 => caller.transport = Some(Carrier::Https),
            _ => {}
        }
        if random_bool(0.02)
            && let Some(version) = self.cluster_versions.lock().sample_version()
        {
            caller.cluster = version;
        }
        caller.stretch_delay = sample_duration(0.001, 0.3);
        caller.has_device_state = random_bool(0.7);
        let lifetime =
            if random_bool(0.03) { sample_duration(0.001, 0.1) } else { Duration::from_secs(3600) };
        let action = self.workload.sample_action(account, &*caller.platform);
        timeout(lifetime, self.workload.run_action(caller, account, action)).await.ok();
    }

    fn build_caller(&self, operators: &[OperatorIndex]) -> Caller {
        Caller::new(self.updater.get_cluster(), Arc::clone(&self.pooled_platform), operators)
    }
}

fn sample_duration(minimum_s: f64, maximum_s: f64) -> Duration {
    splitpass_sim::workload::sample_duration(&mut rand::rng(), minimum_s, maximum_s)
}
