//! Single operations through the client library, each verified and turned into a history record.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use itertools::Itertools as _;
use rand::seq::IndexedRandom;
use splitpass_client_core::{
    Client, ClientConfig, ClientError, DeviceState, InputError, LoginOptions, Platform, Session,
    SessionRequest, WriteOptions,
};
use splitpass_crypto::ExchangeKey;
use splitpass_history::{Action, Operation, OperatorSet, Outcome, PasswordId};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::{AccountId, Nonce};
use splitpass_sim::guesser::{Guesser, SUBSETS, Verdict};
use splitpass_sim::hooks::HookedPlatform;
use splitpass_verifier::internal::OfflineVerifier;
use tokio_util::task::TaskTracker;

use super::meter;
use super::network::NetworkEmulator;
use super::operations::CHANGING_IDS;
use super::platform::{
    ABANDONMENT, StretchHooks, Stretching, create_loopback_platform, create_platform,
};
use super::relays::RelayBalancer;
use super::sessions::SessionChecker;
use super::workload::{Connections, Transport, Workload};
use crate::AccountSet;
use crate::preload::Backoff;

const AUDIENCE: &str = "splitpass-bench";
const CLUSTER_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long a stuffing attempt waits. It ends before the first retransmission, as a bot's would.
const STUFFING_TIMEOUT: Duration = Duration::from_millis(200);
/// The same with time for a new connection.
const RELAYED_STUFFING_TIMEOUT: Duration = Duration::from_millis(700);

/// The clients of one generator, and the application that accepts their sessions.
pub(super) struct Driver {
    /// A long-lived client and its platform by source address, then by [`Stretching`].
    clients: Vec<[(Client, Arc<dyn Platform>); 3]>,
    factory: ClientFactory,
    /// Prepares the run, without the emulated network.
    setup_client: Client,
    pub(super) session_checker: Option<SessionChecker>,
    connections: Connections,
    /// The background work of fresh clients.
    cleanups: TaskTracker,
    guesser: Guesser,
    /// One for each source address.
    stuffers: Vec<Guesser>,
    stuffing_timeout: Duration,
    native: Arc<dyn Platform>,
    application_key: ExchangeKey,
}

/// What all users' clients have in common.
struct ClientFactory {
    /// Has the `cluster.json` that an application would put into its pages.
    application_client: Client,
    config: ClientConfig,
    emulator: Arc<NetworkEmulator>,
    balancer: Option<RelayBalancer>,
}

/// One account and one device.
pub(super) struct User {
    /// The account's number in the history.
    id: u64,
    accounts: AccountSet,
    index: u64,
    device: Option<DeviceState>,
    /// The current password.
    pub(super) password: PasswordId,
    last_allocated_password: PasswordId,
}

/// The start of a run on the monotonic clock, and in microseconds since the Unix epoch.
#[derive(Clone, Copy)]
pub(super) struct Clock {
    pub(super) start: Instant,
    pub(super) start_us: u64,
}

/// A finished operation.
pub(super) struct Completion {
    pub(super) operation: Operation,
    /// The error's text, if there was one.
    pub(super) detail: String,
}

