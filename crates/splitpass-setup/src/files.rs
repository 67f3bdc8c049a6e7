//! Bounded reads and atomic, durable writes. Every error names the file.

use std::fs::{DirBuilder, File, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use splitpass_protocol::cluster::{
    Cluster, ClusterDocument, parse_json_up_to, parse_versioned_json,
};
use zeroize::Zeroizing;

/// The `format_version` of every file that this crate writes.
pub(crate) const FORMAT_VERSION: u32 = 1;
const MAX_FILE_BYTES: u64 = 64 << 20;
/// The name of a file that is being written has this prefix and [`RANDOM_NAME_LENGTH`] characters.
const TEMPORARY_PREFIX: &str = ".tmp";
const RANDOM_NAME_LENGTH: usize = 6;
/// The longest chain of symbolic links that Linux follows.
const MAX_LINK_COUNT: usize = 40;

/// Who may read a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Everyone: mode 0644.
    Public,
    /// Only the owner: mode 0600. Reading fails if anyone else has access.
    Private,
}

/// Where a write to a path goes.
struct Destination {
    /// The end of the path's chain of symbolic links. It need not exist.
    target: PathBuf,
    directory: PathBuf,
    /// Of the temporary file in `directory`. It names a link's target, whose directory may be shared.
    prefix: String,
}

impl Destination {
    fn resolve(path: &Path) -> std::io::Result<Self> {
        let (mut target, mut prefix) = (std::path::absolute(path)?, TEMPORARY_PREFIX.to_owned());
        for _ in 0..MAX_LINK_COUNT {
            let directory = target.with_file_name("");
            if !target.is_symlink() {
                return Ok(Self { target, directory, prefix });
            }
            target = directory.join(target.read_link()?);
            prefix =
                format!(".{}{TEMPORARY_PREFIX}", target.file_name().unwrap_or_default().display());
        }
        Err(std::io::Error::other(format!("it has over {MAX_LINK_COUNT} levels of symbolic links")))
    }
}

/// Reads the text of `path` and converts it with `parse`.
pub fn parse_file<T, E: Into<anyhow::Error>>(
    path: &Path,
    access: Access,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Result<T> {
    let name_file = || path.display().to_string();
    let text = match access {
        Access::Public => Zeroizing::new(read_bounded_text(path).with_context(name_file)?),
        Access::Private => splitpass_server::read_private_file(path)?,
    };
    parse(text.strip_prefix('\u{feff}').unwrap_or(&text))
        .map_err(Into::into)
        .with_context(name_file)
}

/// Reads and verifies a `cluster.json`.
pub fn read_cluster(path: &Path) -> Result<Cluster> {
    parse_file(path, Access::Public, Cluster::from_json)
}

/// Writes a `cluster.json`.
pub fn write_cluster(path: &Path, cluster: &Cluster) -> Result<()> {
    write_file(path, Access::Public, &cluster.get_document().to_json())
}

/// Creates or atomically replaces `path`, or its target if it is a symbolic link.
pub fn write_file(path: &Path, access: Access, text: &str) -> Result<()> {
    write_atomically(path, access, text, |file, target| file.persist(target))
}

/// Creates `path`, and fails if it exists: a key is never replaced by accident.
pub fn create_file(path: &Path, access: Access, text: &str) -> Result<()> {
    write_atomically(path, access, text, |file, target| file.persist_noclobber(target))
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_file(path, Access::Public, parse_versioned_json)
}

/// As [`read_json`], for a file that may list a transport key.
pub(crate) fn read_json_with_keys<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_file(path, Access::Public, |text| parse_json_up_to(text, ClusterDocument::FORMAT_VERSION))
}

pub(crate) fn encode_json(value: &impl Serialize) -> Zeroizing<String> {
    Zeroizing::new(serde_json::to_string_pretty(value).expect("all map keys are strings") + "\n")
}

pub(crate) fn create_private_directory(path: &Path) -> Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.with_context(|| path.display().to_string())
}

