//! An operator's directory: its keys, its copy of `cluster.json` and its nodes' directories.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use splitpass_crypto::Digest;
use splitpass_protocol::cluster::{
    Cluster, ClusterDocument, EpochKeys, KeyPolicy, NodeAddress, OperatorChange, OperatorKeys,
    Reports, build_node_tls_name, build_operator_tls_name, parse_versioned_json,
};
use splitpass_protocol::{NodeId, OperatorIndex};

use crate::activation::{record_activation, record_token_lifetimes};
use crate::authority::Authority;
use crate::backup::{BACKUP_FILE, write_backup};
use crate::files::{
    Access, create_private_directory, encode_json, lock_directory, parse_file, read_cluster,
    remove_file, write_cluster, write_file,
};
use crate::node_directory::{
    CONFIG_FILE, IDENTITY_FILE, build_config_text, get_node_path, parse_node_template,
};
use crate::signed_proposals::{SignedProposal, read_signed_proposals, record_signed_proposal};

pub(crate) const CLUSTER_FILE: &str = "cluster.json";
pub(crate) const KEY_FILE: &str = "operator.key";
/// Holds the keys until the enumeration key is known, under a name that no node reads.
pub(crate) const PENDING_KEY_FILE: &str = "pending.key";
pub(crate) const AUTHORITY_FILE: &str = "authority.key";
pub(crate) const TEMPLATE_FILE: &str = "node-template.toml";
const ADMIN_IDENTITY_FILE: &str = "admin.pem";

/// The directory of an operator that has completed setup.
///
/// Every change is on disk before a method returns, so a command that is repeated after a crash
/// publishes the same update again and never signs a second one in its place.
pub struct OperatorDirectory {
    path: PathBuf,
    cluster: Cluster,
    keys: OperatorKeys,
}

impl OperatorDirectory {
    /// Reads the keys and `cluster.json` in `path`.
    pub fn open(path: &Path) -> Result<Self> {
        let keys = parse_file(&path.join(KEY_FILE), Access::Private, OperatorKeys::from_file_text)?;
        Ok(Self { path: path.to_owned(), cluster: read_cluster(&path.join(CLUSTER_FILE))?, keys })
    }

    /// Returns the operator's copy of `cluster.json`.
    pub fn get_cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Returns the operator's private keys.
    pub fn get_keys(&self) -> &OperatorKeys {
        &self.keys
    }

    /// Returns the operator's index.
    pub fn get_operator(&self) -> OperatorIndex {
        self.keys.get_operator()
    }

    /// Returns the operator's own entry in `cluster.json`.
    pub fn get_entry(&self) -> &splitpass_protocol::cluster::Operator {
        self.cluster.get_operator(self.get_operator())
    }

    /// Returns the encrypted backup of the operator's keys.
    pub fn get_backup_path(&self) -> PathBuf {
        self.path.join(BACKUP_FILE)
    }

    /// Returns the directory to copy to the machine of `node`.
    pub fn get_node_path(&self, node: NodeId) -> PathBuf {
        get_node_path(&self.path, node)
    }

    /// Returns the PEM file with the administrator's certificate chain and private key.
    pub fn get_admin_identity_path(&self) -> PathBuf {
        self.path.join(ADMIN_IDENTITY_FILE)
    }

    /// Stores the updates in `document` that chain from the operator's copy.
    pub fn merge_document(&mut self, document: &ClusterDocument) -> Result<()> {
        let _lock = self.lock()?;
        self.cluster.merge(document)?.map_or(Ok(()), |cluster| self.save_cluster(cluster))
    }

    /// Stores the updates that three operators hold, even if their signers' keys are retired by now.
    pub fn merge_reports(&mut self, reports: &Reports<'_>) -> Result<()> {
        let _lock = self.lock()?;
        self.cluster.merge_reports(reports).map_or(Ok(()), |cluster| self.save_cluster(cluster))
    }

    /// Records that the nodes use the current key epoch, unless that is already recorded.
    ///
    /// Returns the time since the record was made.
    pub fn record_activation(&mut self) -> Result<Duration> {
        let _lock = self.lock()?;
        record_activation(&self.path, self.get_entry().get_key_epoch())
    }

