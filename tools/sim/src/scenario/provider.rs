//! A provider that issues tickets under the scenario's faults, and in some scenarios abuses its key.

use std::time::Duration;

use futures::future::{join, join3};
use splitpass_client_core::{Ticket, Username};
use splitpass_crypto::SigningKey;
use splitpass_history::{Action, Outcome, PasswordId, TicketUse};
use splitpass_protocol::cluster::Settings;
use splitpass_protocol::ticket::Action as TicketAction;
use splitpass_protocol::{OperatorIndex, Timestamp};

use super::{ACCOUNT_COUNT, Scenario};
use crate::guesser::SUBSETS;
use crate::workload::Caller;

/// The account after the thief's victim.
const CUSTOMER: usize = ACCOUNT_COUNT + 1;
/// The account that guessers attack.
const GUESSED: usize = 0;

type IssuedTicket = (Ticket, TicketUse);

/// The provider of a scenario.
pub(super) struct Provider {
    key: SigningKey,
    /// Whether it also guesses with `admit` tickets, and presents tickets that must not work.
    is_malicious: bool,
}

impl Provider {
    /// Returns a provider if one `is_required` and for a third of the seeds, and lists its key with
    /// every action.
    pub(super) fn select(seed: u64, is_required: bool, settings: &mut Settings) -> Option<Self> {
        (is_required || seed % 3 == 2).then(|| {
            let key = SigningKey::from_seed(&[2; 32]);
            settings.put_registrar(key.get_public_key(), &TicketAction::ALL);
            Self { key, is_malicious: seed % 2 == 1 }
        })
    }
}

impl Scenario {
    pub(super) async fn run_provider(&self) {
        let Some(provider) = &self.provider else { return };
        self.log_event(format!(
            "a provider has every action; is_malicious = {}",
            provider.is_malicious
        ));
        join3(
            self.run_customer(provider),
            self.run_admitted_logins(provider),
            self.run_admitted_guesses(provider),
        )
        .await;
    }

    /// Makes writes of every kind. Some race a change, and some use a ticket from long before.
    async fn run_customer(&self, provider: &Provider) {
        let (mut password, mut recovery_code): (Option<PasswordId>, PasswordId) = (None, 0);
        let mut old_tickets: Vec<(TicketAction, IssuedTicket)> = Vec::new();
        for new_password in (1..).step_by(2).take_while(|_| self.is_active()) {
            self.sleep_randomly(0.05, 10.0).await;
            let (ticket_action, action) = match (password, self.sample_range(0..6)) {
                (None, 0..4) => (TicketAction::Register, Action::Register { new_password }),
                (Some(password), 0) => {
                    (TicketAction::Change, Action::Change { password, new_password })
                }
                (Some(_), 1) => {
                    (TicketAction::Change, Action::Reset { recovery_code, new_password })
                }
                (Some(password), 2) => (
                    TicketAction::RecoveryCode,
                    Action::ReplaceCode { password, new_code: new_password },
                ),
                (Some(_), 3) => (TicketAction::Erase, Action::Erase),
                _ => (TicketAction::Reset, Action::ProviderReset { new_password }),
            };
            let mut ticket = self.issue_ticket(provider, CUSTOMER, ticket_action, Duration::ZERO);
            old_tickets.push((ticket_action, ticket.clone()));
            if self.sample_bool(0.2) {
                let oldest = old_tickets.iter().find(|(action, _)| *action == ticket_action);
                ticket = oldest.expect("the new ticket is listed").1.clone();
            } else if provider.is_malicious && self.sample_bool(0.3) {
                ticket = self.forge_ticket(provider, ticket_action);
            }
            let race = async {
                let password =
                    password.filter(|_| action.is_by_provider() && self.sample_bool(0.5))?;
                let change = Action::Change { password, new_password: new_password + 1 };
                Some((change, self.run_ticket_action(CUSTOMER, change, None).await))
            };
            let (outcome, race) =
                join(self.run_ticket_action(CUSTOMER, action, Some(ticket)), race).await;
            let mut results: Vec<_> = race.into_iter().chain([(action, outcome)]).collect();
            results.sort_by_key(|(_, outcome)| outcome.get_version());
            for (action, outcome) in results {
                match (action, outcome) {
                    (_, Outcome::Unknown) => return,
                    (Action::ReplaceCode { new_code, .. }, Outcome::Ok { .. }) => {
                        recovery_code = new_code
                    }
                    (_, Outcome::Ok { .. }) => {
                        password = action.get_new_password();
                        recovery_code = action.get_new_code().unwrap_or(recovery_code);
                    }
                    _ => {}
                }
            }
            if let Some(password) = password {
                self.run_ticket_action(CUSTOMER, Action::Login { password }, None).await;
            }
        }
    }

