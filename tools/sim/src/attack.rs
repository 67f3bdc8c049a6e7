//! Attackers that time their requests to faults, which random scenarios do too rarely.
//!
//! None may violate a promise. `scripts/check-injected-faults` shows that each does once the rule
//! that stops it is removed.

mod escalation;
mod owner;

use std::cell::RefCell;
use std::time::Duration;

use futures::future::join;
use splitpass_crypto::Backend;
use splitpass_history::{Action, History, Operation, Outage, OutageKind, check};
use splitpass_protocol::store::Table;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::guesser::{Guess, SUBSETS};
use crate::scenario::ScenarioResult;
use crate::workload::{Caller, Workload};
use crate::{NodeName, Simulation, SimulationConfig};

const GUESS_LIMIT: usize = 6;
/// The part of [`GUESS_LIMIT`] that needs no device key.
const OPEN_LIMIT: usize = 4;
/// How often an attack is repeated, and the number of accounts.
const ROUND_COUNT: usize = 6;
const REGISTRATION: Action = Action::Register { new_password: 1 };
const LOGIN: Action = Action::Login { password: 1 };
const CHANGE: Action = Action::Change { password: 1, new_password: 2 };

/// One attacker's strategy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// Guesses, and cuts the power of the three operators right after each answer.
    GuessesAcrossPowerLoss,
    /// Uses up the guess limit, and again after each login of the owner.
    BurstsAcrossLogins,
    /// Uses up the guess limit, and again after three operators in turn have lost their disks.
    BurstsAcrossDiskLoss,
    /// Collects two answers per guess over two windows, and all third ones with the old timestamps.
    EarlyAnswers,
    /// The same, but asks for the third answers with new timestamps.
    MixedContexts,
    /// Cuts off two operators as soon as one has a change, and tries the old password at the others.
    SplitCommit,
    /// Holds a handshake with the old password open across a change.
    HeldHandshake,
    /// Uses up the guess limit once. An owner without a device key retries until after the window.
    Lockout,
    /// The owner fills the guess limit with typos, resets, and logs in.
    TyposBeforeReset,
    /// Submits a registration that was dealt before three operators erased their keys.
    OutdatedRegistration,
    /// Uses up the default guess limit as an outsider, then with tickets, and then with the device key.
    EscalatingBursts,
}

struct Attacker {
    simulation: Simulation,
    workload: Workload,
    outages: RefCell<Vec<Outage>>,
    /// The operations that did not run through `workload`.
    operations: RefCell<Vec<Operation>>,
}

/// Runs the attack at index `seed % 11` of [`Attack::ALL`]. `seed` also determines all delays.
pub fn run_attack(seed: u64) -> ScenarioResult {
    let attack = Attack::ALL[seed as usize % Attack::ALL.len()];
    let mut config = SimulationConfig::default();
    (config.settings.guess_limit, config.settings.guess_window_s) = (GUESS_LIMIT as u32, 60);
    if attack == Attack::EscalatingBursts {
        config.settings = escalation::build_settings(config.settings);
    }
    Backend::get_fastest().run_with(|| {
        let simulation = Simulation::with_config(seed, config);
        let workload = Workload::for_simulation(&simulation, ROUND_COUNT);
        let attacker = Attacker {
            simulation,
            workload,
            outages: RefCell::default(),
            operations: RefCell::default(),
        };
        attacker.simulation.block_on(attacker.run(attack));
        let mut history = History::new(attacker.simulation.get_cluster().get_settings(), None);
        history.operations = attacker.workload.take_operations();
        history.operations.extend(attacker.operations.take());
        history.outages = attacker.outages.take();
        let (events, ingress_counts) = (vec![format!("{attack:?}")], Default::default());
        ScenarioResult {
            report: check(&mut history),
            history,
            events,
            ingress_counts,
            attested_count: 0,
        }
    })
}