impl Driver {
    pub(super) fn new(
        cluster: &Arc<Cluster>,
        workload: &Workload,
        max_socket_count: usize,
    ) -> Self {
        let native = create_platform(workload.connections, max_socket_count);
        let sources: Vec<_> = (0..workload.source_count)
            .map(|index| create_loopback_platform(workload.connections, max_socket_count, index))
            .pad_using(1, |_| Arc::clone(&native))
            .collect();
        let timeout = Duration::from_millis(workload.timeout_ms.into());
        let balancer = RelayBalancer::new(&workload.relays, &workload.backup_relays);
        let factory = ClientFactory {
            application_client: Client::new(
                Arc::clone(cluster),
                Arc::clone(&native),
                ClientConfig::default(),
            )
            .with_storage(None),
            config: ClientConfig {
                timeout,
                relay: (balancer.as_ref().map(RelayBalancer::build_client_url))
                    .or_else(|| workload.relays.first().cloned()),
                transport: workload.transport.map(Transport::into),
                ..ClientConfig::default()
            },
            emulator: NetworkEmulator::new(cluster, workload.network, workload.connections),
            balancer,
        };
        let hold_time = Duration::from_millis(workload.hold_ms.into());
        let create_clients = |source: &Arc<dyn Platform>| {
            [Stretching::Held, Stretching::DefaultProfile, Stretching::Abandoned].map(
                |stretching| {
                    let hooks = StretchHooks { stretching, hold_time };
                    let platform: Arc<dyn Platform> =
                        Arc::new(HookedPlatform { inner: Arc::clone(source), hooks });
                    (factory.create_client(&platform), platform)
                },
            )
        };
        let create_guesser =
            |source| Guesser::new(Arc::clone(cluster), factory.wrap_platform(source));
        let stuffing_relay =
            factory.config.relay.as_ref().filter(|_| workload.transport == Some(Transport::Relay));
        let create_stuffer = |source| match stuffing_relay {
            Some(url) => create_guesser(source).with_relay(url.clone()),
            None => create_guesser(source),
        };
        let session_checker = (workload.session_check_rate > 0.0).then(|| {
            let platform =
                factory.wrap_platform(&create_platform(Connections::Reused, max_socket_count));
            let config = ClientConfig { timeout, ..ClientConfig::default() };
            SessionChecker::new(Client::new(Arc::clone(cluster), platform, config))
        });
        // Its platform has no balancer, so it needs the URL of one relay.
        let relay = workload.relays.choose(&mut rand::rng()).cloned();
        let setup_config = ClientConfig { relay, ..factory.config.clone() };
        let setup_client = Client::new(Arc::clone(cluster), Arc::clone(&sources[0]), setup_config);
        Self {
            clients: sources.iter().map(create_clients).collect(),
            setup_client: setup_client.with_storage(None),
            session_checker,
            connections: workload.connections,
            cleanups: TaskTracker::new(),
            stuffers: sources.iter().map(create_stuffer).collect(),
            stuffing_timeout: stuffing_relay.map_or(STUFFING_TIMEOUT, |_| RELAYED_STUFFING_TIMEOUT),
            guesser: create_guesser(&native),
            factory,
            native,
            application_key: ExchangeKey::generate(&mut rand::rng()),
        }
    }

    /// Returns a task that keeps the `cluster.json` of new clients current.
    pub(super) fn follow_cluster(&self) -> impl Future<Output = ()> + use<> {
        let client = self.factory.application_client.clone();
        async move {
            loop {
                tokio::time::sleep(CLUSTER_POLL_INTERVAL).await;
                // The next poll repeats one that finds no quorum.
                client.update_cluster().await.ok();
            }
        }
    }

    /// Waits in the client library's queue of new operations. The clients' own platforms skip it, so that
    /// one queue has all kinds of operation, and the scheduling lag includes it.
    pub(super) async fn wait_for_time_slice(&self) {
        self.native.wait_for_time_slice().await;
    }

    pub(super) fn get_setup_client(&self) -> &Client {
        &self.setup_client
    }

    /// Logs `user` in before the run, so that its device has the state of a returning one.
    pub(super) async fn log_in_first(&self, mut user: User) -> Result<User> {
        let clock = Clock { start: Instant::now(), start_us: 0 };
        let mut backoff = Backoff::new();
        loop {
            let Completion { operation, detail } =
                self.log_in_with(&self.setup_client, clock, &mut user, 0).await;
            match operation.outcome {
                Outcome::Ok { .. } => return Ok(user),
                Outcome::Unavailable if backoff.wait_for_retry().await => {}
                _ => bail!("the login of {} before the run failed: {detail}", user.get_username()),
            }
        }
    }

