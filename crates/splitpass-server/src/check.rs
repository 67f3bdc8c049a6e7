//! Finds, without starting a node or changing a file, what would keep it from serving.

use std::io;
use std::net::TcpListener;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

use rustix::fs::{Access, access};

use crate::audit_log::find_standard_stream;
use crate::files::{Credentials, load_cluster};
use crate::{NodeConfig, ServerError};

/// Checks `cluster.json`, the keys and the node's own certificate.
pub fn check_credentials(config: &NodeConfig) -> Result<(), ServerError> {
    crate::logging::parse_filter(&config.log)?;
    crate::memory::check_address_space()?;
    Credentials::load(config)?.verify(config, &load_cluster(config)?).map(drop)
}

/// Checks everything that [`crate::run`] or a browser needs, apart from the stored data.
pub fn check_config(config: &NodeConfig) -> Result<(), ServerError> {
    check_credentials(config)?;
    Credentials::load(config)?.identity.check_public_certificate(config, &load_cluster(config)?)?;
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
    Ok(())
}

fn check_directory(path: &Path) -> io::Result<()> {
    if !path.metadata()?.is_dir() {
        return Err(io::ErrorKind::NotADirectory.into());
    }
    Ok(access(path, Access::WRITE_OK | Access::EXEC_OK)?)
}

/// Checks that the node can write or create the file at `path`.
fn check_output_file(path: &Path) -> io::Result<()> {
    match path.parent() {
        _ if path.is_dir() => Err(io::ErrorKind::IsADirectory.into()),
        _ if path.metadata().is_ok_and(|metadata| metadata.file_type().is_socket()) => {
            Err(io::Error::other("it is a socket, which cannot be opened as a file"))
        }
        Some(directory) if !path.exists() => check_directory(directory),
        _ => Ok(access(path, Access::WRITE_OK)?),
    }
}
