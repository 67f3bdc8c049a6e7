//! Lost and old disks, fencing, resharding, clocks and heartbeats.

mod approvals;
mod clock;
mod concurrent_updates;
mod corruption;
mod fencing;
mod loss;
mod new_cluster;
mod outdated_clients;
mod peers;
mod rebuild;
mod resharding;
mod shares;
mod short_rollback;
mod store_identity;
mod window;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::pending;
use splitpass_client_core::{Client, ClientError, SessionRequest};
use splitpass_node::ownership::{Claim, PartitionRange, SignedClaim};
use splitpass_node::takeover::PeerResponse;
use splitpass_node::{PeerRequest, StoreOrigin, ownership, takeover};
use splitpass_protocol::cluster::{NodeAddress, OperatorChange};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{Refusal, StartResponse};
use splitpass_protocol::store::{Store as _, Table, WriteBatch};
use splitpass_protocol::{AccountId, NodeId, OperatorIndex, Partition};
use splitpass_sim::guesser::{Guess, Guesser};
use splitpass_sim::{Call, Host, NodeName, Simulation, SimulationConfig};

use crate::support::{
    SECOND, USERNAME, create_client, decode_peer_call, drop_peer_requests, get_name,
};

const OLD_PASSWORD: &str = "old password";
const NEW_PASSWORD: &str = "new password";
/// The attempts that one operator admits without a device key, at the default `guess_limit`.
const PUBLIC_ATTEMPT_COUNT: usize = 8;
const MINUTE: Duration = Duration::from_secs(60);

type RecoveryResult = Result<PeerResponse, Refusal>;

fn crash_nodes(simulation: &Simulation, operators: &[u8]) {
    operators.iter().for_each(|&operator| simulation.crash(get_name(operator)));
}

fn start_nodes(simulation: &Simulation, operators: &[u8]) {
    operators.iter().for_each(|&operator| simulation.start(get_name(operator)));
}

/// Restarts the first node of each of `operators` with an empty disk.
fn wipe_nodes(simulation: &Simulation, operators: &[u8]) {
    operators.iter().for_each(|&operator| simulation.wipe(get_name(operator)));
    start_nodes(simulation, operators);
}

/// Starts a cluster in which all five operators hold [`USERNAME`] with [`OLD_PASSWORD`].
fn start_with_account(seed: u64) -> Simulation {
    let simulation = Simulation::new(seed);
    simulation.block_on(register_account(&simulation, USERNAME));
    simulation.advance_time(5 * SECOND);
    simulation
}

async fn register_account(simulation: &Simulation, username: &str) {
    let client = simulation.create_client();
    client
        .register(username, OLD_PASSWORD, Default::default())
        .await
        .expect("the registration succeeds");
}

/// Logs in to [`USERNAME`] through `operators`, and returns the result's code.
async fn log_in(simulation: &Simulation, operators: &[u8], password: &str) -> &'static str {
    let client = create_client(simulation, operators);
    let result =
        client.login(USERNAME, password, &SessionRequest::default(), Default::default()).await;
    client.wait_until_idle().await;
    get_code(result)
}

async fn change_password(simulation: &Simulation, operators: &[u8]) -> &'static str {
    let client = create_client(simulation, operators);
    get_code(client.change_password(USERNAME, OLD_PASSWORD, NEW_PASSWORD, Default::default()).await)
}

fn get_code<T>(result: Result<T, ClientError>) -> &'static str {
    result.map_or_else(|error| error.get_code(), |_| "ok")
}

/// Makes wrong guesses through `operators` until each has no room without a device key.
async fn exhaust_guesses(simulation: &Simulation, operators: &[u8]) {
    for _ in 0..PUBLIC_ATTEMPT_COUNT {
        assert_eq!(log_in(simulation, operators, "wrong").await, "invalid_credentials");
    }
    simulation.sleep(MINUTE).await;
    assert_eq!(log_in(simulation, operators, "wrong").await, "throttled");
}

/// Returns a wrong guess with the true time.
fn prepare_guess(simulation: &Simulation) -> Guess {
    let guesser = Guesser::new(simulation.get_cluster(), simulation.create_client_driver());
    guesser.prepare_guess(USERNAME, "wrong").expect("the input is valid")
}

