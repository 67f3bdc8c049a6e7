//! The steps by which five operators create a cluster, and by which one rejoins with new keys.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use serde::{Deserialize, Serialize};
use splitpass_crypto::{Digest, SymmetricKey};
use splitpass_protocol::cluster::{
    Cluster, ClusterDocument, EnumerationContribution, EpochKeys, Genesis, NodeAddress,
    OperatorEntry, OperatorKeys, PublicKeys, Settings, ShardMap, SignedUpdate,
    combine_contributions,
};
use splitpass_protocol::encoding::hash_with_domain;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex};

use crate::authority::Authority;
use crate::directory::{
    AUTHORITY_FILE, CLUSTER_FILE, KEY_FILE, PENDING_KEY_FILE, TEMPLATE_FILE, read_authority,
    write_authority,
};
use crate::files::{
    Access, FORMAT_VERSION, create_file, create_private_directory, encode_json, ensure_replaceable,
    list_names, lock_directory, parse_file, read_cluster, read_json, read_json_with_keys,
    remove_file, write_cluster, write_file,
};
use crate::{BackupPassphrase, OperatorDirectory, Proposal};

/// What an operator publishes in the first step.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EntryFile {
    format_version: u32,
    pub(crate) operator: OperatorIndex,
    keys: PublicKeys,
    nodes: Vec<NodeAddress>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ContributionFile {
    format_version: u32,
    contribution: SignedUpdate<EnumerationContribution>,
}

/// The directory of an operator that has generated its keys and not completed setup.
struct PendingDirectory<'a> {
    path: &'a Path,
    keys: OperatorKeys,
}

/// Step 1: generates the keys of `operator` in the empty `directory`. Returns the file to publish.
///
/// `node_template` overrides the defaults in each node's `node.toml`. A repetition keeps the files
/// that exist, and writes the others.
pub fn generate_keys(
    directory: &Path,
    operator: OperatorIndex,
    nodes: Vec<NodeAddress>,
    node_template: &toml::Table,
) -> Result<PathBuf> {
    ensure!(!nodes.is_empty(), "operator {operator} has no node");
    create_private_directory(directory)?;
    let _lock = lock_directory(directory)?;
    let entry_path = get_entry_path(directory, operator);
    let paths = [PENDING_KEY_FILE, AUTHORITY_FILE, TEMPLATE_FILE].map(|name| directory.join(name));
    let [key_path, authority_path, template_path] = &paths;
    let written_count = paths.iter().chain([&entry_path]).take_while(|it| it.exists()).count();
    ensure_replaceable(directory, list_names(directory)?.len() == written_count)?;
    if !key_path.exists() {
        let rng = &mut UnwrapErr(SysRng);
        let epochs = [(0, EpochKeys::generate(rng))].into();
        let (storage_key, unused_key) = (SymmetricKey::generate(rng), SymmetricKey::generate(rng));
        let keys = OperatorKeys::new(operator, epochs, storage_key, unused_key)?;
        create_file(key_path, Access::Private, &keys.to_file_text())?;
    }
    let pending = PendingDirectory::open(directory)?;
    ensure_replaceable(directory, pending.keys.get_operator() == operator)?;
    if !authority_path.exists() {
        write_authority(directory, &Authority::generate()?)?;
    }
    let entry = EntryFile {
        format_version: ClusterDocument::FORMAT_VERSION,
        operator,
        keys: pending.get_epoch_keys()?.build_public_keys(read_authority(directory)?.root),
        nodes,
    };
    if entry_path.exists() {
        let template = parse_file(template_path, Access::Public, str::parse::<toml::Table>)?;
        let is_equal = read_json_with_keys::<EntryFile>(&entry_path)? == entry;
        ensure_replaceable(directory, is_equal && template == *node_template)?;
    } else {
        write_file(template_path, Access::Public, &node_template.to_string())?;
        write_file(&entry_path, Access::Public, &encode_json(&entry))?;
    }
    Ok(entry_path)
}