    /// Logs in to the guessed account from new devices.
    async fn run_admitted_logins(&self, provider: &Provider) {
        while self.is_active() {
            self.sleep_randomly(1.0, 15.0).await;
            let action = self
                .workload
                .sample_valid_action(GUESSED, &*self.simulation.create_client_driver());
            if !action.is_write() {
                let ticket =
                    self.issue_ticket(provider, GUESSED, TicketAction::Admit, Duration::ZERO);
                self.run_ticket_action(GUESSED, action, Some(ticket)).await;
            }
        }
    }

    async fn run_admitted_guesses(&self, provider: &Provider) {
        while provider.is_malicious && self.is_guessing() {
            let (cluster, driver) =
                (self.simulation.get_cluster(), self.simulation.create_client_driver());
            let mut guess = self.workload.prepare_guess(cluster, driver, GUESSED);
            guess.add_ticket_proof(
                &self.issue_ticket(provider, GUESSED, TicketAction::Admit, Duration::ZERO).0,
            );
            let operators = &SUBSETS[self.sample_range(0..SUBSETS.len())];
            self.workload.run_prepared_guess(guess, GUESSED, operators, false).await;
            self.sleep_randomly(0.05, 2.0).await;
        }
    }

    /// Returns a ticket that is postdated, for another account or for another action.
    fn forge_ticket(&self, provider: &Provider, action: TicketAction) -> IssuedTicket {
        let other_action =
            if action == TicketAction::Erase { TicketAction::Reset } else { TicketAction::Erase };
        let (ticket, ticket_use) = match self.sample_range(0..3) {
            0 => return self.issue_ticket(provider, CUSTOMER, action, Duration::from_secs(3600)),
            1 => self.issue_ticket(provider, GUESSED, action, Duration::ZERO),
            _ => self.issue_ticket(provider, CUSTOMER, other_action, Duration::ZERO),
        };
        (ticket, TicketUse { is_authentic: false, ..ticket_use })
    }

    /// Returns a ticket whose issue time is `clock_offset` ahead. It outlasts the scenario.
    fn issue_ticket(
        &self,
        provider: &Provider,
        account: usize,
        action: TicketAction,
        clock_offset: Duration,
    ) -> IssuedTicket {
        let username = self.workload.format_username(account);
        self.issue_named_ticket(provider, &username, action, clock_offset)
    }

    pub(super) fn issue_named_ticket(
        &self,
        provider: &Provider,
        username: &str,
        action: TicketAction,
        clock_offset: Duration,
    ) -> IssuedTicket {
        let username = Username::parse(username).expect("the username is valid");
        let (cluster, time) = (
            self.simulation.get_cluster(),
            Timestamp(self.workload.get_time_us() / 1000) + clock_offset,
        );
        let ticket = self.simulation.scheduler.sample(|rng| {
            Ticket::issue(
                &cluster,
                &username,
                action,
                &provider.key,
                time,
                Duration::from_secs(86_400),
                rng,
            )
        });
        (
            ticket.expect("the key has every action"),
            TicketUse { issued_us: time.0 * 1000, is_authentic: true },
        )
    }

    /// Runs `action` on a device without a device key.
    async fn run_ticket_action(
        &self,
        account: usize,
        action: Action,
        ticket: Option<IssuedTicket>,
    ) -> Outcome {
        let (cluster, driver) =
            (self.simulation.get_cluster(), self.simulation.create_client_driver());
        let stretch_delay = self.sample_duration(0.001, 0.2);
        let caller = Caller {
            ticket,
            stretch_delay,
            has_device_state: false,
            ..Caller::new(cluster, driver, &OperatorIndex::ALL)
        };
        self.workload.run_action(caller, account, action).await
    }
}
