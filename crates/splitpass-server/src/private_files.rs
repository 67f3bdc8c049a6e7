//! Reads files that hold secrets.

use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use splitpass_crypto::Zeroizing;

use crate::ServerError;

/// Reads a text file that holds secrets. Fails if a user other than its owner has access to it,
/// except that root may let a group read it.
pub fn read_private_file(path: &Path) -> Result<Zeroizing<String>, ServerError> {
    let read = || {
        let mut file = std::fs::File::open(path)?;
        let metadata = file.metadata()?;
        let mode = metadata.mode() & 0o777;
        if !is_private(mode, metadata.uid(), rustix::process::geteuid().as_raw()) {
            return Err(std::io::Error::other(format!(
                "the permissions are {mode:o}, which gives other users access; run chmod 600"
            )));
        }
        let mut text = Zeroizing::new(String::new());
        file.read_to_string(&mut text)?;
        Ok(text)
    };
    read().map_err(ServerError::for_file(path))
}

/// Containers mount secrets as root's, readable by the service's group. Root's own file with mode
/// 0640 is more likely the result of a umask.
fn is_private(mode: u32, owner_id: u32, user_id: u32) -> bool {
    let is_mounted_secret = owner_id == 0 && (user_id != 0 || mode & 0o200 == 0);
    mode & (if is_mounted_secret { 0o037 } else { 0o077 }) == 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_root_may_let_a_group_read_a_key() {
        for (mode, owner_id, user_id, expected) in [
            (0o600, 1000, 1000, true),
            (0o440, 0, 65532, true),
            (0o640, 0, 65532, true),
            (0o440, 0, 0, true),
            (0o640, 0, 0, false),
            (0o440, 1000, 1000, false),
            (0o460, 0, 65532, false),
            (0o444, 0, 65532, false),
        ] {
            assert_eq!(
                is_private(mode, owner_id, user_id),
                expected,
                "{mode:o} {owner_id} {user_id}"
            );
        }
    }
}