/// Creates the directory `path`, which must be absent or empty.
pub(crate) fn create_empty_directory(path: &Path) -> Result<()> {
    create_private_directory(path)?;
    ensure_replaceable(path, list_names(path)?.is_empty())
}

/// Fails unless `is_replaceable`, with the error for a directory `path` that may hold other keys.
pub(crate) fn ensure_replaceable(path: &Path, is_replaceable: bool) -> Result<()> {
    ensure!(is_replaceable, "{} is not empty; existing keys are never replaced", path.display());
    Ok(())
}

/// Excludes other commands from the operator directory `path`, until the result is dropped.
///
/// Deletes the files that interrupted writes have left in it, in its nodes' directories and beside the
/// targets of their symbolic links, because they may hold keys that a later command erases.
pub(crate) fn lock_directory(path: &Path) -> Result<File> {
    let lock = File::open(path).and_then(|file| file.lock().map(|()| file));
    let lock = lock.with_context(|| format!("cannot lock {}", path.display()))?;
    let node_paths = list_names(path)?.into_iter().filter(|name| name.starts_with("node-"));
    for directory in node_paths.map(|name| path.join(name)).chain([path.to_owned()]) {
        if directory.is_dir() {
            remove_temporary_files(&directory, TEMPORARY_PREFIX)?;
            for path in list_names(&directory)?.iter().map(|name| directory.join(name)) {
                // A link may lead to a volume that is not mounted.
                if let Ok(Destination { directory, prefix, .. }) = Destination::resolve(&path)
                    && prefix != TEMPORARY_PREFIX
                    && directory.read_dir().is_ok()
                {
                    remove_temporary_files(&directory, &prefix)?;
                }
            }
        }
    }
    Ok(lock)
}

/// Durably deletes the file `path`, and first its target if it is a symbolic link.
pub(crate) fn remove_file(path: &Path) -> Result<()> {
    let remove = || {
        let target = path.is_symlink().then(|| path.canonicalize()).transpose()?;
        target.into_iter().chain([std::path::absolute(path)?]).try_for_each(|path| {
            std::fs::remove_file(&path)?;
            File::open(path.with_file_name(""))?.sync_all()
        })
    };
    remove().with_context(|| format!("cannot delete {}", path.display()))
}

pub(crate) fn list_names(path: &Path) -> Result<Vec<String>> {
    let names = splitpass_store::list_entries(path).with_context(|| path.display().to_string())?;
    Ok(names.iter().map(|name| name.to_string_lossy().into_owned()).collect())
}

fn remove_temporary_files(directory: &Path, prefix: &str) -> Result<()> {
    let is_temporary = |name: &&String| {
        name.strip_prefix(prefix).is_some_and(|suffix| {
            suffix.len() == RANDOM_NAME_LENGTH
                && suffix.bytes().all(|it| it.is_ascii_alphanumeric())
        })
    };
    let names = list_names(directory)?;
    names.iter().filter(is_temporary).try_for_each(|name| remove_file(&directory.join(name)))
}

fn read_bounded_text(path: &Path) -> Result<String> {
    let text = std::io::read_to_string(File::open(path)?.take(MAX_FILE_BYTES + 1))?;
    ensure!(text.len() as u64 <= MAX_FILE_BYTES, "the file exceeds {MAX_FILE_BYTES} bytes");
    Ok(text)
}

fn write_atomically(
    path: &Path,
    access: Access,
    text: &str,
    rename: impl FnOnce(tempfile::NamedTempFile, &Path) -> Result<File, tempfile::PersistError>,
) -> Result<()> {
    let write = || {
        let Destination { target, directory, prefix } = Destination::resolve(path)?;
        let mode = if access == Access::Private { 0o600 } else { 0o644 };
        let mut file = tempfile::Builder::new()
            .prefix(&prefix)
            .rand_bytes(RANDOM_NAME_LENGTH)
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(&directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        rename(file, &target)?;
        File::open(directory)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
