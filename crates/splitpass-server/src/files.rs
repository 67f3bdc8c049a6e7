//! The files that `node.toml` names.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use splitpass_node::ownership::initialize_store;
use splitpass_node::takeover::declare_new_cluster;
use splitpass_protocol::cluster::{Cluster, OperatorKeys};
use splitpass_store::{DiskStore, StoreOptions};

use crate::private_files::read_private_file;
use crate::tls::{TlsContext, TlsIdentity};
use crate::{NodeConfig, ServerError};

/// The private keys and certificates of a node, which a reload replaces.
pub(crate) struct Credentials {
    pub(crate) keys: Arc<OperatorKeys>,
    pub(crate) identity: TlsIdentity,
}

/// Creates the data directory of a node of a new cluster. The node serves a partition once three
/// peers confirm that it is unused, and otherwise rebuilds it.
pub fn initialize_data_directory(config: &NodeConfig) -> Result<(), ServerError> {
    let options = build_store_options(config);
    if load_cluster(config)?.get_revision() > 0 || DiskStore::has_run_before(&options)? {
        return Err(ServerError::HasRunBefore);
    }
    Ok(DiskStore::initialize(&options, declare_new_cluster)?)
}

/// Creates a data directory that serves without asking any peer. The caller has just generated the
/// keys of all five operators, so no data can exist.
pub fn initialize_development_directory(config: &NodeConfig) -> Result<(), ServerError> {
    let cluster = load_cluster(config)?;
    Ok(DiskStore::initialize(&build_store_options(config), |store| {
        initialize_store(store, &cluster, config.operator, config.node)
    })?)
}

/// Makes a stopped node rebuild from its peers at its next start.
pub fn force_rebuild(config: &NodeConfig) -> Result<(), ServerError> {
    Ok(DiskStore::mark_suspect(&build_store_options(config))?)
}

/// Copies `backup` to the data directory, if it is whole and the node could start on it.
pub fn restore_data_directory(config: &NodeConfig, backup: &Path) -> Result<(), ServerError> {
    let (cluster, keys) = (Arc::new(load_cluster(config)?), load_keys(config)?);
    Ok(DiskStore::restore(&build_store_options(config), backup, |excerpt| {
        splitpass_node::check_stored_state(excerpt, &cluster, &keys).map(drop)
    })?)
}

pub(crate) fn load_cluster(config: &NodeConfig) -> Result<Cluster, ServerError> {
    let path = &config.files.cluster;
    let text = std::fs::read_to_string(path).map_err(ServerError::for_file(path))?;
    Cluster::from_json(&text).map_err(ServerError::for_file(path))
}

fn load_keys(config: &NodeConfig) -> Result<OperatorKeys, ServerError> {
    let path = &config.files.operator_keys;
    let keys = OperatorKeys::from_file_text(&read_private_file(path)?)
        .map_err(ServerError::for_file(path))?;
    if keys.get_operator() != config.operator {
        return Err(ServerError::for_file(path)(format!(
            "these are the keys of operator {}, but node.toml names operator {}",
            keys.get_operator(),
            config.operator
        )));
    }
    Ok(keys)
}

pub(crate) fn build_store_options(config: &NodeConfig) -> StoreOptions {
    StoreOptions {
        guard_path: config.files.high_water_mark.clone(),
        memory_budget_bytes: config.storage.memory_budget_mib.get() as usize * (1 << 20),
        commit_interval: config.storage.get_commit_interval(),
        ..StoreOptions::new(&config.files.data_directory)
    }
}

impl Credentials {
    pub(crate) fn load(config: &NodeConfig) -> Result<Self, ServerError> {
        Ok(Self { keys: Arc::new(load_keys(config)?), identity: TlsIdentity::load(config)? })
    }

    /// Checks that `cluster` lists the keys and trusts the certificate.
    pub(crate) fn verify(
        &self,
        config: &NodeConfig,
        cluster: &Cluster,
    ) -> Result<TlsContext, ServerError> {
        let tls = self.build_tls(config, cluster)?;
        // Native clients and peers do not need this certificate, so the node serves without it.
        if let Err(error) = self.identity.check_public_certificate(config, cluster) {
            tracing::error!(%error, "the public certificate is unusable");
        }
        Ok(tls)
    }

    /// As [`Self::verify`], without the public certificate.
    pub(crate) fn build_tls(
        &self,
        config: &NodeConfig,
        cluster: &Cluster,
    ) -> Result<TlsContext, ServerError> {
        self.verify_keys(config, cluster)?;
        let tls = TlsContext::new(self.identity.clone(), cluster);
        tls.verify_own_chain(Duration::ZERO)
            .map_err(ServerError::for_file(&config.files.certificate))?;
        Ok(tls)
    }

    pub(crate) fn verify_keys(
        &self,
        config: &NodeConfig,
        cluster: &Cluster,
    ) -> Result<(), ServerError> {
        self.keys.validate(cluster).map_err(ServerError::for_file(&config.files.operator_keys))
    }
}
