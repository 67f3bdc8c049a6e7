//! Commands that are repeated after a crash between, or during, their writes.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::path::{Path, PathBuf};

use splitpass_protocol::cluster::{OperatorChange, Settings};
use splitpass_protocol::{NodeId, OperatorIndex};
use splitpass_setup::ceremony::{assemble_cluster, generate_keys, read_fingerprint};
use splitpass_setup::development::{
    BACKUP_PASSPHRASE, DevelopmentDirectory, DevelopmentOptions, Placement,
};
use splitpass_setup::{OperatorDirectory, parse_node_address, restore_keys};
use tempfile::TempDir;

const OPERATOR: OperatorIndex = OperatorIndex::ALL[0];
/// A name that an interrupted write leaves.
const TEMPORARY_NAME: &str = ".tmpAb3dE6";

fn create_cluster(root: &Path) -> DevelopmentDirectory {
    let directory = DevelopmentDirectory(root.join("cluster"));
    let options = DevelopmentOptions {
        placement: Placement::Hosts([(); 5].map(|()| vec!["127.0.0.1".to_owned()])),
        base_port: 1024,
        settings: Settings::default(),
        node_template: toml::Table::new(),
    };
    directory.create_cluster(&options).unwrap();
    directory
}

fn initialize_directory(path: &Path, address: &str) -> anyhow::Result<PathBuf> {
    let nodes = vec![parse_node_address(NodeId(1), address)?];
    generate_keys(path, OPERATOR, nodes, &toml::Table::new())
}

/// Returns a directory with the files `names` of `source`, and the temporary file of the next write.
fn copy_files(source: &Path, names: &[&str]) -> TempDir {
    let directory = TempDir::new().unwrap();
    for name in names {
        fs::copy(source.join(name), directory.path().join(name)).unwrap();
    }
    fs::write(directory.path().join(TEMPORARY_NAME), "partial").unwrap();
    directory
}

fn list_files_with(path: &Path, text: &str) -> Vec<PathBuf> {
    if path.is_dir() {
        let entries = fs::read_dir(path).unwrap();
        return entries.flat_map(|entry| list_files_with(&entry.unwrap().path(), text)).collect();
    }
    Vec::from_iter(fs::read_to_string(path).unwrap().contains(text).then(|| path.to_owned()))
}

#[test]
fn no_copy_of_a_retired_key_survives_an_interrupted_command() {
    let root = TempDir::new().unwrap();
    let path = create_cluster(root.path()).get_operator_path(OPERATOR);
    for name in [TEMPORARY_NAME, &format!("node-1/{TEMPORARY_NAME}"), "pending.key"] {
        fs::copy(path.join("operator.key"), path.join(name)).unwrap();
    }
    let mut directory = OperatorDirectory::open(&path).unwrap();
    let seed = hex::encode(directory.get_keys().get_epoch(0).unwrap().signing_key.expose_seed());
    assert_eq!(list_files_with(&path, &seed).len(), 5);
    directory.prepare_next_keys().unwrap();
    directory.change_entry(OperatorChange::ActivateKeys(1)).unwrap();
    directory.change_entry(OperatorChange::RetireKeysBefore(1)).unwrap();
    directory.update_keys(|keys, cluster| Ok(keys.without_retired_keys(cluster)?)).unwrap();
    assert_eq!(list_files_with(&path, &seed), [] as [PathBuf; 0]);
}

#[test]
fn init_resumes_after_each_write_and_keeps_its_keys() {
    let source = TempDir::new().unwrap();
    let entry_path = initialize_directory(source.path(), "127.0.0.1:1024").unwrap();
    let names = ["pending.key", "authority.key", "node-template.toml", "entry-1.json"];
    for count in 0..=names.len() {
        let directory = copy_files(source.path(), &names[..count]);
        let path = initialize_directory(directory.path(), "127.0.0.1:1024").unwrap();
        let is_equal = read_fingerprint(&path).unwrap() == read_fingerprint(&entry_path).unwrap();
        assert_eq!(is_equal, count >= 2, "{count} files");
        assert!(!directory.path().join(TEMPORARY_NAME).exists());
    }
    let error = initialize_directory(source.path(), "127.0.0.1:1030").unwrap_err();
    assert!(error.to_string().contains("never replaced"), "{error}");
    let directory = copy_files(source.path(), &["authority.key"]);
    initialize_directory(directory.path(), "127.0.0.1:1024").unwrap_err();
}

#[test]
fn restore_resumes_after_each_write_and_replaces_no_other_keys() {
    let root = TempDir::new().unwrap();
    let cluster = create_cluster(root.path());
    let source = cluster.get_operator_path(OPERATOR);
    let restore = |path: &Path| restore_keys(&source.join("keys.backup"), BACKUP_PASSPHRASE, path);
    let names = [
        "backup-recipient.json",
        "cluster.json",
        "node-template.toml",
        "authority.key",
        "operator.key",
        "keys.backup",
        "admin.pem",
    ];
    for count in 0..=names.len() {
        let directory = copy_files(&source, &names[..count]);
        let restored = restore(directory.path()).unwrap();
        assert!(restored.get_node_path(NodeId(1)).join("node.toml").exists(), "{count} files");
        assert!(!directory.path().join(TEMPORARY_NAME).exists());
    }
    for name in ["authority.key", "operator.key"] {
        let directory = copy_files(&cluster.get_operator_path(OperatorIndex::ALL[1]), &[name]);
        let error = restore(directory.path()).err().unwrap();
        assert!(error.to_string().contains("never replaced"), "{error}");
    }
}

#[test]
fn a_new_cluster_cannot_require_tickets_that_nobody_may_issue() {
    let root = TempDir::new().unwrap();
    let cluster = create_cluster(root.path());
    let entry_paths = OperatorIndex::ALL
        .map(|operator| cluster.get_operator_path(operator).join(format!("entry-{operator}.json")));
    let mut settings = Settings::default();
    settings.tickets.get_or_insert_default().require_change = true;
    let error = assemble_cluster(&entry_paths, settings).unwrap_err();
    assert!(error.to_string().contains("no registrar has the action change"), "{error}");
}
