//! An attacker that gains one means after another, and reaches the guess bound of each.

use splitpass_client_core::{Ticket, Username};
use splitpass_crypto::SigningKey;
use splitpass_protocol::Timestamp;
use splitpass_protocol::cluster::Settings;
use splitpass_protocol::ticket::Action;

use super::Attacker;
use crate::guesser::{Guess, SUBSETS};

const REGISTRAR_SEED: [u8; 32] = [2; 32];

/// Returns `settings` with the default guess limit, and a registrar that has `admit`.
pub(super) fn build_settings(settings: Settings) -> Settings {
    let mut settings = Settings { guess_limit: Settings::default().guess_limit, ..settings };
    settings
        .put_registrar(SigningKey::from_seed(&REGISTRAR_SEED).get_public_key(), &[Action::Admit]);
    settings
}

impl Attacker {
    pub(super) async fn send_escalating_bursts(&self) {
        let (ticket, device_key) = (self.issue_ticket(), self.workload.get_device_key(0));
        let device_key = device_key.expect("the registration has saved its key");
        let proofs: [&dyn Fn(&mut Guess); 3] =
            [&|_| {}, &|guess| guess.add_ticket_proof(&ticket), &|guess| {
                guess.add_device_proof(&device_key)
            }];
        for add_proof in proofs {
            for operators in SUBSETS.iter().cycle().take(2 * SUBSETS.len()) {
                // A reservation first, so that no entry goes to a guess that cannot complete.
                let mut guess = self.prepare_guess(0);
                add_proof(&mut guess);
                guess.request_reserved_evaluations(operators).await;
                if guess.is_decided() {
                    // This records the guess, and only renews its entries.
                    self.workload.run_prepared_guess(guess, 0, operators, false).await;
                }
            }
        }
    }

    fn issue_ticket(&self) -> Ticket {
        let cluster = self.simulation.get_cluster();
        let username =
            Username::parse(&self.workload.format_username(0)).expect("the name is valid");
        let (key, time) =
            (SigningKey::from_seed(&REGISTRAR_SEED), Timestamp(self.workload.get_time_us() / 1000));
        let lifetime = cluster.get_settings().get_guess_window();
        (self.simulation.scheduler)
            .sample(|rng| {
                Ticket::issue(&cluster, &username, Action::Admit, &key, time, lifetime, rng)
            })
            .expect("the registrar has the action")
    }
}