    /// Returns how much longer a token of an earlier, longer `token_lifetime_s` may be valid, if it
    /// is accepted for `margin` beyond that lifetime.
    pub fn measure_earlier_token_validity(&mut self, margin: Duration) -> Result<Duration> {
        let _lock = self.lock()?;
        let expiry = record_token_lifetimes(&self.path, &self.cluster)?;
        Ok((expiry + margin).saturating_duration_since(SystemTime::now().into()))
    }

    /// Records that the current key signs the update with `update_digest`.
    pub(crate) fn record_signature(&self, update_digest: Digest) -> Result<()> {
        let _lock = lock_directory(&self.path)?;
        let key_epoch = self.get_entry().get_key_epoch();
        record_signed_proposal(&self.path, SignedProposal { key_epoch, update_digest })
    }

    /// Returns whether the current key or its predecessor has signed that update in this directory.
    pub(crate) fn has_signed(&self, update_digest: &Digest) -> Result<bool> {
        let proposals = read_signed_proposals(&self.path, self.get_entry().get_key_epoch())?;
        Ok(proposals.iter().any(|it| it.update_digest == *update_digest))
    }

    /// Signs and stores `change` to the operator's own entry.
    pub fn change_entry(&mut self, change: OperatorChange) -> Result<()> {
        let _lock = self.lock()?;
        self.sign_change(change)
    }

    /// Lists the transport key of each active epoch that lacks one. The nodes already hold them.
    pub fn add_transport_keys(&mut self) -> Result<()> {
        let _lock = self.lock()?;
        let key_epochs: Vec<_> = self.get_entry().iter_epochs_without_transport_key().collect();
        for key_epoch in key_epochs {
            let key = (self.keys.get_transport_key(key_epoch))
                .with_context(|| format!("{KEY_FILE} lacks key epoch {key_epoch} of cluster.json"))?
                .get_public_key();
            self.sign_change(OperatorChange::AddTransportKey { key_epoch, key })?;
        }
        Ok(())
    }

    /// Generates and lists the keys and the TLS root of the next epoch, unless that is already done.
    ///
    /// Returns that epoch.
    pub fn prepare_next_keys(&mut self) -> Result<u32> {
        let _lock = self.lock()?;
        self.ensure_current_keys()?;
        let entry = self.get_entry().clone();
        let key_epoch = entry.get_key_epoch() + 1;
        if entry.get_newest_key_epoch() < key_epoch {
            // The private halves are stored first, and a repetition reuses them.
            let rng = &mut UnwrapErr(SysRng);
            let stored_keys = self.keys.get_epoch(key_epoch).cloned();
            let epoch_keys = stored_keys.unwrap_or_else(|| EpochKeys::generate(rng));
            self.save_keys(self.keys.with_epoch(key_epoch, epoch_keys.clone()))?;
            let mut authority = read_authority(&self.path)?;
            if authority.root == entry.get_current_keys().tls_root {
                authority = authority.generate_successor()?;
                write_authority(&self.path, &authority)?;
            }
            self.sign_change(OperatorChange::AddKeys(
                epoch_keys.build_public_keys(authority.root),
            ))?;
        }
        self.rewrite_derived_files()?;
        Ok(key_epoch)
    }

    /// Replaces `operator.key` with the result of `update`, here and in the nodes' directories.
    pub fn update_keys(
        &mut self,
        update: impl FnOnce(&OperatorKeys, &Cluster) -> Result<OperatorKeys>,
    ) -> Result<()> {
        let _lock = self.lock()?;
        self.save_keys(update(&self.keys, &self.cluster)?)?;
        // An interrupted setup leaves this copy of the first keys.
        if self.path.join(PENDING_KEY_FILE).exists() {
            remove_file(&self.path.join(PENDING_KEY_FILE))?;
        }
        self.rewrite_derived_files()
    }

    /// Rewrites the backup and all nodes' directories, with new certificates.
    pub fn write_derived_files(&mut self) -> Result<()> {
        let _lock = self.lock()?;
        self.rewrite_derived_files()
    }

