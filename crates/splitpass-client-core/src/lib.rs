//! The client's flows: registration, login, change, reset, deletion and revocation check.

mod carriers;
mod channel_pool;
mod channels;
mod cluster_update;
mod code_backup;
mod credential;
#[doc(hidden)]
pub mod delivery;
mod device;
mod device_keys;
mod documents;
mod driver;
mod error;
mod error_code;
mod exchange;
mod inheritance;
mod input;
mod items;
mod key_log;
mod login;
mod migration_key;
mod operation;
mod options;
mod platform;
mod policy;
mod quorum;
mod raw;
mod recovery;
mod recovery_code;
mod refresh;
mod session_login;
mod shared;
mod storage;
mod ticket;
mod ticket_revocation;
mod timed_storage;
mod unicode;
mod write;

use std::sync::Arc;
use std::time::Duration;

pub use carriers::{Carrier, CarrierError, Carriers};
pub use credential::{Registration, build_credential, build_registration};
pub use device::DeviceState;
pub use device_keys::DeviceKeys;
pub use error::{ClientError, InputError};
pub use error_code::{ErrorCode, ErrorSubcode};
use futures::future::join;
pub use input::{MAX_PASSWORD_BYTES, MAX_USERNAME_BYTES, Password, Username};
pub use migration_key::{DeletionKey, MigrationKey, RowKey};
pub use options::{LoginOptions, RegisterOptions, WriteOptions};
use parking_lot::Mutex;
pub use platform::{Platform, PlatformFuture, PlatformRng, ThreadSafe};
pub use policy::{PasswordCheck, PasswordPolicy};
pub use raw::RequestError;
pub use recovery_code::RecoveryCode;
use splitpass_crypto::{Digest, Element, InheritedKey, SigningKey, SymmetricKey};
use splitpass_protocol::account::{WriteKind, WriteValue};
use splitpass_protocol::cluster::{Cluster, Settings};
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{MAX_AUDIENCE_BYTES, Refusal, Request, Response};
use splitpass_protocol::session::{Challenge, Token};
use splitpass_protocol::statement::{Certified, SessionClaims};
use splitpass_protocol::ticket::{Action, TicketError};
use splitpass_protocol::{AccountId, Nonce, OPERATOR_COUNT, OperatorIndex, THRESHOLD};
pub use storage::{Storage, StorageError};
pub use ticket::{Ticket, TicketSource};

use self::code_backup::Backups;
use self::delivery::Route;
use self::device::Device;
use self::exchange::Exchange;
use self::operation::Operation;
use self::session_login::create_session;
use self::shared::Shared;
use self::write::{Authority, NewPassword};

/// Long enough for a TLS handshake and a request on a slow mobile network.
const PRECONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// A client of one cluster. Clones share their state, and operations may run concurrently.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    config: Arc<ClientConfig>,
    routes: Arc<Mutex<[Route; OPERATOR_COUNT]>>,
    storage: Option<Arc<dyn Storage>>,
    /// After a call to `storage` has timed out, further calls fail at once until this monotonic time.
    storage_retry_time: Arc<Mutex<Duration>>,
    password_check: Option<Arc<dyn PasswordCheck>>,
    /// See `for_legacy_accounts`.
    is_legacy: bool,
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
    /// 4 s longer for its acknowledgement.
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

/// The application that a login is for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionRequest {
    /// The application's name. Never take it from the back end: see [`Self::from_challenge`].
    pub audience: String,
    /// The application's challenge, or `None` for a random nonce.
    pub nonce: Option<Nonce>,
    /// The application's public key, or `None` for its static key in `cluster.json`.
    pub application_key: Option<Element>,
}

impl Default for SessionRequest {
    fn default() -> Self {
        Self { audience: Settings::DEFAULT_AUDIENCE.to_owned(), nonce: None, application_key: None }
    }
}

/// The result of a login: three verified signatures and the key shared with the application.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Session {
    /// The claims and their signatures.
    pub certified: Certified<SessionClaims>,
    /// The key that the application also derives.
    pub session_key: SymmetricKey,
    /// The code of this device's registration or reset, if the user may not have it yet. Show it,
    /// and then call [`Client::confirm_saved_code`].
    pub recovery_code: Option<RecoveryCode>,
}

impl Session {
    /// Returns the token for the application.
    pub fn encode_token(&self) -> Token {
        Token::encode(&self.certified)
    }

    /// Returns the proof for the application.
    pub fn compute_proof(&self) -> Digest {
        splitpass_protocol::session::compute_proof(&self.session_key)
    }

    /// Returns the operators that signed, in ascending order.
    pub fn get_operators(&self) -> [OperatorIndex; THRESHOLD] {
        self.certified.signatures.map(|signature| signature.operator)
    }
}