impl Attack {
    /// Every attack.
    pub const ALL: [Self; 11] = [
        Self::GuessesAcrossPowerLoss,
        Self::BurstsAcrossLogins,
        Self::BurstsAcrossDiskLoss,
        Self::EarlyAnswers,
        Self::MixedContexts,
        Self::SplitCommit,
        Self::HeldHandshake,
        Self::Lockout,
        Self::TyposBeforeReset,
        Self::OutdatedRegistration,
        Self::EscalatingBursts,
    ];
}

impl Attacker {
    async fn run(&self, attack: Attack) {
        let (simulation, all) = (&self.simulation, &OperatorIndex::ALL);
        for account in 0..ROUND_COUNT {
            self.run_action(account, REGISTRATION, all).await;
        }
        simulation.sleep(Duration::from_secs(1)).await;
        for (round, subset) in SUBSETS.into_iter().enumerate().take(ROUND_COUNT) {
            match attack {
                Attack::GuessesAcrossPowerLoss => {
                    for operators in &SUBSETS[..OPERATOR_COUNT] {
                        self.send_guess(operators).await;
                        self.restart(operators, OutageKind::Restart).await;
                    }
                }
                Attack::BurstsAcrossLogins => {
                    self.send_burst().await;
                    self.run_action(0, LOGIN, all).await;
                }
                Attack::BurstsAcrossDiskLoss => {
                    self.send_burst().await;
                    for operator in subset {
                        self.restart(&[operator], OutageKind::Takeover).await;
                    }
                }
                Attack::EarlyAnswers => return self.combine_early_answers(false).await,
                Attack::MixedContexts => return self.combine_early_answers(true).await,
                Attack::SplitCommit => self.split_commit(round).await,
                Attack::HeldHandshake => self.hold_handshake(round).await,
                Attack::Lockout => return self.retry_through_lockout().await,
                Attack::TyposBeforeReset => return self.reset_after_typos().await,
                Attack::OutdatedRegistration => return self.submit_outdated_registration().await,
                Attack::EscalatingBursts => return self.send_escalating_bursts().await,
            }
        }
    }

    async fn send_burst(&self) {
        for operators in &SUBSETS[..OPERATOR_COUNT * OPEN_LIMIT / THRESHOLD] {
            self.send_guess(operators).await;
        }
    }

    async fn send_guess(&self, operators: &[OperatorIndex]) {
        self.workload.run_prepared_guess(self.prepare_guess(0), 0, operators, false).await;
    }

    async fn combine_early_answers(&self, renews_timestamp: bool) {
        let settings = self.simulation.get_cluster().get_settings().clone();
        let get_operator = |index: usize| OperatorIndex::ALL[index % OPERATOR_COUNT];
        let mut guesses = Vec::new();
        for _ in 0..2 {
            for index in (0..OPERATOR_COUNT * OPEN_LIMIT).step_by(2) {
                let mut guess = self.prepare_guess(0);
                guess.request_evaluations(&[index, index + 1].map(get_operator)).await;
                guesses.push((guess, get_operator(index + 2)));
            }
            let attempt_lifetime =
                settings.get_guess_window() + 4 * settings.get_context_lifetime();
            self.simulation.sleep(attempt_lifetime).await;
        }
        let do_contexts_combine = self.test_context_binding().await;
        for (mut guess, operator) in guesses {
            if renews_timestamp {
                guess.renew_timestamp();
            }
            self.workload.run_prepared_guess(guess, 0, &[operator], do_contexts_combine).await;
        }
    }

    /// Returns whether answers with different timestamps give the same output as with equal ones.
    async fn test_context_binding(&self) -> bool {
        let (mut guess, operators) = (self.prepare_guess(1), SUBSETS[0]);
        guess.request_evaluations(&operators).await;
        let expected = guess.compute_oprf_output(operators).expect("all three operators answer");
        self.simulation.sleep(Duration::from_secs(1)).await;
        guess.renew_timestamp();
        let results = guess.request_evaluations(&operators[..1]).await;
        assert!(results[0].is_ok(), "the renewal is refused: {results:?}");
        guess.compute_oprf_output(operators) == Some(expected)
    }

