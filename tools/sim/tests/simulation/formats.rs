//! Committed samples of the messages, and committed data directories that must keep working.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use splitpass_client_core::{
    AccountKey, AccountKeyStatus, Client, ClientError, DeviceState, LoginOptions, RecoveryCode,
    SessionRequest, Ticket, Username, WriteOptions,
};
use splitpass_crypto::{Digest, SigningKey, SymmetricKey};
use splitpass_fixtures::{check_encoding, get_path, is_updating};
use splitpass_node::{PeerRequest, StoreOrigin, login, ownership, paxos, repair, shares, takeover};
use splitpass_protocol::cluster::{Cluster, KeyPolicy, OperatorChange, OperatorKeys};
use splitpass_protocol::message::{FinishPayload, KeyPayload, Reply, Request};
use splitpass_protocol::session::Token;
use splitpass_protocol::store::{Mutation, Store, Table, WriteBatch};
use splitpass_protocol::ticket::Action;
use splitpass_protocol::transport::PriorityKey;
use splitpass_protocol::{AccountId, AttemptId, Timestamp};
use splitpass_sim::guesser::SUBSETS;
use splitpass_sim::{Disk, DiskImage, Simulation, SimulationConfig};
use splitpass_store::{DiskStore, StoreOptions};

const PASSWORD: &str = "tulip anchor nine";

#[test]
fn message_fixtures_are_unchanged() {
    check_encoding::<Request>("version-2/request");
    check_encoding::<Reply>("version-2/reply");
    check_encoding::<FinishPayload>("version-2/finish-payload");
    check_encoding::<PeerRequest>("version-2/peer-request");
    check_encoding::<login::PeerResponse>("version-2/peer-response-login");
    check_encoding::<paxos::PeerResponse>("version-2/peer-response-write");
    check_encoding::<repair::PeerResponse>("version-2/peer-response-repair");
    check_encoding::<takeover::PeerResponse>("version-2/peer-response-takeover");
    check_encoding::<ownership::PeerResponse>("version-2/peer-response-ownership");
    check_encoding::<Request>("version-3/request");
    check_encoding::<Reply>("version-3/reply");
    check_encoding::<shares::PeerRequest>("version-3/peer-request-shares");
    check_encoding::<shares::PeerResponse>("version-3/peer-response-shares");
    check_encoding::<takeover::PeerRequest>("version-4/peer-request-takeover");
    check_encoding::<takeover::PeerResponse>("version-4/peer-response-takeover");
    check_encoding::<shares::PeerRequest>("version-4/peer-request-shares");
    check_encoding::<shares::PeerResponse>("version-4/peer-response-shares");
    check_encoding::<paxos::PeerRequest>("version-5/peer-request-write");
    check_encoding::<paxos::PeerResponse>("version-5/peer-response-write");
    check_encoding::<takeover::PeerRequest>("version-5/peer-request-takeover");
    check_encoding::<takeover::PeerResponse>("version-5/peer-response-takeover");
    check_encoding::<ownership::PeerRequest>("version-5/peer-request-ownership");
    check_encoding::<Request>("version-5/request");
    check_encoding::<login::PeerRequest>("version-5/peer-request-login");
    check_encoding::<login::PeerResponse>("version-5/peer-response-login");
    check_encoding::<ownership::PeerResponse>("version-5/peer-response-ownership");
    check_encoding::<shares::PeerRequest>("version-5/peer-request-shares");
    check_encoding::<shares::PeerResponse>("version-5/peer-response-shares");
    check_encoding::<Request>("version-6/request");
    check_encoding::<Reply>("version-6/reply");
    check_encoding::<takeover::PeerRequest>("version-6/peer-request-takeover");
    check_encoding::<takeover::PeerResponse>("version-6/peer-response-takeover");
    check_encoding::<login::PeerRequest>("version-6/peer-request-login");
    check_encoding::<login::PeerResponse>("version-6/peer-response-login");
    check_encoding::<ownership::PeerRequest>("version-6/peer-request-ownership");
    check_encoding::<ownership::PeerResponse>("version-6/peer-response-ownership");
    check_encoding::<repair::PeerRequest>("version-7/peer-request-repair");
    check_encoding::<repair::PeerResponse>("version-7/peer-response-repair");
    check_encoding::<Request>("version-7/request");
    check_encoding::<Reply>("version-7/reply");
    check_encoding::<Request>("version-8/request");
    check_encoding::<Reply>("version-8/reply");
    check_encoding::<KeyPayload>("version-8/key-payload");
    check_encoding::<paxos::PeerResponse>("version-8/peer-response-write");
    check_encoding::<takeover::PeerRequest>("version-8/peer-request-takeover");
    check_encoding::<takeover::PeerResponse>("version-8/peer-response-takeover");
    check_encoding::<WriteBatch>("version-1/log-batch");
}

