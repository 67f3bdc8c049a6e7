//! Sequences of an owner's own operations that could lock the account.

use std::sync::Arc;
use std::time::Duration;

use splitpass_client_core::build_registration;
use splitpass_history::{Action, Operation, Outcome};
use splitpass_protocol::{OperatorIndex, THRESHOLD};

use super::{Attacker, GUESS_LIMIT, LOGIN, REGISTRATION};

const ALL: &[OperatorIndex] = &OperatorIndex::ALL;
/// Separates two operations in the history.
const PAUSE: Duration = Duration::from_secs(1);

impl Attacker {
    pub(super) async fn reset_after_typos(&self) {
        let typos = [Action::Login { password: 9 }; GUESS_LIMIT];
        let reset = Action::Reset { recovery_code: 1, new_password: 2 };
        for action in typos.into_iter().chain([reset, Action::Login { password: 2 }]) {
            self.run_action(0, action, ALL).await;
            self.simulation.sleep(PAUSE).await;
        }
    }

    pub(super) async fn submit_outdated_registration(&self) {
        let simulation = &self.simulation;
        self.run_action(0, Action::Delete { password: 1 }, ALL).await;
        let (cluster, client) = (simulation.get_cluster(), simulation.create_client());
        let registration = (simulation.scheduler)
            .sample(|rng| build_registration(&cluster, "user0", "password 1", rng))
            .expect("the username and the password are valid");
        simulation.rotate_keys();
        for operator in &ALL[..THRESHOLD] {
            let keys =
                simulation.get_keys(*operator).without_retired_keys(&simulation.get_cluster());
            let mut keys = keys.expect("the keys are the operator's");
            keys.erase_retired_sealing_keys();
            simulation.set_keys(&Arc::new(keys));
        }
        simulation.sleep(PAUSE).await;

        let start_us = self.workload.get_time_us();
        let outcome = match client.submit_registration(registration, Default::default()).await {
            Ok(receipt) => Outcome::Ok { version: receipt.version },
            Err(error) => Outcome::from(&error),
        };
        let (operation, end_us) =
            (Operation::new(0, REGISTRATION, start_us), self.workload.get_time_us());
        self.operations.borrow_mut().push(Operation { outcome, end_us, ..operation });
        simulation.sleep(PAUSE).await;
        self.run_action(0, LOGIN, ALL).await;
    }
}
