//! The tokens that `verify` has accepted: one empty file each, whose modification time is its expiry.

use std::fs::{self, File};
use std::future::ready;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use splitpass_verifier::{ExpiringStore, StoreError, StoreFuture};
use tempfile::NamedTempFile;

/// Keeps the temporary file of a concurrent `verify`, which has no expiry yet.
const REMOVAL_DELAY: Duration = Duration::from_secs(60);

/// A directory that concurrent processes share. It holds no challenges, because `verify` issues none.
pub(super) struct UsedTokens(pub PathBuf);

impl UsedTokens {
    fn add_file(&self, key: &str, lifetime: Duration) -> io::Result<bool> {
        fs::create_dir_all(&self.0)?;
        let now = SystemTime::now();
        for entry in fs::read_dir(&self.0)? {
            let path = entry?.path();
            let expiry = fs::metadata(&path).and_then(|metadata| metadata.modified());
            if expiry.is_ok_and(|expiry| expiry + REMOVAL_DELAY < now) {
                // A concurrent process may have removed it.
                fs::remove_file(path).ok();
            }
        }
        let file = NamedTempFile::new_in(&self.0)?;
        file.as_file().set_modified(now + lifetime)?;
        file.as_file().sync_all()?;
        match file.persist_noclobber(self.0.join(key.replace('/', "-"))) {
            Err(error) if error.error.kind() == ErrorKind::AlreadyExists => return Ok(false),
            result => result?,
        };
        #[cfg(unix)]
        File::open(&self.0)?.sync_all()?;
        Ok(true)
    }
}

impl ExpiringStore for UsedTokens {
    fn add(&self, key: &str, _: &str, lifetime: Duration) -> StoreFuture<bool> {
        let describe = |error| StoreError(format!("{}: {error}", self.0.display()));
        Box::pin(ready(self.add_file(key, lifetime).map_err(describe)))
    }

    fn get(&self, _: &str) -> StoreFuture<Option<String>> {
        Box::pin(ready(Ok(None)))
    }

    fn delete(&self, _: &str) -> StoreFuture<bool> {
        Box::pin(ready(Ok(false)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_expired_files_are_removed() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let tokens = UsedTokens(directory.path().to_owned());
        File::create(tokens.0.join("token-00"))?.set_modified(SystemTime::UNIX_EPOCH)?;
        assert!(tokens.add_file("token/01", Duration::from_secs(300))?);
        assert!(!tokens.add_file("token/01", Duration::from_secs(300))?);
        assert_eq!(fs::read_dir(&tokens.0)?.count(), 1);
        Ok(())
    }
}
