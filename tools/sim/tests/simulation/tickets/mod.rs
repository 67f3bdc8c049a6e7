//! A provider's tickets: what each action permits, and what none does.
#![allow(clippy::unwrap_used)]

mod admission;
mod forgery;
mod known_issues;
mod limits;
mod precedence;
mod replays;
mod revocations;
mod write_times;
mod writes;

use std::time::Duration;

use splitpass_client_core::{
    Client, ClientError, DeviceState, LoginOptions, RecoveryCode, RegisterOptions, Session, Ticket,
    Username, WriteOptions, WriteReceipt,
};
use splitpass_crypto::SigningKey;
use splitpass_protocol::cluster::{Settings, SignedUpdate};
use splitpass_protocol::message::{Refusal, Request, Response};
use splitpass_protocol::session::LEASE_DURATION;
use splitpass_protocol::ticket::{Action, TicketError};
use splitpass_protocol::{AccountId, OPERATOR_COUNT, OperatorIndex, THRESHOLD, Timestamp};
use splitpass_sim::guesser::Guesser;
use splitpass_sim::{Simulation, SimulationConfig};

use crate::support::{SECOND, USERNAME, get_name};

const PASSWORD: &str = "correct horse";
const NEW_PASSWORD: &str = "battery staple";
const ALL: [OperatorIndex; OPERATOR_COUNT] = OperatorIndex::ALL;
const SUPERSEDED: ClientError = ClientError::InvalidTicket(TicketError::Superseded);

/// A cluster on which [`USERNAME`] is registered, and whose registrar has every action.
struct Fixture {
    simulation: Simulation,
    client: Client,
    guesser: Guesser,
    registrar: SigningKey,
    account: AccountId,
    device_key: SigningKey,
    recovery_code: RecoveryCode,
}

impl std::ops::Deref for Fixture {
    type Target = Simulation;

    fn deref(&self) -> &Simulation {
        &self.simulation
    }
}

impl Fixture {
    fn new(seed: u64) -> Self {
        Self::with_config(seed, SimulationConfig::default())
    }

    fn with_config(seed: u64, mut config: SimulationConfig) -> Self {
        let registrar = SigningKey::from_seed(&[7; 32]);
        config.settings.put_registrar(registrar.get_public_key(), &Action::ALL);
        let simulation = Simulation::with_config(seed, config);
        let (client, mut device) = (simulation.create_client(), DeviceState::default());
        let options = RegisterOptions { device: Some(&mut device), ..Default::default() };
        let receipt = simulation.block_on(client.register(USERNAME, PASSWORD, options)).unwrap();
        simulation.advance_time(LEASE_DURATION);
        let cluster = simulation.get_cluster();
        Self {
            account: AccountId::derive(cluster.get_id(), USERNAME),
            guesser: Guesser::new(cluster, simulation.create_client_driver()),
            device_key: device.device_key.unwrap(),
            recovery_code: receipt.recovery_code.unwrap(),
            simulation,
            client,
            registrar,
        }
    }

    fn get_time(&self) -> Timestamp {
        self.get_clock(get_name(1)).get_wall_time()
    }

    fn issue_ticket(&self, action: Action) -> Ticket {
        self.issue_ticket_at(USERNAME, action, self.get_time())
    }

    fn issue_ticket_at(&self, username: &str, action: Action, time: Timestamp) -> Ticket {
        let (cluster, username) = (self.get_cluster(), Username::parse(username).unwrap());
        let lifetime = Ticket::DEFAULT_LIFETIME;
        let ticket = self.scheduler.sample(|rng| {
            Ticket::issue(&cluster, &username, action, &self.registrar, time, lifetime, rng)
        });
        Ticket::parse(&ticket.unwrap().expose_text()).unwrap()
    }

    fn change_settings(&self, edit: impl FnOnce(&mut Settings)) {
        let cluster = self.get_cluster();
        let mut settings = cluster.get_settings().clone();
        edit(&mut settings);
        let update = cluster.propose_settings(settings);
        let sign = |operator: &OperatorIndex| self.get_keys(*operator).sign(&cluster, &update);
        let signatures = ALL[..THRESHOLD].iter().map(sign).collect();
        self.publish_cluster(
            cluster.append_settings_update(SignedUpdate { update, signatures }).unwrap(),
        );
    }

    fn require_change_tickets(&self) {
        self.change_settings(|settings| settings.tickets.as_mut().unwrap().require_change = true);
    }

    fn send(&self, operator: OperatorIndex, request: &Request) -> Result<Response, Refusal> {
        self.block_on(self.guesser.send_request(operator, request))
    }

    fn log_in(&self, password: &str, ticket: Option<&Ticket>) -> Result<Session, ClientError> {
        let options = LoginOptions { ticket, ..Default::default() };
        self.block_on(self.client.login(USERNAME, password, &Default::default(), options))
    }

    /// Sets [`PASSWORD`] again.
    fn change_password(&self, ticket: Option<&Ticket>) -> Result<WriteReceipt, ClientError> {
        let options = build_options(ticket);
        self.block_on(self.client.change_password(USERNAME, PASSWORD, PASSWORD, options))
    }

    /// Makes the write that `action` names with `ticket`. Each one that sets a password sets
    /// [`PASSWORD`]. The device keeps no backup, so a repetition is a new request.
    fn write(&self, action: Action, ticket: &Ticket) -> Result<WriteReceipt, ClientError> {
        let (client, options) = (self.client.with_storage(None), build_options(Some(ticket)));
        self.block_on(async {
            match action {
                Action::Register => {
                    let options = RegisterOptions { ticket: Some(ticket), ..Default::default() };
                    client.register(USERNAME, PASSWORD, options).await
                }
                Action::Admit => panic!("admit names no write"),
                Action::RecoveryCode => {
                    client.replace_recovery_code(USERNAME, PASSWORD, options).await
                }
                Action::Change => {
                    client.change_password(USERNAME, PASSWORD, PASSWORD, options).await
                }
                Action::Reset => client.reset_with_ticket(USERNAME, PASSWORD, options).await,
                Action::Erase => client.erase(USERNAME, options).await,
            }
        })
    }

    fn write_with_new_ticket(&self, action: Action) -> Result<WriteReceipt, ClientError> {
        self.write(action, &self.issue_ticket(action))
    }
}

fn build_options(ticket: Option<&Ticket>) -> WriteOptions<'_> {
    WriteOptions { ticket, ..Default::default() }
}
