//! Random operations of every kind on a few accounts, recorded for the history checker.
//!
//! The code uses only [`Platform`], so it runs in the simulator and against real test clusters.

mod account;
mod application;
mod held_login;
mod stretch_delay;
mod verifier_store;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use rand::seq::IndexedRandom as _;
use rand::{Rng, RngExt as _};
use splitpass_client_core::{
    Carrier, Client, ClientError, DeviceState, LoginOptions, Platform, PlatformRng, RecoveryCode,
    RegisterOptions, Session, SessionRequest, Ticket, WriteOptions, WriteReceipt,
};
use splitpass_crypto::SigningKey;
use splitpass_history::{Action, Operation, Outcome, PasswordId, Report, TicketUse};
use splitpass_protocol::cluster::{Cluster, Settings};
use splitpass_protocol::context::build_owner_proof_input;
use splitpass_protocol::message::{OwnerProof, Refusal};
use splitpass_protocol::{AccountId, OperatorIndex, Partition, THRESHOLD, Timestamp};
use splitpass_verifier::{Challenge, Element, ExchangeKey, LoginRequest, Verifier};

use self::account::Account;
pub use self::held_login::HeldLogin;
use self::stretch_delay::StretchDelay;
pub use self::verifier_store::create_static_key_verifier;
use crate::guesser::{Guess, Guesser, SUBSETS};
use crate::hooks::HookedPlatform;
use crate::{Clock, Simulation};

/// Accounts that start unregistered, what their owners know, and all operations so far.
pub struct Workload {
    username_prefix: String,
    accounts: Vec<Mutex<Account>>,
    operations: Mutex<Vec<Operation>>,
    /// The client's explanation of each operation that got no answer, by its start time.
    refusals: Mutex<Vec<(u64, String)>>,
    get_time: Box<dyn Fn() -> Duration + Send + Sync>,
    verifier: Verifier,
    /// See [`Self::record_retirements`].
    oldest_active_epochs: Mutex<[u32; splitpass_protocol::OPERATOR_COUNT]>,
    application_key: Element,
}

/// How one operation reaches the cluster.
#[derive(Clone)]
pub struct Caller {
    /// The client's `cluster.json`.
    pub cluster: Arc<Cluster>,
    /// The client's machine.
    pub platform: Arc<dyn Platform>,
    /// The operators that the client may contact.
    pub operators: Vec<OperatorIndex>,
    /// The time added to each Argon2 run, for which a handshake stays open.
    pub stretch_delay: Duration,
    /// Whether the client is the owner's usual device.
    pub has_device_state: bool,
    /// Whether a login may go on to replace an outdated credential.
    pub refresh_at_login: bool,
    /// The client's timeout, or `None` for the default.
    pub timeout: Option<Duration>,
    /// The provider's ticket, and how the history records it.
    pub ticket: Option<(Ticket, TicketUse)>,
    /// As [`splitpass_client_core::ClientConfig::relay`].
    pub relay: Option<String>,
    /// As [`splitpass_client_core::ClientConfig::transport`].
    pub transport: Option<Carrier>,
}

/// What a client's call returned.
struct Success {
    /// As in [`Outcome::Ok`].
    version: u64,
    recovery_code: Option<RecoveryCode>,
    session: Option<Session>,
}

/// Records an operation when dropped: as abandoned, unless it got an outcome.
struct Recording<'a> {
    workload: &'a Workload,
    operation: Operation,
}

/// Samples a duration whose logarithm is uniform, so that short and long ones both occur.
pub fn sample_duration(rng: &mut impl Rng, minimum_s: f64, maximum_s: f64) -> Duration {
    Duration::from_secs_f64(rng.random_range(minimum_s.ln()..maximum_s.ln()).exp())
}

impl Caller {
    /// Returns the owner's usual device, with no added delay.
    pub fn new(
        cluster: Arc<Cluster>,
        platform: Arc<dyn Platform>,
        operators: &[OperatorIndex],
    ) -> Self {
        let operators = operators.to_vec();
        Self {
            cluster,
            platform,
            operators,
            stretch_delay: Duration::ZERO,
            has_device_state: true,
            refresh_at_login: true,
            timeout: None,
            ticket: None,
            relay: None,
            transport: None,
        }
    }
}