#[test]
fn device_state_fixture_is_unchanged() {
    let (name, key) = ("version-2/device", SymmetricKey::from_bytes(&[1; 32]));
    let token =
        PriorityKey::new(&key).issue(&AccountId([2; 32]), &AttemptId([3; 32]), Timestamp(4000));
    let device = DeviceState {
        device_key: Some(SigningKey::from_seed(&[5; 32])),
        failed_on_partial_answers: true,
        priority_token: Some(token),
        ..DeviceState::default()
    };
    if is_updating(name) {
        fs::write(get_path(name), device.encode()).unwrap();
    }
    let bytes = fs::read(get_path(name)).unwrap();
    assert_eq!(*device.encode(), bytes);
    let decoded = DeviceState::decode(&bytes).unwrap();
    assert!(decoded.has_same_keys(&device) && decoded.priority_token == device.priority_token);
}

/// Covers what samples cannot: the store's files, row keys, hashes, signatures and key derivations.
#[test]
fn cluster_fixture_of_each_version_opens_and_serves_its_accounts() {
    (1..=splitpass_store::FORMAT_VERSION).for_each(check_cluster_fixture);
}

fn check_cluster_fixture(version: u32) {
    let archive = format!("version-{version}/cluster.tar.gz");
    if is_updating(&archive) {
        let directory = tempfile::tempdir().unwrap();
        write_cluster(directory.path());
        run_tar("--create", &archive, directory.path());
    }
    let directory = tempfile::tempdir().unwrap();
    run_tar("--extract", &archive, directory.path());
    let read_text = |name: &str| fs::read_to_string(directory.path().join(name)).unwrap();
    let simulation = Simulation::new(1);
    let names = simulation.list_nodes();
    names.iter().for_each(|name| simulation.crash(*name));
    let mut cluster = Cluster::from_json(&read_text("cluster.json")).unwrap();
    for name in &names {
        let keys = OperatorKeys::from_file_text(&read_text(&format!("{}.key", name.operator)));
        let keys = Arc::new(keys.unwrap());
        if version == 1 {
            let key = keys.get_transport_key(0).unwrap().get_public_key();
            let change = OperatorChange::AddTransportKey { key_epoch: 0, key };
            cluster = cluster.change_own_entry(&keys, change).unwrap();
        }
        simulation.set_keys(&keys);
    }
    simulation.set_cluster(Arc::new(cluster));
    simulation.advance_time(Duration::from_secs(120));
    for name in &names {
        let options = StoreOptions::new(directory.path().join(name.operator.to_string()));
        let store = DiskStore::open(&options).unwrap();
        assert_eq!(store.get_origin() == StoreOrigin::Intact, !is_backup(name.operator.get()));
        let disk = Disk::new(&simulation.scheduler, DiskImage::default());
        disk.write(copy_rows(&store)).unwrap();
        // The peers hold positions of the original log, and would take a shorter one for a rollback.
        while disk.write(WriteBatch::default()).unwrap().0 < 10_000 {}
        simulation.replace_disk(*name, disk.copy_image(), StoreOrigin::Intact);
        simulation.start(*name);
        // No node can fetch from a peer what it fails to read.
        simulation.partition(&[*name]);
    }

    let token: Token = serde_json::from_str(&read_text("token.json")).unwrap();
    simulation.get_cluster().verify_quorum(&token.decode().unwrap(), KeyPolicy::Active).unwrap();
    let device_bytes = fs::read(directory.path().join("device")).unwrap();
    let mut device = DeviceState::decode(&device_bytes).unwrap();
    assert_eq!(
        (device_bytes[0] == 1, device.priority_token.is_none()),
        (version == 1, version == 1)
    );
    let request = SessionRequest::default();
    simulation.block_on(async {
        simulation.wait_until_ready().await;
        for subset in &SUBSETS {
            let client = simulation.create_client_for(subset);
            let result = client.login("alice", PASSWORD, &request, Default::default()).await;
            assert!(matches!(result, Err(ClientError::Throttled { .. })), "{result:?}");
            client
                .login(
                    "alice",
                    PASSWORD,
                    &request,
                    LoginOptions { device: Some(&mut device), ..Default::default() },
                )
                .await
                .unwrap();
        }
        assert!(DeviceState::decode(&device.encode()).unwrap().priority_token.is_some());
        simulation.network.heal();
        let client = simulation.create_client();
        let recovery_code = RecoveryCode::parse(&read_text("recovery-code")).unwrap();
        let receipt =
            client.reset("alice", &recovery_code, "new password", Default::default()).await;
        assert_eq!(receipt.unwrap().version, 3);
        if version >= 8 {
            // The password's wrap opens, and so does the code's.
            assert_eq!(fetch_keys(&client, PASSWORD).await, read_text("account-keys"));
            let code = RecoveryCode::parse(&read_text("keeper-code")).unwrap();
            client.reset("keeper", &code, "new password", Default::default()).await.unwrap();
            assert_eq!(fetch_keys(&client, "new password").await, read_text("account-keys"));
        }
        assert_eq!(
            client.register("deleted", PASSWORD, Default::default()).await.unwrap().version,
            3
        );
    });
}