    /// Writes the directories of `nodes`, with new certificates. An existing `node.toml` is kept.
    pub fn write_node_directories(&mut self, nodes: &[NodeAddress]) -> Result<()> {
        let _lock = self.lock()?;
        self.rewrite_node_directories(nodes)
    }

    /// As [`Self::write_derived_files`]. The caller holds the directory's lock.
    pub(crate) fn rewrite_derived_files(&self) -> Result<()> {
        self.ensure_current_keys()?;
        write_backup(&self.path)?;
        let operator_name = build_operator_tls_name(self.get_operator());
        let identity = read_authority(&self.path)?.issue_identity("admin", vec![operator_name])?;
        write_file(&self.get_admin_identity_path(), Access::Private, &identity)?;
        self.rewrite_node_directories(self.get_entry().iter_nodes())
    }

    fn rewrite_node_directories<'a>(
        &self,
        nodes: impl IntoIterator<Item = &'a NodeAddress>,
    ) -> Result<()> {
        self.ensure_current_keys()?;
        let operator = self.get_operator();
        let authority = read_authority(&self.path)?;
        let template =
            parse_file(&self.path.join(TEMPLATE_FILE), Access::Public, parse_node_template)?;
        let (key_text, cluster_text) =
            (self.keys.to_file_text(), self.cluster.get_document().to_json());
        for node in nodes {
            let path = self.get_node_path(node.id);
            create_private_directory(&path)?;
            write_file(&path.join(KEY_FILE), Access::Private, &key_text)?;
            write_file(&path.join(CLUSTER_FILE), Access::Public, &cluster_text)?;
            let (host, _) = NodeAddress::split_host_and_port(&node.client_address)?;
            let names = vec![
                build_operator_tls_name(operator),
                build_node_tls_name(operator, node.id),
                host.to_owned(),
            ];
            let identity = authority.issue_identity(&format!("node-{}", node.id.0), names)?;
            write_file(&path.join(IDENTITY_FILE), Access::Private, &identity)?;
            if !path.join(CONFIG_FILE).exists() {
                let text = build_config_text(operator, node, &template)?;
                write_file(&path.join(CONFIG_FILE), Access::Public, &text)?;
            }
        }
        Ok(())
    }

    /// Excludes other commands and rereads the files, so that two cannot fork the operator's chain.
    fn lock(&mut self) -> Result<File> {
        let lock = lock_directory(&self.path)?;
        *self = Self::open(&self.path)?;
        Ok(lock)
    }

    /// An outdated `operator.key` must never replace the nodes' copies: it lacks an HPKE key.
    fn ensure_current_keys(&self) -> Result<()> {
        let key_epoch = self.get_entry().get_newest_key_epoch();
        let public_keys = self.get_entry().get_keys(key_epoch, KeyPolicy::Listed)?;
        ensure!(
            self.keys.get_epoch(key_epoch).is_some_and(|keys| keys.matches(public_keys)),
            "{} lacks key epoch {key_epoch} of cluster.json; restore the latest keys.backup",
            self.path.join(KEY_FILE).display()
        );
        Ok(())
    }

    fn sign_change(&mut self, change: OperatorChange) -> Result<()> {
        self.ensure_current_keys()?;
        self.save_cluster(self.cluster.change_own_entry(&self.keys, change)?)
    }

    fn save_cluster(&mut self, cluster: Cluster) -> Result<()> {
        write_cluster(&self.path.join(CLUSTER_FILE), &cluster)?;
        self.cluster = cluster;
        record_token_lifetimes(&self.path, &self.cluster)?;
        write_backup(&self.path)
    }

    fn save_keys(&mut self, keys: OperatorKeys) -> Result<()> {
        write_file(&self.path.join(KEY_FILE), Access::Private, &keys.to_file_text())?;
        self.keys = keys;
        Ok(())
    }
}

pub(crate) fn read_authority(directory: &Path) -> Result<Authority> {
    parse_file(&directory.join(AUTHORITY_FILE), Access::Private, parse_versioned_json)
}

pub(crate) fn write_authority(directory: &Path, authority: &Authority) -> Result<()> {
    write_file(&directory.join(AUTHORITY_FILE), Access::Private, &encode_json(authority))
}