    pub(super) async fn log_in(
        &self,
        clock: Clock,
        user: &mut User,
        password: PasswordId,
        stretching: Stretching,
    ) -> Completion {
        let client = self.select_client(stretching);
        let completion = self.log_in_with(&client, clock, user, password).await;
        self.track_cleanup(&client);
        completion
    }

    async fn log_in_with(
        &self,
        client: &Client,
        clock: Clock,
        user: &mut User,
        password: PasswordId,
    ) -> Completion {
        let operation = user.begin_operation(clock, Action::Login { password });
        let (username, password) = (user.get_username(), user.build_password(password));
        let nonce = Nonce(rand::random());
        let request = SessionRequest {
            audience: AUDIENCE.to_owned(),
            nonce: Some(nonce),
            application_key: Some(self.application_key.get_public_key()),
        };
        let result = client
            .login(
                &username,
                &password,
                &request,
                LoginOptions { device: user.device.as_mut(), ..Default::default() },
            )
            .await;
        if let (Ok(session), Some(checker)) = (&result, &self.session_checker)
            && user.id < CHANGING_IDS.start
        {
            checker.add_token(session.certified.clone());
        }
        let result = match result {
            Ok(session) => (self.verify_session(client, &session, &username, &nonce))
                .map_err(|error| (Outcome::Invalid, error.to_string())),
            Err(ClientError::InvalidInput(InputError::Crypto(ABANDONMENT))) => {
                Err((Outcome::Abandoned, String::new()))
            }
            Err(error) => Err(describe_error(error)),
        };
        clock.end_operation(operation, result)
    }

    pub(super) async fn change_password(
        &self,
        clock: Clock,
        user: &mut User,
        new_password: PasswordId,
    ) -> Completion {
        let operation =
            user.begin_operation(clock, Action::Change { password: user.password, new_password });
        let [old_text, new_text] = [user.password, new_password].map(|it| user.build_password(it));
        let (client, username) = (&self.select_client(Stretching::Held), user.get_username());
        let result = client
            .change_password(
                &username,
                &old_text,
                &new_text,
                WriteOptions { device: user.device.as_mut(), ..Default::default() },
            )
            .await;
        self.track_cleanup(client);
        clock
            .end_operation(operation, result.map(|receipt| receipt.version).map_err(describe_error))
    }

    /// Sends a wrong password to three random operators, as an attacker would.
    pub(super) async fn guess_password(&self, clock: Clock, user: &User) -> Completion {
        let operators = SUBSETS.choose(&mut rand::rng()).expect("SUBSETS is not empty");
        let mut operation = user.begin_operation(clock, Action::Guess);
        operation.operators = OperatorSet::from(&operators[..]);
        let result = async {
            let password = format!("guess {}", rand::random::<u64>());
            let mut guess = self
                .guesser
                .prepare_guess(&user.get_username(), &password)
                .map_err(describe_error)?;
            guess.request_evaluations(operators).await;
            let outcome = match guess.test_password().await {
                Verdict::Undecided => Outcome::Unavailable,
                Verdict::Wrong => Outcome::Rejected,
                Verdict::Correct => Outcome::Invalid,
            };
            Err((outcome, String::new()))
        };
        clock.end_operation(operation, result.await)
    }

    /// Waits for the requests that clients send after they have their result.
    pub(super) async fn wait_until_idle(&self) {
        for (client, _) in self.clients.as_flattened() {
            client.wait_until_idle().await;
        }
        self.cleanups.close();
        self.cleanups.wait().await;
    }

    /// Sends one start to all five operators, and returns whether three evaluated it in time.
    pub(super) async fn send_stuffing(&self, user: &User) -> bool {
        let stuffer = self.stuffers.choose(&mut rand::rng()).expect("stuffers is not empty");
        let guess = (stuffer.prepare_guess(&user.get_username(), "stuffed password"))
            .expect("the username and the password are valid");
        tokio::time::timeout(self.stuffing_timeout, guess.request_quorum())
            .await
            .unwrap_or_default()
    }