/// Step 2: builds the first `cluster.json` from the five entry files. It needs no secret.
pub fn assemble_cluster(entry_paths: &[PathBuf], settings: Settings) -> Result<Cluster> {
    // An existing cluster's genesis need not pass the checks of an update, but a new one must.
    settings.validate_successor(&settings)?;
    let mut entries = BTreeMap::new();
    for path in entry_paths {
        let file: EntryFile = read_json_with_keys(path)?;
        let operator = file.operator;
        let duplicate = entries.insert(operator, file.into_entry(settings.partition_count));
        ensure!(duplicate.is_none(), "{}: a second entry of operator {operator}", path.display());
    }
    let Ok(operators) = entries.into_values().collect::<Vec<_>>().try_into() else {
        bail!("{} entry files were given; {OPERATOR_COUNT} are required", entry_paths.len());
    };
    Ok(Cluster::verify(ClusterDocument::new(Genesis { settings, operators }))?)
}

/// Step 3: pins `cluster` and signs a contribution to its enumeration key.
///
/// Returns the file to publish. A repetition returns the same file, because operators that used
/// different contributions would derive different keys.
pub fn contribute_key(directory: &Path, cluster: &Cluster) -> Result<PathBuf> {
    let pending = PendingDirectory::open(directory)?;
    let operator = pending.keys.get_operator();
    ensure!(cluster.get_revision() == 0, "cluster.json has updates, so its setup is complete");
    pending.validate_entry(cluster)?;
    let path = get_contribution_path(directory, operator);
    if path.exists() {
        let pinned_id = *read_cluster(&directory.join(CLUSTER_FILE))?.get_id();
        ensure!(
            pinned_id == *cluster.get_id(),
            "this operator has contributed to cluster {pinned_id}; to abandon it, delete {}",
            path.display()
        );
        return Ok(path);
    }
    write_cluster(&directory.join(CLUSTER_FILE), cluster)?;
    let epoch_keys = pending.get_epoch_keys()?;
    let contribution =
        EnumerationContribution::generate(cluster, operator, epoch_keys, &mut UnwrapErr(SysRng))?;
    let file = ContributionFile { format_version: FORMAT_VERSION, contribution };
    create_file(&path, Access::Public, &encode_json(&file))?;
    Ok(path)
}

/// Step 5: derives the enumeration key, and writes the backup and the nodes' directories.
pub fn finish_setup(
    directory: &Path,
    contribution_paths: &[PathBuf],
    passphrase: &BackupPassphrase,
) -> Result<OperatorDirectory> {
    let pending = PendingDirectory::open(directory)?;
    let cluster = read_cluster(&directory.join(CLUSTER_FILE))?;
    let (operator, epoch_keys) = (pending.keys.get_operator(), pending.get_epoch_keys()?);
    let own_path = get_contribution_path(directory, operator);
    let mut contributions = Vec::new();
    for path in contribution_paths.iter().chain(own_path.exists().then_some(&own_path)) {
        let contribution = read_json::<ContributionFile>(path)?.contribution;
        if !contributions.contains(&contribution) {
            contributions.push(contribution);
        }
    }
    let enumeration_key = combine_contributions(&cluster, operator, epoch_keys, &contributions)?;
    // A new cluster has no node of a release without account keys.
    set_default_account_keys(&directory.join(TEMPLATE_FILE))?;
    pending.complete(&pending.build_keys(&cluster, enumeration_key)?, passphrase)
}

/// Replaces steps 2 to 4 for an operator whose entry three others replaced with `proposal`.
///
/// `old_key_path` is its previous `operator.key`, which it needs to serve dormant accounts.
pub fn rejoin_cluster(
    directory: &Path,
    cluster: &Cluster,
    proposal: &Proposal,
    old_key_path: Option<&Path>,
    passphrase: &BackupPassphrase,
) -> Result<OperatorDirectory> {
    let pending = PendingDirectory::open(directory)?;
    pending.validate_entry(cluster)?;
    let enumeration_key = proposal.open_enumeration_key(cluster, pending.get_epoch_keys()?)?;
    let mut keys = pending.build_keys(cluster, enumeration_key)?;
    if let Some(path) = old_key_path {
        let old_keys = parse_file(path, Access::Private, OperatorKeys::from_file_text)?;
        ensure!(
            keys.adopt_sealing_keys(&old_keys, cluster) > 0,
            "{} holds no earlier key of operator {}",
            path.display(),
            keys.get_operator()
        );
        inherit_template(&path.with_file_name(TEMPLATE_FILE), &directory.join(TEMPLATE_FILE))?;
    }
    write_cluster(&directory.join(CLUSTER_FILE), cluster)?;
    pending.complete(&keys, passphrase)
}