    async fn split_commit(&self, account: usize) {
        let simulation = &self.simulation;
        let list_rows =
            |operator| simulation.get_disk(NodeName::from(operator)).list_rows(Table::Logins);
        let first_rows = OperatorIndex::ALL.map(list_rows);
        let has_committed = |it: &OperatorIndex| list_rows(*it) != first_rows[it.to_offset()];
        let cut_off_first_committer = async {
            while !OperatorIndex::ALL.iter().any(has_committed) {
                simulation.sleep(Duration::from_micros(200)).await;
            }
            let mut operators = OperatorIndex::ALL;
            operators.sort_by_key(has_committed);
            let names: Vec<_> =
                operators[THRESHOLD..].iter().map(|it| NodeName::from(*it)).collect();
            simulation.partition(&names);
            operators
        };
        let start_us = self.workload.get_time_us();
        let change = self.run_action(account, CHANGE, &OperatorIndex::ALL);
        let (operators, ()) = join(cut_off_first_committer, change).await;
        self.run_action(account, LOGIN, &operators[..THRESHOLD]).await;
        simulation.network.heal();
        simulation.sleep(Duration::from_secs(10)).await;
        self.record_outages(&operators[THRESHOLD..], start_us, OutageKind::Unreachable);
    }

    async fn hold_handshake(&self, account: usize) {
        let stretch_delay = Duration::from_secs(1);
        let caller = Caller { stretch_delay, ..self.build_caller(&OperatorIndex::ALL) };
        let login = self.workload.run_action(caller, account, LOGIN);
        join(login, self.run_action(account, CHANGE, &OperatorIndex::ALL)).await;
    }

    async fn retry_through_lockout(&self) {
        self.send_burst().await;
        let settings = self.simulation.get_cluster().get_settings().clone();
        let end_time =
            self.simulation.scheduler.get_elapsed_time() + 2 * settings.get_guess_window();
        while self.simulation.scheduler.get_elapsed_time() < end_time {
            let caller =
                Caller { has_device_state: false, ..self.build_caller(&OperatorIndex::ALL) };
            self.workload.run_action(caller, 0, LOGIN).await;
            self.simulation.sleep(Duration::from_secs(1)).await;
        }
    }

    async fn restart(&self, operators: &[OperatorIndex], kind: OutageKind) {
        let stop_node =
            if kind == OutageKind::Takeover { Simulation::wipe } else { Simulation::crash };
        let start_us = self.workload.get_time_us();
        operators.iter().for_each(|it| stop_node(&self.simulation, NodeName::from(*it)));
        operators.iter().for_each(|it| self.simulation.start(NodeName::from(*it)));
        self.simulation.wait_until_ready().await;
        self.record_outages(operators, start_us, kind);
    }

    fn record_outages(&self, operators: &[OperatorIndex], start_us: u64, kind: OutageKind) {
        let end_us = self.workload.get_time_us();
        let outages =
            operators.iter().map(|&operator| Outage::new(operator, start_us, end_us, kind));
        self.outages.borrow_mut().extend(outages);
    }

    async fn run_action(&self, account: usize, action: Action, operators: &[OperatorIndex]) {
        self.workload.run_action(self.build_caller(operators), account, action).await;
    }

    fn prepare_guess(&self, account: usize) -> Guess {
        let Caller { cluster, platform, .. } = self.build_caller(&[]);
        self.workload.prepare_guess(cluster, platform, account)
    }

    fn build_caller(&self, operators: &[OperatorIndex]) -> Caller {
        Caller::new(
            self.simulation.get_cluster(),
            self.simulation.create_client_driver(),
            operators,
        )
    }
}
