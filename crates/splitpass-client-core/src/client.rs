//! A client's options and state. Other modules add its operations.

use crate::delivery::Route;
use crate::future::Task;
use crate::shared::Shared;
use crate::{
    Carrier, InputError, Password, PasswordCheck, PasswordPolicy, Platform, Storage, Username,
};
use parking_lot::Mutex;
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};
use std::sync::Arc;
use std::time::Duration;

/// A client of one cluster. Clones share their state, and operations may run concurrently.
#[derive(Clone)]
pub struct Client {
    pub(super) shared: Arc<Shared>,
    pub(super) config: Arc<ClientConfig>,
    pub(super) routes: Arc<Mutex<[Route; OPERATOR_COUNT]>>,
    pub(super) storage: Option<Arc<dyn Storage>>,
    /// After a call to `storage` has timed out, further calls fail at once until this monotonic time.
    pub(super) storage_retry_time: Arc<Mutex<Duration>>,
    password_check: Option<Arc<dyn PasswordCheck>>,
    /// See `for_legacy_accounts`.
    pub(super) is_legacy: bool,
}

/// The options of a [`Client`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientConfig {
    /// The operators to contact. Default: all five.
    pub operators: Vec<OperatorIndex>,
    /// The longest that one operation waits for operators. Default: 10 s. A call to its [`Storage`]
    /// fails after the same time, or after 5 s if that is longer.
    ///
    /// A login that opens its envelope after several Argon2id runs gets at least 3 s more.
    /// An operation is extended at most three times. A write that replaces a password waits up to
    /// 4 s longer for its acknowledgement. In a busy process, an operation first queues for at most 30 s.
    pub timeout: Duration,
    /// Whether a login's first Argon2id run postpones `timeout` by its duration. Default: `false`.
    ///
    /// It suits devices of unknown speed, on which that run alone may exceed `timeout`.
    pub exclude_argon2_from_timeout: bool,
    /// Whether only the device's own user can submit passwords to this client. Default: `false`.
    ///
    /// The login after one without a verdict then repeats its blinded element, so a password that is
    /// typed again through an outage costs one attempt. Another password first completes that attempt.
    /// Never set it in a back end: an outsider's attempt would then use the owner's entries.
    pub is_single_user: bool,
    /// The rules for new passwords.
    pub password_policy: PasswordPolicy,
    /// Whether a login replaces an outdated credential in the background. Default: `true`.
    pub refresh_at_login: bool,
    /// The URL of a relay, which is then the first route to every operator. Default: none.
    ///
    /// `{range}` in it becomes a hexadecimal digit that names the account's range of partitions.
    pub relay: Option<String>,
    /// The only carrier to use, for diagnosis. Default: `None`, which allows all of them.
    pub transport: Option<Carrier>,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            operators: OperatorIndex::ALL.to_vec(),
            timeout: Duration::from_secs(10),
            exclude_argon2_from_timeout: false,
            is_single_user: false,
            password_policy: PasswordPolicy::default(),
            refresh_at_login: true,
            relay: None,
            transport: None,
        }
    }
}

impl Client {
    /// Creates a client that trusts `cluster` and the updates to it that three operators confirm.
    pub fn new(cluster: Arc<Cluster>, platform: Arc<dyn Platform>, config: ClientConfig) -> Self {
        let storage = platform.create_storage();
        Self {
            shared: Arc::new(Shared::new(cluster, platform)),
            config: Arc::new(config),
            routes: Arc::default(),
            storage,
            storage_retry_time: Arc::default(),
            password_check: None,
            is_legacy: false,
        }
    }

    /// Returns a client with other options that shares this one's state.
    pub fn with_config(&self, config: ClientConfig) -> Self {
        Self { config: Arc::new(config), ..self.clone() }
    }

    /// Returns a client that has measured no round trip, holds no cookie and knows of no blocked
    /// carrier, as on a device that has just started. It shares the remaining state.
    pub fn with_empty_route_cache(&self) -> Self {
        Self { routes: Arc::default(), ..self.clone() }
    }

    /// Returns a client that keeps device keys and new recovery codes in `storage`, and not in the
    /// platform's. With `None`, every login is a new device's, and a code is lost if the program
    /// ends during its write.
    pub fn with_storage(&self, storage: Option<Arc<dyn Storage>>) -> Self {
        Self { storage, storage_retry_time: Arc::default(), ..self.clone() }
    }

