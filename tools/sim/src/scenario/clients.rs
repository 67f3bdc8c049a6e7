//! The owners and guessers of a scenario.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join4, select};
use splitpass_history::Action;
use splitpass_protocol::OperatorIndex;

use super::{GUESSING_DURATION, Scenario};
use crate::Driver;
use crate::guesser::SUBSETS;
use crate::workload::Caller;

/// The timeout of some logins. It can end before operators know that a full limit stays full.
const SHORT_TIMEOUT: Duration = Duration::from_secs(3);

impl Scenario {
    pub(super) async fn run_clients(&self) {
        let owners = join_all((0..self.sample_range(2..=6)).map(|_| self.run_owner()));
        let guessers = join_all((0..self.sample_range(0..=3)).map(|_| self.run_guesser()));
        join4(owners, guessers, self.run_stale_operator_client(), self.run_held_logins()).await;
    }

    /// Finds each account's password, then uses it on each subset of three honest operators.
    pub(super) async fn log_in_on_all_subsets(&self) {
        let is_honest = |subset: &&[OperatorIndex; 3]| {
            !self.malicious_operators.iter().any(|operator| subset.contains(operator))
        };
        let subsets: Vec<_> = SUBSETS.iter().filter(is_honest).copied().collect();
        // With a device key, a login would succeed even if no guess had expired.
        let build_caller = |operators: &_| Caller {
            has_device_state: false,
            ..self.build_caller(self.simulation.create_client_driver(), operators)
        };
        for account in 0..self.workload.count_accounts() {
            self.workload.log_in_on_subsets(account, &subsets, build_caller).await;
        }
    }

    async fn run_owner(&self) {
        // A client keeps its `cluster.json` through the scenario's updates.
        let first_cluster = self.simulation.get_cluster();
        while self.is_active() {
            let driver = self.sample_driver();
            if self.sample_bool(0.05) {
                driver.clock.set_wall_offset(self.sample_range(-100_000_000..100_000_000));
            }
            let operators = match self.sample_bool(0.25) {
                true => &SUBSETS[self.sample_range(0..SUBSETS.len())][..],
                false => &OperatorIndex::ALL,
            };
            let mut caller = self.build_caller(Arc::clone(&driver), operators);
            if self.sample_bool(0.3) {
                caller.cluster = Arc::clone(&first_cluster);
            }
            self.sample_relay(&mut caller);
            caller.stretch_delay = self.sample_duration(0.001, 0.5);
            caller.has_device_state = self.sample_bool(0.7);
            let may_fail = self.has_owner_errors && self.is_guessing();
            let lifetime = if may_fail && self.sample_bool(0.12) {
                self.sample_duration(0.001, 0.6)
            } else {
                Duration::MAX
            };
            let account = self.sample_range(0..super::ACCOUNT_COUNT);
            let action = match may_fail {
                true => self.workload.sample_action(account, &*driver),
                false => self.workload.sample_valid_action(account, &*driver),
            };
            if !action.is_write() && self.sample_bool(0.2) {
                caller.timeout = Some(SHORT_TIMEOUT);
            }
            let operation = self.workload.run_action(caller, account, action);
            select(pin!(operation), pin!(self.simulation.sleep(lifetime))).await;
            if lifetime != Duration::MAX || self.sample_bool(0.3) {
                self.simulation.scheduler.kill(driver.process);
            }
            self.sleep_randomly(0.01, 8.0).await;
        }
    }

    /// Changes the guessed account's password during an operator's fault. Right after the fault it
    /// logs in with the new device key through that operator, which may still be stale.
    async fn run_stale_operator_client(&self) {
        let is_enabled = self.sample_bool(0.5);
        while is_enabled && self.is_active() {
            self.sleep_randomly(0.05, 1.0).await;
            let operator = OperatorIndex::ALL[self.sample_range(0..OperatorIndex::ALL.len())];
            let is_faulty = || self.is_faulty[operator.to_offset()].get();
            if !is_faulty() || self.malicious_operators.contains(&operator) {
                continue;
            }
            self.run_first_account_action(&OperatorIndex::ALL, |it| {
                matches!(it, Action::Change { .. })
            })
            .await;
            while is_faulty() {
                self.sleep_randomly(0.002, 0.2).await;
            }
            let subsets: Vec<_> = SUBSETS.iter().filter(|it| it.contains(&operator)).collect();
            let subset = subsets[self.sample_range(0..subsets.len())];
            self.run_first_account_action(subset, |it| !it.is_write()).await;
        }
    }

    /// Holds logins to the guessed account open across its owner's writes.
    async fn run_held_logins(&self) {
        let is_enabled = self.sample_bool(0.5);
        while is_enabled && self.is_guessing() {
            let caller =
                self.build_caller(self.simulation.create_client_driver(), &OperatorIndex::ALL);
            let write = self.run_first_account_action(&OperatorIndex::ALL, |it| it.is_write());
            self.workload.run_held_login(caller, 0, write).await;
            self.sleep_randomly(0.5, 8.0).await;
        }
    }

    /// Runs a valid action that satisfies `predicate`, if the account's state allows one.
    async fn run_first_account_action(
        &self,
        operators: &[OperatorIndex],
        predicate: fn(&Action) -> bool,
    ) {
        let caller = self.build_caller(self.simulation.create_client_driver(), operators);
        let mut actions = (0..20).map(|_| self.workload.sample_valid_action(0, &*caller.platform));
        if let Some(action) = actions.find(predicate) {
            self.workload.run_action(caller, 0, action).await;
        }
    }

    /// Guesses at the first account only, so that the others' refusals are never permitted.
    async fn run_guesser(&self) {
        let driver = self.simulation.create_client_driver();
        while self.is_guessing() {
            self.workload
                .run_guess(self.simulation.get_cluster(), Arc::clone(&driver) as _, 0)
                .await;
            self.sleep_randomly(0.02, 1.0).await;
        }
    }

    pub(super) fn is_guessing(&self) -> bool {
        self.simulation.scheduler.get_elapsed_time() < GUESSING_DURATION
    }

    fn build_caller(&self, driver: Arc<Driver>, operators: &[OperatorIndex]) -> Caller {
        Caller::new(self.simulation.get_cluster(), driver, operators)
    }
}