impl Workload {
    /// `get_time` returns the time since the Unix epoch. The application verifies each session
    /// with its own `application_client`, and so its own `cluster.json`.
    pub fn new(
        username_prefix: String,
        account_count: usize,
        get_time: impl Fn() -> Duration + Send + Sync + 'static,
        application_client: Client,
        application_key: ExchangeKey,
    ) -> Self {
        let public_key = application_key.get_public_key();
        Self {
            username_prefix,
            accounts: (0..account_count).map(|_| Mutex::default()).collect(),
            operations: Mutex::default(),
            refusals: Mutex::default(),
            get_time: Box::new(get_time),
            verifier: create_static_key_verifier(application_client, application_key),
            oldest_active_epochs: Mutex::default(),
            application_key: public_key,
        }
    }

    /// Returns a workload on the simulation's clock.
    pub fn for_simulation(simulation: &Simulation, account_count: usize) -> Self {
        let clock = Clock::new(&simulation.scheduler);
        let get_time = move || clock.get_wall_time().saturating_duration_since(Timestamp(0));
        Self::new(
            "user".to_owned(),
            account_count,
            get_time,
            simulation.create_client(),
            simulation.application_key.clone(),
        )
    }

    /// Returns the number of accounts.
    pub fn count_accounts(&self) -> usize {
        self.accounts.len()
    }

    /// Returns the time of the history's clock.
    pub fn get_time_us(&self) -> u64 {
        (self.get_time)().as_micros() as u64
    }

    /// Returns the partition of each account.
    pub fn list_partitions(&self, cluster: &Cluster) -> BTreeMap<u64, Partition> {
        let find_partition = |account| {
            cluster
                .get_partition(&AccountId::derive(cluster.get_id(), &self.format_username(account)))
        };
        (0..self.count_accounts())
            .map(|account| (account as u64, find_partition(account)))
            .collect()
    }

    /// Removes and returns the recorded operations.
    pub fn take_operations(&self) -> Vec<Operation> {
        std::mem::take(&mut self.operations.lock())
    }

    /// Adds the client's error message to each violation that is a refusal.
    pub fn explain_violations(&self, report: &mut Report) {
        for violation in &mut report.examples {
            let refusals = self.refusals.lock();
            let is_named = |start_us| violation.detail.contains(&format!("start_us: {start_us},"));
            if let Some((_, message)) = refusals.iter().find(|(start_us, _)| is_named(start_us)) {
                violation.detail += &format!(": {message}");
            }
        }
    }

    /// Finds the account's password among those that may be current, and uses it on each subset.
    pub async fn log_in_on_subsets(
        &self,
        account: usize,
        subsets: &[[OperatorIndex; THRESHOLD]],
        build_caller: impl Fn(&[OperatorIndex]) -> Caller,
    ) {
        let mut candidates = self.accounts[account].lock().list_candidates().into_iter().peekable();
        for subset in subsets {
            while let Some(&password) = candidates.peek() {
                let action = Action::Login { password };
                match self.run_action(build_caller(subset), account, action).await {
                    Outcome::Ok { .. } => break,
                    _ => candidates.next(),
                };
            }
        }
    }

    /// Samples the owner's next action, which sometimes uses an old or wrong password.
    pub fn sample_action(&self, account: usize, platform: &dyn Platform) -> Action {
        self.accounts[account].lock().sample_action(&mut PlatformRng(platform))
    }

    /// As [`Self::sample_action`], but never with a password that the owner knows to be wrong.
    pub fn sample_valid_action(&self, account: usize, platform: &dyn Platform) -> Action {
        let mut account = self.accounts[account].lock();
        loop {
            let action = account.sample_action(&mut PlatformRng(platform));
            if action.get_password().is_none_or(|password| account.is_candidate(password)) {
                return action;
            }
        }
    }