/// Returns the current and the previous key of `keeper`, with their IDs.
async fn fetch_keys(client: &Client, password: &str) -> String {
    let request = SessionRequest::default();
    let login = client.login_with_account_key("keeper", password, &request, Default::default());
    let AccountKeyStatus::Available { current, previous } = login.await.unwrap().1 else {
        panic!("keeper has no key");
    };
    let format_key =
        |it: AccountKey| format!("{} {}\n", it.key_id, Digest(*it.key.expose_secret()));
    std::iter::once(current).chain(previous).map(format_key).collect()
}

/// Registers `keeper`, and rotates its account key.
async fn write_keeper(simulation: &Simulation, registrar: &SigningKey) -> (RecoveryCode, String) {
    let client = simulation.create_client();
    client.register_with_account_key("keeper", PASSWORD, Default::default()).await.unwrap();
    let key_id = fetch_keys(&client, PASSWORD).await[..64].parse().unwrap();
    let (cluster, username) = (simulation.get_cluster(), Username::parse("keeper").unwrap());
    let (time, lifetime) = (client.get_platform().get_wall_time(), Ticket::DEFAULT_LIFETIME);
    let ticket = simulation.scheduler.sample(|rng| {
        Ticket::issue(&cluster, &username, Action::RecoveryCode, registrar, time, lifetime, rng)
    });
    let options = WriteOptions { ticket: Some(&ticket.unwrap()), ..Default::default() };
    let receipt = client.rotate_account_key("keeper", PASSWORD, key_id, options).await.unwrap();
    (receipt.recovery_code.unwrap(), fetch_keys(&client, PASSWORD).await)
}

/// A backup has all rows in LMDB, and a new store has them in its log.
fn is_backup(operator: u8) -> bool {
    operator > 3
}

/// Writes a cluster in which `alice` has changed her password and is at the guess limit.
fn write_cluster(directory: &Path) {
    let write_file = |name: &str, bytes: &[u8]| fs::write(directory.join(name), bytes).unwrap();
    let (mut config, registrar) = (SimulationConfig::default(), SigningKey::from_seed(&[7; 32]));
    config.settings.put_registrar(registrar.get_public_key(), &[Action::RecoveryCode]);
    let simulation = Simulation::with_config(0, config);
    simulation.block_on(async {
        let (code, keys) = write_keeper(&simulation, &registrar).await;
        write_file("keeper-code", code.expose_text().as_bytes());
        write_file("account-keys", keys.as_bytes());
        let (client, request) = (simulation.create_client(), SessionRequest::default());
        let mut device = DeviceState::default();
        let receipt = client.register("alice", "old password", Default::default()).await.unwrap();
        write_file("recovery-code", receipt.recovery_code.unwrap().expose_text().as_bytes());
        client
            .change_password(
                "alice",
                "old password",
                PASSWORD,
                WriteOptions { device: Some(&mut device), ..Default::default() },
            )
            .await
            .unwrap();
        write_file("device", &device.encode());
        let session = client.login("alice", PASSWORD, &request, Default::default()).await.unwrap();
        write_file("token.json", &serde_json::to_vec(&session.encode_token()).unwrap());
        client.register("deleted", PASSWORD, Default::default()).await.unwrap();
        client.delete("deleted", PASSWORD, Default::default()).await.unwrap();
        for _ in 0..simulation.get_cluster().get_settings().guess_limit {
            client.login("alice", "wrong", &request, Default::default()).await.unwrap_err();
        }
        simulation.sleep(Duration::from_secs(5)).await;
    });
    write_file("cluster.json", simulation.get_cluster().get_document().to_json().as_bytes());
    let scratch_directory = tempfile::tempdir().unwrap();
    for name in simulation.list_nodes() {
        let operator = name.operator;
        write_file(
            &format!("{operator}.key"),
            simulation.get_keys(operator).to_file_text().as_bytes(),
        );
        let parent = if is_backup(operator.get()) { scratch_directory.path() } else { directory };
        let mut options = StoreOptions::new(parent.join(operator.to_string()));
        let mut rows = copy_rows(&*simulation.get_disk(name));
        if operator.get() == 5 {
            // Under this budget, 256 further rows are a flood, which puts all attempts into a run.
            options.memory_budget_bytes = 1 << 20;
            let row = rows.0.iter().find(|row| row.table == Table::Attempts).unwrap().clone();
            rows.0.extend((0..=255).map(|byte| Mutation { key: vec![byte; 32], ..row.clone() }));
        }
        DiskStore::initialize(&options, |store| store.write(rows)).unwrap();
        if is_backup(operator.get()) {
            let store = DiskStore::open(&options).unwrap();
            store.write_backup(&directory.join(operator.to_string())).unwrap();
        }
    }
}

fn copy_rows(store: &dyn Store) -> WriteBatch {
    let list_mutations = |table| {
        let rows = store.scan(table, &[0], &[0xff; 255], usize::MAX).unwrap();
        rows.into_iter().map(move |(key, value)| Mutation { table, key, value: Some(value) })
    };
    WriteBatch(Table::ALL.into_iter().flat_map(list_mutations).collect())
}

fn run_tar(action: &str, archive: &str, directory: &Path) {
    let mut command = Command::new("tar");
    command.args([action, "--gzip", "--file"]).arg(get_path(archive)).arg(".");
    assert!(command.current_dir(directory).status().unwrap().success());
}