    fn select_client(&self, stretching: Stretching) -> Client {
        let clients = self.clients.choose(&mut rand::rng()).expect("clients is not empty");
        let (client, platform) = &clients[stretching as usize];
        match self.connections {
            Connections::Reused => client.clone(),
            Connections::Fresh => self.factory.create_client(platform),
        }
    }

    fn track_cleanup(&self, client: &Client) {
        if self.connections == Connections::Fresh {
            let client = client.clone();
            self.cleanups.spawn(async move { client.wait_until_idle().await });
        }
    }

    /// Checks the token and the proof as an application does, and returns the password generation.
    fn verify_session(
        &self,
        client: &Client,
        session: &Session,
        username: &str,
        nonce: &Nonce,
    ) -> Result<u64> {
        let (token, proof, now) =
            (session.encode_token(), session.compute_proof(), self.native.get_wall_time());
        let verified = OfflineVerifier::new(client.get_cluster(), AUDIENCE)
            .with_expected_nonce(*nonce)
            .verify(&token, &proof, &self.application_key, now)?;
        let claims = &verified.claims;
        ensure!(
            verified.session_key.expose_secret() == session.session_key.expose_secret(),
            "the application derived another session key"
        );
        ensure!(
            claims.account == AccountId::derive(&claims.cluster_id, username),
            "the token is for another account"
        );
        Ok(claims.generation)
    }
}

impl ClientFactory {
    /// Returns a client with no saved state.
    fn create_client(&self, platform: &Arc<dyn Platform>) -> Client {
        let platform = self.wrap_platform(platform);
        Client::new(self.application_client.get_cluster(), platform, self.config.clone())
            .with_storage(None)
    }

    /// Adds the choice of relays, the emulated network in front of that, and the meter.
    fn wrap_platform(&self, platform: &Arc<dyn Platform>) -> Arc<dyn Platform> {
        let mut platform = Arc::clone(platform);
        if let Some(balancer) = &self.balancer {
            platform = Arc::new(HookedPlatform { inner: platform, hooks: balancer.clone() });
        }
        meter::wrap_platform(self.emulator.wrap_platform(&platform))
    }
}

impl User {
    /// Returns a new device of account `index`, whose password has never changed.
    pub(super) fn new(id: u64, accounts: &AccountSet, index: u64) -> Self {
        Self {
            id,
            accounts: accounts.clone(),
            index,
            device: None,
            password: 0,
            last_allocated_password: 0,
        }
    }

    /// Gives the device the key of the account's registration.
    pub(super) fn with_device_key(self) -> Self {
        let device_key = Some(self.accounts.derive_device_key(self.index));
        Self { device: Some(DeviceState { device_key, ..DeviceState::default() }), ..self }
    }

    pub(super) fn get_username(&self) -> String {
        self.accounts.build_username(self.index)
    }

    /// Returns a password that no earlier change has proposed.
    pub(super) fn allocate_password(&mut self) -> PasswordId {
        self.last_allocated_password += 1;
        self.last_allocated_password
    }

    fn build_password(&self, password: PasswordId) -> String {
        self.accounts.build_password(self.index, password)
    }

    fn begin_operation(&self, clock: Clock, action: Action) -> Operation {
        Operation {
            has_device_key: self.device.is_some(),
            lacks_owner_key: self.device.is_none() && !action.is_write(),
            ..Operation::new(self.id, action, clock.get_time_us())
        }
    }
}

impl Clock {
    fn get_time_us(self) -> u64 {
        self.start_us + self.start.elapsed().as_micros() as u64
    }

    fn end_operation(
        self,
        operation: Operation,
        result: Result<u64, (Outcome, String)>,
    ) -> Completion {
        let (outcome, detail) = result
            .map_or_else(|failure| failure, |version| (Outcome::Ok { version }, String::new()));
        Completion {
            operation: Operation { outcome, end_us: self.get_time_us(), ..operation },
            detail,
        }
    }
}

fn describe_error(error: ClientError) -> (Outcome, String) {
    (Outcome::from(&error), error.to_string())
}
