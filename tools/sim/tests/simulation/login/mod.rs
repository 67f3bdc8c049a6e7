//! Logins and the guess limit on the node, driven through the protocol.

mod batches;
mod binding;
mod budget;
mod busy_account;
mod enumeration;
mod guess_bound;
mod handshake;
mod known_issues;
mod lockout;
mod malicious;
mod new_password;
mod overload;
mod padding;
mod password_proofs;
mod refresh;
mod reserve;
mod reset;
mod small_tables;
mod versions;

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use splitpass_client_core::{
    Client, ClientError, DeviceState, LoginOptions, RecoveryCode, RegisterOptions, Session,
};
use splitpass_crypto::SigningKey;
use splitpass_protocol::cluster::Settings;
use splitpass_protocol::message::{Refusal, Request, Response};
use splitpass_protocol::ticket::Action;
use splitpass_protocol::{AccountId, OPERATOR_COUNT, OperatorIndex};
use splitpass_sim::guesser::{Guess, Guesser, SUBSETS, Verdict};
use splitpass_sim::{Simulation, SimulationConfig};

use crate::support::{SECOND, USERNAME};

const PASSWORD: &str = "correct horse";
const ALL: [OperatorIndex; OPERATOR_COUNT] = OperatorIndex::ALL;

/// The default L.
const LIMIT: usize = 12;
/// The part of L that is not held for a newly set password.
const DEVICE_LIMIT: usize = 11;
/// The part of L that needs no device key.
const OPEN_LIMIT: usize = 8;
/// The shortest guess window that has the default context lifetime.
const WINDOW: Duration = Duration::from_secs(360);
const CONTEXT_LIFETIME: Duration = Duration::from_secs(30);

