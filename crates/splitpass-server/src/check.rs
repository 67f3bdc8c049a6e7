//! Finds, without starting a node or changing a file, what would keep it from serving.

use std::fs::File;
use std::io;
use std::net::TcpListener;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{Access, access};
use splitpass_node::check_stored_state;
use splitpass_protocol::cluster::{Cluster, OperatorChange};
use splitpass_store::{DiskError, StoreExcerpt};

use crate::audit_log::find_standard_stream;
use crate::files::{Credentials, build_store_options, load_cluster};
use crate::relay_link::RelayLinks;
use crate::{NodeConfig, ServerError};

/// Checks `cluster.json`, the keys and the node's own certificate.
pub fn check_credentials(config: &NodeConfig) -> Result<(), ServerError> {
    crate::logging::parse_filter(&config.log)?;
    crate::memory::check_address_space()?;
    Credentials::load(config)?.verify(config, &load_cluster(config)?).map(drop)
}

/// Checks that the node can start on its data with `credentials`, and returns the `cluster.json` that it
/// would use. Damaged data, which a start sets aside, is returned as a finding beside it.
pub(crate) fn check_start(
    config: &NodeConfig,
    credentials: &Credentials,
    pinned_cluster: &Arc<Cluster>,
) -> Result<(Arc<Cluster>, Option<DiskError>), ServerError> {
    credentials.verify_keys(config, pinned_cluster)?;
    let data_path = &config.files.data_directory;
    let (excerpt, damage) = match StoreExcerpt::read(data_path) {
        Err(error @ DiskError::Damaged { .. }) => (StoreExcerpt::default(), Some(error)),
        result => (result?, None),
    };
    let cluster = check_stored_state(&excerpt, pinned_cluster, &credentials.keys)
        .map_err(ServerError::for_file(data_path))?;
    check_node_number(config, &cluster)?;
    credentials.build_tls(config, &cluster)?;
    RelayLinks::new(config, cluster.get_id())?;
    Ok((cluster, damage))
}

/// Under a mistyped number a node would be ready without partitions, and give up its data.
fn check_node_number(config: &NodeConfig, cluster: &Cluster) -> Result<(), ServerError> {
    let NodeConfig { operator, node, .. } = *config;
    let updates = &cluster.get_document().operator_updates[operator.to_offset()];
    let is_removed = updates.iter().any(|it| it.update.change == OperatorChange::RemoveNode(node));
    if cluster.get_operator(operator).get_node(node).is_none() && !is_removed {
        return Err(ServerError::Config(format!(
            "node is {0}, but cluster.json has never listed node {0} of operator {operator}",
            node.0
        )));
    }
    Ok(())
}

/// Checks everything that [`crate::run`] or a browser needs. The node may be running.
pub fn check_config(config: &NodeConfig) -> Result<(), ServerError> {
    crate::logging::parse_filter(&config.log)?;
    crate::memory::check_address_space()?;
    let (pinned_cluster, credentials) =
        (Arc::new(load_cluster(config)?), Credentials::load(config)?);
    let (cluster, damage) = check_start(config, &credentials, &pinned_cluster)?;
    credentials.identity.check_public_certificate(config, &cluster)?;
    build_store_options(config).validate()?;
    let (files, listen) = (&config.files, &config.listen);
    // A node creates the data directory with its missing ancestors.
    let data_path = files.data_directory.ancestors().find(|path| path.exists());
    let data_path = data_path.unwrap_or(&files.data_directory);
    check_directory(data_path).map_err(ServerError::for_file(data_path))?;
    let audit_path = find_standard_stream(&files.audit_log).is_none().then_some(&files.audit_log);
    for path in audit_path.into_iter().chain([&files.high_water_mark]) {
        check_output_file(path).map_err(ServerError::for_file(path))?;
    }
    // The port may belong to the running node, or need a capability that only the service has.
    for address in [listen.client, listen.peer].into_iter().chain(listen.metrics) {
        let mut any_port = address;
        any_port.set_port(0);
        TcpListener::bind(any_port).map_err(|reason| ServerError::Listen { address, reason })?;
    }
    damage.map_or(Ok(()), |error| Err(ServerError::DamagedData(error)))
}

fn check_directory(path: &Path) -> io::Result<()> {
    if !path.metadata()?.is_dir() {
        return Err(io::ErrorKind::NotADirectory.into());
    }
    Ok(access(path, Access::WRITE_OK | Access::EXEC_OK)?)
}

/// Checks that the node can write or create the file at `path`.
fn check_output_file(path: &Path) -> io::Result<()> {
    match path.metadata() {
        Ok(metadata) if metadata.file_type().is_socket() => {
            Err(io::Error::other("it is a socket, which cannot be opened as a file"))
        }
        // Opening a pipe and closing it again would end its reader's input.
        Ok(metadata) if metadata.file_type().is_fifo() => Ok(access(path, Access::WRITE_OK)?),
        Ok(_) => File::options().append(true).open(path).map(drop),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let directory = path.parent().ok_or(error)?;
            match path.read_link() {
                Ok(target) => check_output_file(&directory.join(target)),
                Err(_) => check_directory(directory),
            }
        }
        Err(error) => Err(error),
    }
}
