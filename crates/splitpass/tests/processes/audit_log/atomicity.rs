//! A crash on either side of a change to the store keeps the change and its audit line, or neither.

use std::fs;

use splitpass_protocol::store::{Mutation, Table, WriteBatch};
use splitpass_store::log_format::{LogReplay, read_first_position};
use splitpass_store::{DiskStore, StoreOptions};
use splitpass_testkit::{TestCluster, wait_until};

use super::PASSWORD;
use crate::operations::administer;

/// Returns all batches of the stopped node 1, unless a scrub has already erased some.
fn read_batches(cluster: &TestCluster) -> Option<Vec<WriteBatch>> {
    let files = cluster.read_config(1, 1).files;
    let guard = fs::read(files.high_water_mark).unwrap();
    let [store_id, high_water_mark] =
        [4, 12].map(|offset| u64::from_le_bytes(*guard[offset..].first_chunk().unwrap()));
    let entries = fs::read_dir(files.data_directory.join("log")).unwrap();
    let mut segments: Vec<_> = entries.map(|it| fs::read(it.unwrap().path()).unwrap()).collect();
    segments.sort_by_key(|segment| read_first_position(store_id, segment));
    let (mut replay, mut batches) = (LogReplay::new(store_id, 0), Vec::new());
    for segment in segments {
        replay.replay_segment(&segment, |batch| batches.push(batch));
    }
    (replay.get_position() >= high_water_mark).then_some(batches)
}

/// Runs node 1 on a store with only `batches`, and returns what it writes to a new audit log.
fn recover_audit_log(cluster: &TestCluster, batches: &[WriteBatch]) -> String {
    let files = cluster.read_config(1, 1).files;
    fs::remove_dir_all(&files.data_directory).unwrap();
    fs::remove_file(&files.audit_log).unwrap();
    let options = StoreOptions {
        guard_path: files.high_water_mark,
        ..StoreOptions::new(files.data_directory)
    };
    DiskStore::initialize(&options, |store| {
        batches.iter().try_fold(Default::default(), |_, batch| store.write(batch.clone()))
    })
    .unwrap();
    cluster.spawn_node(1, 1);
    wait_until("the node runs", || {
        cluster.with_node(1, 1, |node| Ok(node.fetch_page("/livez").is_ok()))
    });
    cluster.stop_node(1, 1);
    fs::read_to_string(files.audit_log).unwrap()
}

/// Runs `change`, whose first batch has a mutation that `is_change` selects, and whose line has `text`.
fn assert_line_is_atomic(change: fn(&TestCluster), is_change: fn(&Mutation) -> bool, text: &str) {
    let (cluster, batches) = loop {
        let cluster = TestCluster::start();
        let cluster_path = cluster.read_config(1, 1).files.cluster;
        let cluster_text = fs::read(&cluster_path).unwrap();
        change(&cluster);
        cluster.stop_node(1, 1);
        cluster.kill_all();
        // A start would log the updates in this file.
        fs::write(cluster_path, cluster_text).unwrap();
        if let Some(batches) = read_batches(&cluster) {
            break (cluster, batches);
        }
    };
    let index = batches.iter().position(|batch| batch.0.iter().any(is_change)).unwrap();
    let log = recover_audit_log(&cluster, &batches[..index]);
    assert!(!log.contains(text), "the log lists a change that a crash has undone: {log}");
    let log = recover_audit_log(&cluster, &batches[..=index]);
    assert!(log.contains(text), "the log lacks a change that a crash has kept: {log}");
}

#[test]
fn update_of_cluster_json_is_logged_exactly_if_it_survives() {
    assert_line_is_atomic(
        |cluster| {
            let registrar = cluster.read_cluster().get_settings().registrars[0].to_string();
            administer(cluster, 1, &["limit-registrar", &registrar, "--suspend"]);
        },
        |mutation| mutation.key == b"recovery/cluster",
        "cluster.json updated",
    );
}

#[test]
fn approval_is_logged_exactly_if_it_survives() {
    assert_line_is_atomic(
        |cluster| {
            cluster.register("alice", PASSWORD).assert_result("ok");
            let key = splitpass_crypto::SigningKey::generate(&mut rand::rng()).get_public_key();
            administer(cluster, 1, &["approve-reset", "alice", "--reset-key", &key.to_string()]);
        },
        |mutation| mutation.table == Table::Approvals && mutation.value.is_some(),
        "approved a reset",
    );
}

#[test]
fn takeover_is_logged_exactly_if_it_survives() {
    // After the encoding's version, this is the data state of a complete partition.
    const COMPLETE: u8 = 2;
    assert_line_is_atomic(
        |cluster| {
            cluster.wipe_node(1, 1);
            cluster.start_node(1, 1);
        },
        |mutation| {
            mutation.key.starts_with(b"recovery/partition/")
                && mutation.value.as_ref().is_some_and(|value| value[1] == COMPLETE)
        },
        "partition taken over",
    );
}
