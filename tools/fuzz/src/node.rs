//! Inputs to a running node of a simulated cluster, so that they reach the logic behind a decoder.
//!
//! All inputs of a thread share the cluster, because a new one takes thousands of times longer.

use std::time::Duration;

use rand::RngExt as _;
use rand_chacha::ChaCha8Rng;
use splitpass_client_core::{SessionRequest, Username};
use splitpass_node::records::{AcceptorState, LoginRecord};
use splitpass_node::{PeerRequest, repair};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::Request;
use splitpass_protocol::store::{Mutation, Store as _, Table, WriteBatch};
use splitpass_protocol::{AccountId, OperatorIndex};
use splitpass_sim::guesser::Guesser;
use splitpass_sim::{NodeName, Simulation};

const USERNAME: &str = "alice";
const PASSWORD: &str = "tulip anchor nine";
const ACCOUNT_TABLES: [Table; 5] =
    [Table::Logins, Table::Records, Table::Attempts, Table::Instances, Table::Approvals];

thread_local! {
    static SIMULATION: &'static Simulation = Box::leak(Box::new(start_simulation()));
}

pub(crate) fn with_simulation<T>(action: impl FnOnce(&Simulation) -> T) -> T {
    SIMULATION.with(|simulation| action(simulation))
}

pub(crate) fn send_request(bytes: &[u8]) {
    let Ok(request) = decode::<Request>(bytes) else { return };
    with_simulation(|simulation| {
        simulation.block_on(simulation.get_node(get_target()).handle_request(request));
    });
}

/// Sends `bytes` as a node of the same operator, and as one of another.
pub(crate) fn send_peer_request(bytes: &[u8]) {
    with_simulation(|simulation| {
        let node = simulation.get_node(get_target());
        for sender in &OperatorIndex::ALL[..2] {
            simulation.block_on(node.handle_peer_request(*sender, bytes));
        }
    });
}

/// Replaces the account's row in the table that the first byte selects, while a client and a peer
/// ask for the account.
pub(crate) fn use_stored_row(bytes: &[u8]) {
    let Some((selector, value)) = bytes.split_first() else { return };
    let table = ACCOUNT_TABLES[usize::from(*selector) % ACCOUNT_TABLES.len()];
    with_simulation(|simulation| {
        let (disk, account) = (simulation.get_disk(get_target()), derive_account(simulation));
        let write_row = |value| {
            let mutation = Mutation { table, key: account.0.to_vec(), value };
            disk.write(WriteBatch(vec![mutation])).expect("the disk works");
        };
        let original = disk.get(table, &account.0).expect("the disk works");
        write_row(Some(value.to_vec()));
        let guesser = Guesser::new(simulation.get_cluster(), simulation.create_client_driver());
        let mut guess = guesser.prepare_guess(USERNAME, PASSWORD).expect("the inputs are valid");
        simulation.block_on(guess.request_evaluations(&[get_target().operator]));
        let request = PeerRequest::Repair(repair::PeerRequest::GetRecords(vec![account]));
        send_peer_request(&encode(&request));
        write_row(original);
        let mut batch = WriteBatch::default();
        batch.delete(Table::Attempts, &account.0);
        disk.write(batch).expect("the disk works");
    });
}

pub(crate) fn generate_row(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let index = rng.random_range(0..ACCOUNT_TABLES.len());
    let stored = with_simulation(|simulation| {
        let disk = simulation.get_disk(NodeName::new(2, 1));
        disk.get(ACCOUNT_TABLES[index], &derive_account(simulation).0).expect("the disk works")
    });
    let value = match ACCOUNT_TABLES[index] {
        Table::Logins if rng.random() => crate::generate::<LoginRecord>(rng),
        Table::Instances => crate::generate::<AcceptorState>(rng),
        _ => stored.unwrap_or_else(|| encode(&rng.random::<[u8; 32]>())),
    };
    [vec![index as u8], value].concat()
}

fn start_simulation() -> Simulation {
    let simulation = Simulation::new(0);
    simulation.block_on(async {
        let client = simulation.create_client();
        let registration = client.register_with_account_key(USERNAME, PASSWORD, Default::default());
        registration.await.expect("the cluster works");
        client.login(USERNAME, "wrong", &SessionRequest::default(), Default::default()).await.ok();
        simulation.sleep(Duration::from_secs(1)).await;
    });
    simulation
}

fn get_target() -> NodeName {
    NodeName::new(1, 1)
}

fn derive_account(simulation: &Simulation) -> AccountId {
    let username = Username::parse(USERNAME).expect("the username is valid");
    username.derive_account(simulation.get_cluster().get_id())
}