/// A cluster on which [`USERNAME`] is registered.
struct Fixture {
    simulation: Simulation,
    client: Client,
    guesser: Guesser,
    account: AccountId,
    device_key: SigningKey,
    recovery_code: RecoveryCode,
    /// The time of each guess by [`Self::guess`] that could rule its password out.
    guess_times: Mutex<Vec<Duration>>,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let mut config = SimulationConfig::default();
        config.settings = Settings { guess_window_s: WINDOW.as_secs() as u32, ..config.settings };
        Self::with_config(seed, config)
    }

    /// As [`Self::new`], with a registrar that has `admit`. The open part is then L/2.
    fn with_ticket_part(seed: u64) -> Self {
        let mut config = SimulationConfig::default();
        config.settings.guess_window_s = WINDOW.as_secs() as u32;
        let registrar = SigningKey::from_seed(&[2; 32]).get_public_key();
        config.settings.put_registrar(registrar, &[Action::Admit]);
        Self::with_config(seed, config)
    }

    fn with_config(seed: u64, config: SimulationConfig) -> Self {
        let simulation = Simulation::with_config(seed, config);
        let (client, mut device) = (simulation.create_client(), DeviceState::default());
        let receipt = simulation.block_on(client.register(
            USERNAME,
            PASSWORD,
            RegisterOptions { device: Some(&mut device), ..Default::default() },
        ));
        simulation.advance_time(SECOND);
        let cluster = simulation.get_cluster();
        Self {
            account: AccountId::derive(cluster.get_id(), USERNAME),
            guesser: Guesser::new(cluster, simulation.create_client_driver()),
            device_key: device.device_key.expect("a registration keeps the device key"),
            recovery_code: receipt.expect("sign-up is open").recovery_code.expect("a new account"),
            guess_times: Mutex::default(),
            simulation,
            client,
        }
    }

    fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.simulation.block_on(future)
    }

    fn sleep(&self, duration: Duration) {
        self.simulation.advance_time(duration);
    }

    fn get_time(&self) -> Duration {
        self.simulation.scheduler.get_elapsed_time()
    }

    /// Logs in with the production client, from a new device.
    async fn login(&self, password: &str) -> Result<Session, ClientError> {
        self.client.login(USERNAME, password, &Default::default(), Default::default()).await
    }

    /// Logs in with the production client, from the registering device.
    async fn login_as_owner(&self) -> Result<Session, ClientError> {
        let device_key = Some(self.device_key.clone());
        let mut device = DeviceState { device_key, ..DeviceState::default() };
        self.client
            .login(
                USERNAME,
                PASSWORD,
                &Default::default(),
                LoginOptions { device: Some(&mut device), ..Default::default() },
            )
            .await
    }

    fn change_password(&self, new_password: &str) {
        self.block_on(self.client.change_password(
            USERNAME,
            PASSWORD,
            new_password,
            Default::default(),
        ))
        .expect("the old password is correct");
        self.sleep(SECOND);
    }

    fn prepare_guess(&self, password: &str) -> Guess {
        self.guesser.prepare_guess(USERNAME, password).expect("the inputs are valid")
    }

    /// Returns a guess of the correct password whose handshakes with `operators` await their `KE3`.
    fn open_handshakes(&self, operators: &[OperatorIndex]) -> Guess {
        let mut guess = self.prepare_guess(PASSWORD);
        self.block_on(guess.request_evaluations(operators));
        assert_eq!(self.block_on(guess.test_password()), Verdict::Correct);
        guess
    }

    fn send(&self, operator: OperatorIndex, request: &Request) -> Result<Response, Refusal> {
        self.block_on(self.guesser.send_request(operator, request))
    }

    fn finish(&self, guess: &Guess, operator: OperatorIndex) -> Result<Response, Refusal> {
        let (request, _) = guess.build_finish(operator).expect("the handshake is open");
        self.send(operator, &Request::Finish(request))
    }

    /// Makes one wrong guess, with the strongest client's means: a stolen device key.
    async fn guess(&self, operators: &[OperatorIndex]) {
        let mut guess = self.prepare_device_guess();
        guess.request_evaluations(operators).await;
        self.record_guess(&guess);
    }

    fn prepare_device_guess(&self) -> Guess {
        let mut guess = self.prepare_guess("wrong");
        guess.add_device_proof(&self.device_key);
        guess
    }

    /// Counts `guess` now, if it can rule its password out.
    fn record_guess(&self, guess: &Guess) {
        if guess.is_decided() {
            self.guess_times.lock().push(self.get_time());
        }
    }

    /// Makes `count` guesses one after another, rotating through the subsets.
    fn guess_in_turn(&self, count: usize) {
        SUBSETS.iter().cycle().take(count).for_each(|subset| self.block_on(self.guess(subset)));
    }

    /// Makes `count` simultaneous guesses over all subsets.
    async fn guess_at_once(&self, count: usize) {
        join_all(SUBSETS.iter().cycle().take(count).map(|subset| self.guess(subset))).await;
    }

    /// Leaves `count` unconfirmed attempts without a device key at every operator.
    fn add_attempts(&self, count: usize) {
        for _ in 0..count {
            self.block_on(self.prepare_guess("wrong").request_evaluations(&ALL));
        }
    }

    /// Fills each operator's open part with other attempts, each with a false owner proof.
    fn add_attempts_with_false_proofs(&self) {
        for operator in ALL.iter().cycle().take(OPERATOR_COUNT * OPEN_LIMIT) {
            let mut guess = self.prepare_guess("wrong");
            guess.add_device_proof(&SigningKey::from_seed(&[1; 32]));
            self.block_on(guess.request_evaluations(&[*operator]));
        }
    }

    fn count_guesses(&self) -> usize {
        self.guess_times.lock().len()
    }

    /// Returns the most guesses in any closed interval as long as the guess window.
    fn count_guesses_in_worst_window(&self) -> usize {
        let window = self.simulation.get_cluster().get_settings().get_guess_window();
        let times = self.guess_times.lock();
        let count_from = |(index, start): (usize, &Duration)| {
            times[index..].partition_point(|time| *time <= *start + window)
        };
        times.iter().enumerate().map(count_from).max().unwrap_or(0)
    }

    /// Returns the unconfirmed attempts of the account at each operator's first node.
    fn count_attempts(&self) -> [usize; OPERATOR_COUNT] {
        ALL.map(|operator| {
            let node = self.simulation.get_node(operator.into());
            node.count_attempts(&self.account).expect("the disk works")
        })
    }

    fn rebuild(&self, operator: OperatorIndex) {
        self.simulation.wipe(operator.into());
        self.simulation.start(operator.into());
        self.block_on(self.simulation.wait_until_ready());
    }

    fn restart_all(&self) {
        ALL.iter().for_each(|operator| self.simulation.crash((*operator).into()));
        ALL.iter().for_each(|operator| self.simulation.start((*operator).into()));
        self.block_on(self.simulation.wait_until_ready());
    }
}