    /// Runs and records an `action` from [`Self::sample_action`], or a login and its verification.
    /// Dropping the future records it as abandoned.
    pub async fn run_action(&self, caller: Caller, account: usize, action: Action) -> Outcome {
        let hooks = StretchDelay { duration: caller.stretch_delay, ..Default::default() };
        let platform = Arc::new(HookedPlatform { inner: Arc::clone(&caller.platform), hooks });
        let mut config = Simulation::build_client_config(&caller.operators);
        config.refresh_at_login = caller.refresh_at_login;
        config.timeout = caller.timeout.unwrap_or(config.timeout);
        (config.relay, config.transport) = (caller.relay.clone(), caller.transport);
        let client = Client::new(Arc::clone(&caller.cluster), Arc::clone(&platform) as _, config);
        let challenge = match action {
            Action::Login { .. } => Some(self.sample_challenge(&caller).await),
            _ => None,
        };
        let mut recording = self.start_recording(account, action, &caller.operators);
        let (ticket, ticket_use) = caller.ticket.clone().unzip();
        recording.operation.ticket = ticket_use;
        let (mut device, write_count) = self.accounts[account].lock().begin(action);
        if !caller.has_device_state {
            device = DeviceState::default();
        }
        recording.operation.lacks_owner_key = !caller.has_device_state && !action.is_write();
        let has_current_key = || self.accounts[account].lock().is_device_key_current(write_count);
        let had_device_key = device.device_key.is_some() && has_current_key();
        let call_time = platform.get_monotonic_time();
        // The workload joins many calls, whose futures would together overflow a thread's stack.
        let call =
            self.call_client(&client, account, action, challenge, &mut device, ticket.as_ref());
        let result = Box::pin(call).await;
        let outcome = result
            .as_ref()
            .map_or_else(Outcome::from, |success| Outcome::Ok { version: success.version });
        if let Err(error @ (ClientError::Unavailable(_) | ClientError::OutcomeUnknown { .. })) =
            &result
        {
            self.refusals.lock().push((recording.operation.start_us, error.to_string()));
        }
        let (recovery_code, session) = match result {
            Ok(Success { recovery_code, session, .. }) => (recovery_code, session),
            Err(ClientError::OutcomeUnknown { recovery_code, .. }) => (recovery_code, None),
            Err(_) => (None, None),
        };
        let operation = &mut recording.operation;
        operation.outcome = outcome;
        // Setting a password runs Argon2id too, at least once.
        let sets_password = action.is_write() && !matches!(action, Action::Delete { .. });
        operation.has_evaluations = match platform.hooks.run_count.load(Ordering::Relaxed) {
            0 => Some(false),
            1 => Some(!sets_password),
            _ => (!sets_password).then_some(true),
        };
        operation.has_device_key = had_device_key && has_current_key();
        if let (Action::Login { .. }, Outcome::Ok { .. }) = (action, outcome) {
            // No finish request leaves before the first Argon2 run ends.
            let stretch_time = platform.hooks.first_end_time.get().copied().unwrap_or(call_time);
            operation.held_us = (stretch_time - call_time).as_micros() as u64;
            operation.start_us += operation.held_us;
        }
        self.accounts[account].lock().end(action, outcome, recovery_code, device, write_count);
        drop(recording);
        if let Some(session) = session {
            let request = LoginRequest::new(session.encode_token(), session.compute_proof());
            let generation = session.certified.statement.generation;
            self.run_verification(account, generation, &request, Some(&session.session_key)).await;
        }
        outcome
    }

    /// Tests one wrong password at three random operators, and records it. Half of the guesses have a
    /// false owner proof.
    pub async fn run_guess(
        &self,
        cluster: Arc<Cluster>,
        platform: Arc<dyn Platform>,
        account: usize,
    ) {
        let operators =
            SUBSETS.choose(&mut PlatformRng(&*platform)).expect("there are ten subsets");
        let has_proof = PlatformRng(&*platform).random_bool(0.5);
        let mut guess = self.prepare_guess(cluster, platform, account);
        if has_proof {
            guess.add_device_proof(&SigningKey::from_seed(&[1; 32]));
        }
        self.run_prepared_guess(guess, account, operators, false).await;
    }

    /// Returns the key on the owner's usual device.
    pub fn get_device_key(&self, account: usize) -> Option<SigningKey> {
        self.accounts[account].lock().get_device_key()
    }

    /// Blinds a wrong password. Sends nothing.
    pub fn prepare_guess(
        &self,
        cluster: Arc<Cluster>,
        platform: Arc<dyn Platform>,
        account: usize,
    ) -> Guess {
        let password = format!("guess {}", PlatformRng(&*platform).random::<u64>());
        let guess = Guesser::new(cluster, platform)
            .prepare_guess(&self.format_username(account), &password);
        guess.expect("the username and the password are valid")
    }

