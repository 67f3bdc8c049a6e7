//! Files of format version 1, from a discarded development cluster, must stay readable.
//!
//! They record a rotation, a retirement, a replaced node and a change of settings. A failure means
//! that an encoding changed: add a format version instead of replacing the files.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::{Path, PathBuf};

use splitpass_crypto::Argon2Profile;
use splitpass_protocol::cluster::{
    Cluster, encode_application_key, encode_registrar_key, parse_application_key,
    parse_registrar_key,
};
use splitpass_setup::ceremony::{assemble_cluster, finish_setup};
use splitpass_setup::development::BACKUP_PASSPHRASE;
use splitpass_setup::files::write_cluster;
use splitpass_setup::{BackupPassphrase, Proposal, restore_keys};

fn get_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

fn read_text(name: &str) -> String {
    fs::read_to_string(get_path(name)).unwrap()
}

fn list_paths(prefix: &str) -> Vec<PathBuf> {
    (1..=5).map(|operator| get_path(&format!("{prefix}-{operator}.json"))).collect()
}

#[test]
fn cluster_json_and_proposals_verify_and_encode_identically() {
    let cluster = Cluster::from_json(&read_text("cluster.json")).unwrap();
    assert_eq!(cluster.get_document().to_json(), read_text("cluster.json"));
    assert_eq!((cluster.get_revision(), cluster.get_key_epochs()), (9, [1, 1, 0, 0, 0]));
    let apply = |name| Proposal::read(&get_path(name)).unwrap().apply(&cluster).unwrap();
    assert_eq!(apply("settings.json").get_digest(), cluster.get_digest());
    assert_eq!(apply("replacement.json").get_key_epochs(), [1, 1, 0, 0, 10_000]);
}

#[test]
fn service_keys_match_the_cluster_and_encode_identically() {
    let cluster = Cluster::from_json(&read_text("cluster.json")).unwrap();
    let application = parse_application_key(&read_text("application.key")).unwrap();
    assert_eq!(cluster.get_settings().applications["default"], application.get_public_key());
    assert_eq!(*encode_application_key(&application), read_text("application.key"));
    let registrar = parse_registrar_key(&read_text("registrar.key")).unwrap();
    assert_eq!(cluster.get_settings().registrars, [registrar.get_public_key()]);
    assert_eq!(*encode_registrar_key(&registrar), read_text("registrar.key"));
}

#[test]
fn the_backup_restores_and_the_setup_files_give_the_same_keys() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let restored = restore_keys(&get_path("keys.backup"), BACKUP_PASSPHRASE, path).unwrap();
    let key_text = fs::read_to_string(path.join("operator.key")).unwrap();
    assert_eq!(*restored.get_keys().to_file_text(), key_text);

    let settings = restored.get_cluster().get_document().genesis.settings.clone();
    let genesis = assemble_cluster(&list_paths("entry"), settings).unwrap();
    assert_eq!(genesis.get_id(), restored.get_cluster().get_id());
    write_cluster(&path.join("cluster.json"), &genesis).unwrap();
    fs::rename(path.join("operator.key"), path.join("pending.key")).unwrap();
    let passphrase = BackupPassphrase::parse(BACKUP_PASSPHRASE, Argon2Profile::MINIMAL).unwrap();
    let repeated = finish_setup(path, &list_paths("contribution"), &passphrase).unwrap();
    assert_eq!(
        repeated.get_keys().get_enumeration_key(),
        restored.get_keys().get_enumeration_key()
    );
}