async fn send_guess(guess: &mut Guess, operator: u8) -> Result<StartResponse, Refusal> {
    guess.request_evaluations(&[get_name(operator).operator]).await.remove(0)
}

async fn is_refusing(simulation: &Simulation, operator: u8) -> bool {
    matches!(send_guess(&mut prepare_guess(simulation), operator).await, Err(Refusal::NotReady(_)))
}

/// Gives `operator` the entries that guesses with a false device proof leave for `account_count`
/// unknown accounts at the start of partition 0.
fn write_attempt_rows(simulation: &Simulation, operator: u8, account_count: u32, entry_count: u8) {
    let mut batch = WriteBatch::default();
    for index in 0..account_count {
        let mut account = AccountId([0; 32]);
        account.0[..4].copy_from_slice(&index.to_be_bytes());
        // The fields of an entry: key, class, proof, expiry_ms and is_renewed.
        let build_entry = |attempt| {
            // The operators have all attempts but one in common.
            let attempt = attempt + operator;
            let proof = (1_u8, [0_u8; 32], [0_u8; 64], 0_u64);
            (([attempt; 32], 0_u64), 0_u8, proof, 3_600_000_u64, false)
        };
        let entries: Vec<_> = (0..entry_count).map(build_entry).collect();
        batch.put(Table::Attempts, &account.0, &entries);
    }
    simulation.get_disk(get_name(operator)).write(batch).expect("the disk works");
}

fn count_rows(simulation: &Simulation, name: NodeName, table: Table) -> usize {
    simulation.get_disk(name).list_rows(table).len()
}

fn get_statistics(simulation: &Simulation, name: NodeName) -> takeover::RecoveryStatistics {
    simulation.get_node(name).get_recovery_statistics()
}

/// Returns a claim in the name of operator 1, signed with the keys of `signer`.
fn sign_claim(simulation: &Simulation, signer: u8, epoch: u32) -> SignedClaim {
    let NodeName { operator, id } = get_name(1);
    let partitions = PartitionRange { first: Partition(0), last: Partition(3) };
    let claim = Claim { operator, node: id, partitions, epoch, nonce: [0; 16] };
    let signature =
        simulation.get_keys(get_name(signer).operator).sign(&simulation.get_cluster(), &claim);
    SignedClaim { claim, signature }
}

async fn send_request(
    simulation: &Simulation,
    operators: (u8, u8),
    request: takeover::PeerRequest,
) -> RecoveryResult {
    send_peer_request(simulation, operators, PeerRequest::Takeover(request)).await
}

async fn send_peer_request<T: borsh::BorshDeserialize>(
    simulation: &Simulation,
    (sender, receiver): (u8, u8),
    request: PeerRequest,
) -> Result<T, Refusal> {
    let bytes = encode(&request);
    let node = simulation.get_node(get_name(receiver));
    decode(&node.handle_peer_request(get_name(sender).operator, &bytes).await).expect("it is valid")
}

/// Signs `change` to the entry of `operator`. Only nodes and clients that start later know it.
fn change_entry(simulation: &Simulation, operator: OperatorIndex, change: OperatorChange) {
    let cluster = simulation.get_cluster().change_own_entry(&simulation.get_keys(operator), change);
    simulation.set_cluster(Arc::new(cluster.expect("the change is valid")));
}

/// Lists `name` in `cluster.json`, balances its operator's partitions over `owners` and starts it.
fn add_node(simulation: &Simulation, name: NodeName, owners: &[u16]) {
    let address = NodeAddress::build_placeholder(name.operator, name.id);
    change_entry(simulation, name.operator, OperatorChange::PutNodes(vec![address]));
    assign_partitions(simulation, name.operator, owners);
    simulation.start(name);
}

fn assign_partitions(simulation: &Simulation, operator: OperatorIndex, owners: &[u16]) {
    let owners: Vec<_> = owners.iter().copied().map(NodeId).collect();
    let map = simulation.get_cluster().get_operator(operator).get_shard_map().rebalance(&owners);
    change_entry(simulation, operator, OperatorChange::SetShardMap(map));
}
