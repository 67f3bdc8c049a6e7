//! A thief who has an account's password and races its owner, under the scenario's faults.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join;
use splitpass_history::{Action, Outcome, PasswordId};
use splitpass_protocol::OperatorIndex;

use super::{ACCOUNT_COUNT, Scenario};
use crate::workload::Caller;

/// The account after those of the other owners.
const VICTIM: usize = ACCOUNT_COUNT;
/// The share of scenarios that have a thief.
const THIEF_PROBABILITY: f64 = 0.3;
/// Bounds the thief's changes while a fault holds the reset back.
const MAX_CHANGE_COUNT: u64 = 40;

impl Scenario {
    /// Alternates a reset against the thief's changes with a change beside a login, which refreshes
    /// after a key rotation. It ends with the first result that leaves the password in doubt.
    pub(super) async fn run_thief(&self) {
        let mut password = 1;
        let mut is_known = self.sample_bool(THIEF_PROBABILITY)
            && self
                .run_victim_action(Action::Register { new_password: password }, Duration::ZERO)
                .await;
        let mut recovery_code = password;
        while is_known && self.is_active() {
            self.sleep_randomly(1.0, 20.0).await;
            self.run_victim_action(Action::Login { password }, Duration::ZERO).await;
            self.sleep_randomly(0.0001, 0.06).await;
            let change = Action::Change { password, new_password: password + 1 };
            if !self.run_victim_action(change, Duration::ZERO).await {
                return;
            }
            let stolen_password = password + 1;
            password = stolen_password + MAX_CHANGE_COUNT + 1;
            let reset = Action::Reset { recovery_code, new_password: password };
            is_known = self.race_thief(reset, stolen_password).await;
            recovery_code = password;
        }
    }

    /// Returns whether `reset` was acknowledged.
    async fn race_thief(&self, reset: Action, stolen_password: PasswordId) -> bool {
        let is_done = Cell::new(false);
        let thief = async {
            for password in stolen_password..stolen_password + MAX_CHANGE_COUNT {
                let change = Action::Change { password, new_password: password + 1 };
                if is_done.get() || !self.run_victim_action(change, Duration::ZERO).await {
                    return;
                }
            }
        };
        let owner = async {
            let is_acknowledged =
                self.run_victim_action(reset, self.sample_duration(0.001, 0.1)).await;
            is_done.set(true);
            is_acknowledged
        };
        join(thief, owner).await.1
    }

    /// Returns whether `action` succeeded.
    async fn run_victim_action(&self, action: Action, stretch_delay: Duration) -> bool {
        let (cluster, driver) =
            (self.simulation.get_cluster(), self.simulation.create_client_driver());
        let caller = Caller { stretch_delay, ..Caller::new(cluster, driver, &OperatorIndex::ALL) };
        matches!(self.workload.run_action(caller, VICTIM, action).await, Outcome::Ok { .. })
    }
}