    /// Asks `operators` for the last evaluations of `guess`, and records whether it is now ruled out.
    /// With `do_contexts_combine`, any three evaluations do that, whatever their version tags.
    pub async fn run_prepared_guess(
        &self,
        mut guess: Guess,
        account: usize,
        operators: &[OperatorIndex],
        do_contexts_combine: bool,
    ) {
        let mut recording = self.start_recording(account, Action::Guess, operators);
        if let Some(OwnerProof::Ticket(ticket)) = &guess.request.owner_proof {
            let issued_us = ticket.claims.issued_at.0 * 1000;
            recording.operation.ticket = Some(TicketUse { issued_us, is_authentic: true });
        }
        let input = build_owner_proof_input(&guess.get_attempt(), guess.request.timestamp);
        recording.operation.has_device_key = matches!(
            (guess.request.owner_proof, self.get_device_key(account)),
            (Some(OwnerProof::Device(signature)), Some(key)) if signature == key.sign(&input)
        );
        let results = guess.request_evaluations(operators).await;
        let is_refused =
            results.iter().all(|it| matches!(it, Err(Refusal::Throttled { .. } | Refusal::Busy)));
        let has_output = |subset| guess.compute_oprf_output(subset).is_some();
        let is_decided =
            guess.is_decided() || do_contexts_combine && SUBSETS.into_iter().any(has_output);
        recording.operation.outcome = match (is_decided, is_refused) {
            (true, _) => Outcome::Rejected,
            (false, true) => Outcome::Throttled,
            (false, false) => Outcome::Unavailable,
        };
    }

    async fn call_client(
        &self,
        client: &Client,
        account: usize,
        action: Action,
        challenge: Option<Challenge>,
        device: &mut DeviceState,
        ticket: Option<&Ticket>,
    ) -> Result<Success, ClientError> {
        let (username, device) = (&self.format_username(account), Some(device));
        let WriteReceipt { version, recovery_code, .. } = match action {
            Action::Login { password } => {
                let challenge = challenge.expect("a login has a challenge");
                let request =
                    SessionRequest::from_challenge(Settings::DEFAULT_AUDIENCE, &challenge)?;
                let session = client
                    .login(
                        username,
                        &format_password(password),
                        &request,
                        LoginOptions { device, ticket, ..Default::default() },
                    )
                    .await?;
                let version = session.certified.statement.generation;
                return Ok(Success { version, recovery_code: None, session: Some(session) });
            }
            Action::Register { new_password } => {
                client
                    .register(
                        username,
                        &format_password(new_password),
                        RegisterOptions { device, ticket },
                    )
                    .await?
            }
            Action::Change { password, new_password } => {
                let (password, new_password) =
                    (format_password(password), format_password(new_password));
                client
                    .change_password(
                        username,
                        &password,
                        &new_password,
                        WriteOptions { device, ticket },
                    )
                    .await?
            }
            Action::Reset { recovery_code, new_password } => {
                let recovery_code = self.accounts[account].lock().get_recovery_code(recovery_code);
                client
                    .reset(
                        username,
                        &recovery_code,
                        &format_password(new_password),
                        WriteOptions { device, ticket },
                    )
                    .await?
            }
            Action::Delete { password } => {
                client
                    .delete(username, &format_password(password), WriteOptions { device, ticket })
                    .await?
            }
            Action::ReplaceCode { password, .. } => {
                let options = WriteOptions { device, ticket };
                client.replace_recovery_code(username, &format_password(password), options).await?
            }
            Action::ProviderReset { new_password } => {
                let options = WriteOptions { device, ticket };
                client.reset_with_ticket(username, &format_password(new_password), options).await?
            }
            Action::Erase => client.erase(username, WriteOptions { device, ticket }).await?,
            Action::Guess | Action::Verify { .. } => {
                unreachable!("{action:?} is no call of a client")
            }
        };
        Ok(Success { version, recovery_code, session: None })
    }

    /// Returns the username of `account`.
    pub fn format_username(&self, account: usize) -> String {
        format!("{}{account}", self.username_prefix)
    }

    fn start_recording(
        &self,
        account: usize,
        action: Action,
        operators: &[OperatorIndex],
    ) -> Recording<'_> {
        let operation = Operation::new(account as u64, action, self.get_time_us());
        let operation = Operation { operators: operators.into(), ..operation };
        Recording { workload: self, operation }
    }
}

fn format_password(password: PasswordId) -> String {
    format!("password {password}")
}

impl Drop for Recording<'_> {
    fn drop(&mut self) {
        self.operation.end_us = self.workload.get_time_us();
        self.workload.operations.lock().push(self.operation);
    }
}