    /// Returns the client that `splitpass-import` uses. **Its passwords must be random keys**,
    /// because it runs no Argon2id, whatever profile a credential names.
    ///
    /// It stores nothing. Registering a name that was ever deleted gives [`ClientError::Conflict`].
    #[doc(hidden)]
    #[cfg(not(target_arch = "wasm32"))]
    pub fn for_legacy_accounts(&self) -> Self {
        let (password_policy, refresh_at_login) = (PasswordPolicy::UNRESTRICTED, false);
        let config = ClientConfig {
            password_policy,
            refresh_at_login,
            is_single_user: false,
            ..(*self.config).clone()
        };
        Self { storage: None, password_check: None, is_legacy: true, ..self.with_config(config) }
    }

    /// Returns whether `operator` has refused any request of this client for the rate of its source
    /// address. Anyone on the path can forge that, so use it only for diagnostics.
    #[doc(hidden)]
    #[cfg(not(target_arch = "wasm32"))]
    pub fn is_rate_limited(&self, operator: OperatorIndex) -> bool {
        self.shared.is_rate_limited(operator)
    }

    /// Returns [`ClientConfig::timeout`].
    pub fn get_timeout(&self) -> Duration {
        self.config.timeout
    }

    /// Returns the platform that the client was created with.
    pub fn get_platform(&self) -> &dyn Platform {
        &*self.shared.platform
    }

    /// Returns a client that also applies `check` to each new password that its policy accepts.
    pub fn with_password_check(&self, check: Arc<dyn PasswordCheck>) -> Self {
        Self { password_check: Some(check), ..self.clone() }
    }

    /// Returns the latest `cluster.json`. Save it when its digest has changed.
    pub fn get_cluster(&self) -> Arc<Cluster> {
        self.shared.get_cluster()
    }

    /// Calls `verify` with [`Self::get_cluster`], and after an error with each extension of it that
    /// fewer than three operators have confirmed. Returns the first success, or the first error.
    ///
    /// A key that chains is its operator's, whoever showed it. Only a retirement needs three reports.
    pub fn verify_with_provisional_keys<T, E>(
        &self,
        verify: impl Fn(Arc<Cluster>) -> Result<T, E>,
    ) -> Result<T, E> {
        verify(self.get_cluster()).or_else(|error| {
            let clusters = self.shared.list_provisional_clusters();
            clusters.into_iter().find_map(|cluster| verify(cluster).ok()).ok_or(error)
        })
    }

    /// Waits until the background work of earlier operations has ended. That work is bounded.
    pub async fn wait_until_idle(&self) {
        self.shared.wait_until_idle().await;
    }

    /// Returns whether the background work includes the refresh of a credential.
    pub fn is_refreshing(&self) -> bool {
        self.shared.is_refreshing()
    }

    pub(super) fn spawn(&self, task: impl Task) {
        let guard = self.shared.begin_task();
        self.shared.platform.spawn(Box::pin(async move {
            task.await;
            drop(guard);
        }));
    }

    /// Applies the configured policy. The pinned `min_password_length` may be outdated, so it only
    /// refines the error here, and `set_password` applies the current one.
    ///
    /// Fetching `cluster.json` for short passwords only would show operators that they are short.
    pub(super) async fn parse_new_password(
        &self,
        text: &str,
        username: &Username,
    ) -> Result<Password, InputError> {
        let password = (self.config.password_policy.parse_new_password(text, username))
            .or_else(|_| self.get_password_policy().parse_new_password(text, username))?;
        if let Some(check) = &self.password_check {
            let result = check.check_password(password.expose_text(), username).await;
            result.map_err(InputError::PasswordRefused)?;
        }
        Ok(password)
    }

    /// Returns the configured policy with the `min_password_length` of the latest `cluster.json`.
    pub(super) fn get_password_policy(&self) -> PasswordPolicy {
        let mut policy = self.config.password_policy;
        if !policy.is_migration {
            let cluster_minimum = self.get_cluster().get_settings().min_password_length;
            policy.minimum_length = policy.minimum_length.max(cluster_minimum as usize);
        }
        policy
    }
}
