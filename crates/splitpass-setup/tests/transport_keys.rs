//! Transport keys: their addition to a cluster of format version 1, and the files of version 2.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::Path;

use splitpass_protocol::cluster::{Cluster, OperatorChange};
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_setup::ceremony::{generate_keys, read_fingerprint};
use splitpass_setup::development::BACKUP_PASSPHRASE;
use splitpass_setup::files::{read_cluster, write_cluster};
use splitpass_setup::{OperatorDirectory, Proposal, parse_node_address, restore_keys};

fn restore_version_1(path: &Path) -> OperatorDirectory {
    let backup = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/keys.backup");
    restore_keys(&backup, BACKUP_PASSPHRASE, path).unwrap()
}

/// Asserts that `cluster` lists the transport key of `key_epoch` that `directory` holds.
fn assert_key_is_listed(directory: &OperatorDirectory, cluster: &Cluster, key_epoch: u32) {
    let key = directory.get_keys().get_transport_key(key_epoch).unwrap().get_public_key();
    let entry = cluster.get_operator(directory.get_operator());
    assert_eq!(entry.get_transport_key(key_epoch), Some(&key));
    assert_ne!(key, directory.get_keys().get_sealing_key(key_epoch).unwrap().get_public_key());
}

#[test]
fn upgrade_lists_a_key_and_keeps_the_identifier_the_epochs_and_the_key_file() {
    let temporary = tempfile::tempdir().unwrap();
    let mut directory = restore_version_1(temporary.path());
    let (old, key_text) = (directory.get_cluster().clone(), directory.get_keys().to_file_text());
    let key_epoch = directory.get_entry().get_key_epoch();
    assert_eq!(directory.get_entry().get_transport_key(key_epoch), None);
    directory.add_transport_keys().unwrap();
    let new = directory.get_cluster().clone();
    assert_key_is_listed(&directory, &new, key_epoch);
    assert_eq!([&old, &new].map(|it| it.get_document().format_version), [1, 2]);
    assert_eq!((new.get_id(), new.get_key_epochs()), (old.get_id(), old.get_key_epochs()));
    assert_eq!(directory.get_keys().to_file_text(), key_text);
    assert_eq!(old.merge(new.get_document()).unwrap().unwrap().get_document(), new.get_document());
    assert!(new.merge(old.get_document()).unwrap().is_none());

    directory.add_transport_keys().unwrap();
    assert_eq!(directory.get_cluster().get_digest(), new.get_digest());
    let key = new.get_operator(OperatorIndex::ALL[2]).get_current_keys().sealing_key;
    let error = directory.change_entry(OperatorChange::AddTransportKey { key_epoch, key });
    assert!(error.unwrap_err().to_string().contains("already has a transport_key"));
}

#[test]
fn rotation_lists_a_new_key_and_retirement_erases_the_old_one() {
    let temporary = tempfile::tempdir().unwrap();
    let mut directory = restore_version_1(temporary.path());
    directory.add_transport_keys().unwrap();
    let key_epoch = directory.prepare_next_keys().unwrap();
    assert_key_is_listed(&directory, directory.get_cluster(), key_epoch);
    directory.change_entry(OperatorChange::ActivateKeys(key_epoch)).unwrap();
    directory.change_entry(OperatorChange::RetireKeysBefore(key_epoch)).unwrap();
    directory.update_keys(|keys, cluster| Ok(keys.without_retired_keys(cluster)?)).unwrap();
    let directory = OperatorDirectory::open(temporary.path()).unwrap();
    assert_eq!(directory.get_entry().get_transport_key(key_epoch - 1), None);
    assert!(directory.get_keys().get_transport_key(key_epoch - 1).is_none());
}

/// The files record an upgrade, a later rotation and a proposed replacement.
#[test]
fn version_2_fixtures_verify_and_encode_identically() {
    let get_path = |name| splitpass_fixtures::get_path(&format!("version-2/{name}.json"));
    let temporary = tempfile::tempdir().unwrap();
    let mut directory = restore_version_1(&temporary.path().join("old"));
    let key_epoch = directory.get_entry().get_key_epoch();
    if splitpass_fixtures::is_updating("version-2/cluster.json") && !get_path("cluster").exists() {
        directory.add_transport_keys().unwrap();
        directory.prepare_next_keys().unwrap();
        write_cluster(&get_path("cluster"), directory.get_cluster()).unwrap();
        let nodes = vec![parse_node_address(NodeId(1), "127.0.0.1:7500").unwrap()];
        let (path, operator) = (temporary.path().join("new"), OperatorIndex::ALL[4]);
        let entry_path = generate_keys(&path, operator, nodes, &Default::default()).unwrap();
        fs::copy(&entry_path, get_path("entry")).unwrap();
        let proposal = Proposal::for_replacement(directory.get_cluster(), &[], &entry_path);
        proposal.unwrap().write(&get_path("replacement")).unwrap();
    }
    let cluster = read_cluster(&get_path("cluster")).unwrap();
    assert_eq!(cluster.get_document().to_json(), fs::read_to_string(get_path("cluster")).unwrap());
    assert_key_is_listed(&directory, &cluster, key_epoch);
    assert!(
        cluster.get_operator(directory.get_operator()).get_transport_key(key_epoch + 1).is_some()
    );
    let changes = Proposal::read(&get_path("replacement")).unwrap().describe_changes(&cluster);
    let fingerprint = read_fingerprint(&get_path("entry")).unwrap();
    assert!(changes.unwrap()[0].ends_with(&fingerprint.to_string()));
}