/// Sets `account_keys` in the `node.toml` or the template at `path`, unless that has a value for it.
pub(crate) fn set_default_account_keys(path: &Path) -> Result<()> {
    let mut table: toml::Table = parse_file(path, Access::Public, str::parse)?;
    if let toml::map::Entry::Vacant(entry) = table.entry("account_keys") {
        entry.insert(true.into());
        write_file(path, Access::Public, &table.to_string())?;
    }
    Ok(())
}

/// Keeps the nodes' paths and limits, unless step 1 had a template of its own.
fn inherit_template(old_path: &Path, path: &Path) -> Result<()> {
    let read_template = |path| parse_file(path, Access::Public, crate::parse_node_template);
    if old_path.exists() && read_template(path)?.is_empty() {
        write_file(path, Access::Public, &read_template(old_path)?.to_string())?;
    }
    Ok(())
}

/// Returns the fingerprint of the entry file `path`, which its owner confirms to the others.
pub fn read_fingerprint(path: &Path) -> Result<Digest> {
    read_json_with_keys(path).map(|file: EntryFile| compute_fingerprint(&file.keys, &file.nodes))
}

pub(crate) fn compute_fingerprint(keys: &PublicKeys, nodes: &[NodeAddress]) -> Digest {
    hash_with_domain("splitpass/1/entry-fingerprint", &(keys, nodes))
}

impl EntryFile {
    pub(crate) fn into_entry(self, partition_count: u16) -> OperatorEntry {
        let ids: Vec<_> = self.nodes.iter().map(|node| node.id).collect();
        let shard_map = ShardMap::distribute(partition_count, &ids);
        OperatorEntry { keys: self.keys, nodes: self.nodes, shard_map }
    }
}

impl<'a> PendingDirectory<'a> {
    fn open(path: &'a Path) -> Result<Self> {
        let key_path = path.join(PENDING_KEY_FILE);
        ensure!(
            key_path.exists() || !path.join(KEY_FILE).exists(),
            "the setup of {} is complete",
            path.display()
        );
        Ok(Self {
            path,
            keys: parse_file(&key_path, Access::Private, OperatorKeys::from_file_text)?,
        })
    }

    fn get_epoch_keys(&self) -> Result<&EpochKeys> {
        self.keys.get_epoch(0).context("pending.key has no key epoch 0")
    }

    /// Checks that whoever assembled `cluster` changed nothing in this operator's entry.
    fn validate_entry(&self, cluster: &Cluster) -> Result<()> {
        let operator = self.keys.get_operator();
        let path = get_entry_path(self.path, operator);
        let expected = read_json_with_keys::<EntryFile>(&path)?
            .into_entry(cluster.get_settings().partition_count);
        let actual = cluster.get_operator(operator);
        ensure!(
            *actual.get_current_keys() == expected.keys
                && actual.iter_nodes().eq(&expected.nodes)
                && *actual.get_shard_map() == expected.shard_map,
            "the entry of operator {operator} in cluster.json differs from {}",
            path.display()
        );
        Ok(())
    }

    fn build_keys(&self, cluster: &Cluster, enumeration_key: SymmetricKey) -> Result<OperatorKeys> {
        let operator = self.keys.get_operator();
        let key_epoch = cluster.get_operator(operator).get_key_epoch();
        let epochs = [(key_epoch, self.get_epoch_keys()?.clone())].into();
        let storage_key = self.keys.get_storage_key().clone();
        Ok(OperatorKeys::new(operator, epochs, storage_key, enumeration_key)?)
    }

    fn complete(
        &self,
        keys: &OperatorKeys,
        passphrase: &BackupPassphrase,
    ) -> Result<OperatorDirectory> {
        passphrase.write_recipient(self.path)?;
        write_file(&self.path.join(KEY_FILE), Access::Private, &keys.to_file_text())?;
        let mut directory = OperatorDirectory::open(self.path)?;
        directory.write_derived_files()?;
        remove_file(&self.path.join(PENDING_KEY_FILE))?;
        Ok(directory)
    }
}

fn get_contribution_path(directory: &Path, operator: OperatorIndex) -> PathBuf {
    directory.join(format!("contribution-{operator}.json"))
}

fn get_entry_path(directory: &Path, operator: OperatorIndex) -> PathBuf {
    directory.join(format!("entry-{operator}.json"))
}