/// An acknowledged write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteReceipt {
    /// The account version that the write created.
    pub version: u64,
    /// The new recovery code, if the write set one.
    pub recovery_code: Option<RecoveryCode>,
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

    /// Fetches the operators' `cluster.json` and adopts the updates that three of them hold.
    ///
    /// Other operations do this by themselves when a reply names another document.
    /// Fails if fewer than three operators reply within the timeout.
    pub async fn update_cluster(&self) -> Result<Arc<Cluster>, ClientError> {
        self.update_cluster_through(AccountId(self.shared.platform.generate_bytes())).await
    }

    /// As [`Self::update_cluster`], from the nodes of `account` and not those of a random one.
    pub async fn update_cluster_through(
        &self,
        account: AccountId,
    ) -> Result<Arc<Cluster>, ClientError> {
        cluster_update::fetch_documents(Operation::new(self, account)).await?;
        Ok(self.get_cluster())
    }

    /// Sends a status request to the nodes of `username`, which opens the connections that a login
    /// will use. Browsers may ignore a mere hint to connect.
    pub fn preconnect(&self, username: &Username) {
        let account = username.derive_account(self.get_cluster().get_id());
        let mut exchange = Exchange::new(Operation::new(self, account));
        for operator in exchange.operation.get_operators().iter() {
            exchange.send(operator, &encode(&Request::GetStatus));
        }
        exchange.linger_for(PRECONNECT_TIMEOUT);
    }

    /// Registers a free username. Unless sign-up is open, it needs a `register` ticket.
    ///
    /// A repetition returns the same code until [`Self::confirm_saved_code`] is called.
    pub async fn register(
        &self,
        username: &str,
        password: &str,
        RegisterOptions { ticket, device }: RegisterOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let username = Username::parse(username)?;
        let password = self.parse_new_password(password, &username).await?;
        let authority = Authority::for_registration(ticket);
        let mut device = self.open_device(&username, device).await;
        let operation = &mut self.create_operation(&username);
        let result = self
            .set_password_and_code(
                operation,
                &username,
                &password,
                WriteKind::Register,
                authority,
                &mut device,
            )
            .await;
        device.save().await;
        result
    }

    /// As [`Self::register`], for a registration that [`build_registration`] has built.
    #[doc(hidden)]
    pub async fn submit_registration(
        &self,
        registration: Registration,
        RegisterOptions { ticket, device }: RegisterOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let authority = Authority::for_registration(ticket);
        self.commit_registration(registration, authority, &mut Device::new(device)).await
    }

    /// Logs in. On a device that has logged in before, a botnet cannot lock the owner out.
    pub async fn login(
        &self,
        username: &str,
        password: &str,
        request: &SessionRequest,
        LoginOptions { device, ticket, recovery_code }: LoginOptions<'_>,
    ) -> Result<Session, ClientError> {
        let (username, password) = (Username::parse(username)?, Password::parse(password)?);
        if ticket.is_some_and(|it| !matches!(it.get_action(), Action::Admit | Action::Change)) {
            return Err(TicketError::WrongAction.into());
        }
        let cluster = self.get_cluster();
        let account = username.derive_account(cluster.get_id());
        let (mut device, backups) =
            join(self.load_device(&username, device), Backups::open(self, account)).await;
        self.get_platform().wait_for_time_slice().await;
        let state = device.get_state();
        state.recovery_code = recovery_code.cloned().or(state.recovery_code.take());
        let mut operation = Operation::new(self, account);
        let oprf_input = password.build_oprf_input(cluster.get_id(), &username);
        let result =
            create_session(&mut operation, &oprf_input, request, &mut device, ticket).await;
        device.save().await;
        let (proof, claims, session_key) = result?;
        let certified = Certified { statement: claims, signatures: proof.certified.signatures };
        let recovery_code = match backups {
            Some(backups) => backups.take_unconfirmed_code(&proof).await,
            None => None,
        };
        if self.config.refresh_at_login {
            self.spawn_refresh(
                &operation,
                username,
                password,
                &proof,
                &certified.statement,
                ticket,
            );
        }
        Ok(Session { certified, session_key, recovery_code })
    }

    /// Replaces the password and the device key. The recovery code stays valid.
    pub async fn change_password(
        &self,
        username: &str,
        old_password: &str,
        new_password: &str,
        WriteOptions { device, ticket }: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let (username, old_password) = (Username::parse(username)?, Password::parse(old_password)?);
        let password = self.parse_new_password(new_password, &username).await?;
        let oprf_input = old_password.build_oprf_input(self.get_cluster().get_id(), &username);
        let new_password = self.prepare_password(&username, &password);
        let authority = Authority::Password(&oprf_input, ticket);
        let mut device = self.open_device(&username, device).await;
        let operation = &mut self.create_operation(&username);
        let result = self
            .set_password(operation, new_password, WriteKind::Change, authority, None, &mut device)
            .await;
        device.save().await;
        result
    }

    /// Sets a new password and a new recovery code. `recovery_code` is the account's code, or one
    /// whose key three operators' administrators have approved.
    ///
    /// A repetition returns the same code until [`Self::confirm_saved_code`] is called.
    pub async fn reset(
        &self,
        username: &str,
        recovery_code: &RecoveryCode,
        new_password: &str,
        WriteOptions { device, ticket }: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let username = Username::parse(username)?;
        let password = self.parse_new_password(new_password, &username).await?;
        let key = recovery_code.derive_key(&username.derive_account(self.get_cluster().get_id()));
        let authority = Authority::RecoveryKey(&key, ticket);
        let mut device = self.open_device(&username, device).await;
        let operation = &mut self.create_operation(&username);
        let result = self
            .set_password_and_code(
                operation,
                &username,
                &password,
                WriteKind::Reset,
                authority,
                &mut device,
            )
            .await;
        device.save().await;
        result
    }

    /// Deletes the account. The username can then be registered under a new subject.
    pub async fn delete(
        &self,
        username: &str,
        password: &str,
        WriteOptions { device, ticket }: WriteOptions<'_>,
    ) -> Result<WriteReceipt, ClientError> {
        let (username, password) = (Username::parse(username)?, Password::parse(password)?);
        let oprf_input = password.build_oprf_input(self.get_cluster().get_id(), &username);
        let authority = Authority::Password(&oprf_input, ticket);
        let mut device = self.open_device(&username, device).await;
        let operation = &mut self.create_operation(&username);
        let result =
            self.write_tombstone(operation, WriteValue::Delete, authority, &mut device).await;
        device.save().await;
        result
    }

    /// Asks three operators whether the token's password is still current.
    ///
    /// After an acknowledged change, reset or deletion the answer is never `true`.
    pub async fn check_session(
        &self,
        token: &Certified<SessionClaims>,
    ) -> Result<bool, ClientError> {
        let operation = Operation::new(self, token.statement.account);
        operation.channels.lock().borrow_from_pool(&operation);
        let mut exchange = Exchange::new(operation);
        let request = Request::CheckSession(token.clone());
        let result = quorum::collect_votes(&mut exchange, &request, |response| match response {
            Response::CheckSession { is_current, epochs } => Some((*is_current, *epochs)),
            _ => None,
        });
        let result = result.await.ok_or_else(|| {
            match exchange.list_refused(Refusal::InvalidProof).count() >= THRESHOLD {
                true => ClientError::InvalidCredentials,
                false => exchange.build_unavailable_error(),
            }
        });
        exchange.linger();
        result
    }

    /// Waits until the background work of earlier operations has ended. That work is bounded.
    pub async fn wait_until_idle(&self) {
        self.shared.wait_until_idle().await;
    }

    /// Returns whether the background work includes the refresh of a credential.
    pub fn is_refreshing(&self) -> bool {
        self.shared.is_refreshing()
    }

    fn create_operation(&self, username: &Username) -> Operation {
        Operation::new(self, username.derive_account(self.get_cluster().get_id()))
    }

    fn spawn(&self, task: impl platform::Task) {
        let guard = self.shared.begin_task();
        self.shared.platform.spawn(Box::pin(async move {
            task.await;
            drop(guard);
        }));
    }

    /// Applies the configured policy. The pinned `min_password_length` may be outdated, so it only
    /// refines the error here, and [`Self::set_password`] applies the current one.
    ///
    /// Fetching `cluster.json` for short passwords only would show operators that they are short.
    async fn parse_new_password(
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
    fn get_password_policy(&self) -> PasswordPolicy {
        let mut policy = self.config.password_policy;
        if !policy.is_migration {
            let cluster_minimum = self.get_cluster().get_settings().min_password_length;
            policy.minimum_length = policy.minimum_length.max(cluster_minimum as usize);
        }
        policy
    }

    fn prepare_password<'a>(
        &self,
        username: &'a Username,
        password: &'a Password,
    ) -> NewPassword<'a> {
        let rng = &mut PlatformRng(&*self.shared.platform);
        let (device_key, inherited_key) = (SigningKey::generate(rng), InheritedKey::generate(rng));
        NewPassword { username, password, device_key, inherited_key, backup: None }
    }
}

impl SessionRequest {
    /// Returns the request that answers `challenge`.
    ///
    /// `audience` must be the client's own setting. If it came from the back end, that could pass on
    /// another application's challenge and have the user log in there for it.
    pub fn from_challenge(audience: &str, challenge: &Challenge) -> Result<Self, InputError> {
        let Challenge { nonce, public_key, .. } = *challenge;
        if challenge.audience != audience {
            let (expected, actual) = (audience.to_owned(), challenge.audience.clone());
            return Err(InputError::WrongAudience { expected, actual });
        }
        let audience = audience.to_owned();
        Ok(Self { audience, nonce: Some(nonce), application_key: Some(public_key) })
    }

    fn select_application_key(&self, cluster: &Cluster) -> Result<Element, InputError> {
        if self.audience.len() > MAX_AUDIENCE_BYTES {
            return Err(InputError::AudienceTooLong(self.audience.len()));
        }
        (self.application_key)
            .or_else(|| cluster.get_settings().applications.get(&self.audience).copied())
            .ok_or_else(|| InputError::UnknownAudience(self.audience.clone()))
    }
}
