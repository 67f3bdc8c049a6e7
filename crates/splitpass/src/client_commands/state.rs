//! What the commands add to the client library's state directory.
//!
//! A recovery code that cannot be saved is printed before its write is sent.

use std::sync::Arc;

use anyhow::Context;
pub(super) use splitpass_client::StateDirectory;
use splitpass_client::{FileStorage, PlatformFuture, RecoveryCode, Storage, StorageError};

use super::output::Output;
use super::used_tokens::UsedTokens;

struct CodeStorage {
    files: FileStorage,
    output: Arc<Output>,
}

/// Unlike the other files, these must be written, or `verify` would accept a replay.
pub(super) fn open_used_tokens(state: &StateDirectory) -> anyhow::Result<UsedTokens> {
    let root =
        state.get_files().get_directory().context("there is no home directory; use --state-dir")?;
    Ok(UsedTokens(root.join(state.get_cluster().get_id().to_string()).join("used-tokens")))
}

/// Returns the client's storage, which prints to `output` a recovery code that it cannot save.
pub(super) fn create_code_storage(state: &StateDirectory, output: Arc<Output>) -> Arc<dyn Storage> {
    Arc::new(CodeStorage { files: state.get_files().clone(), output })
}

impl Storage for CodeStorage {
    fn load_item(&self, key: &str) -> PlatformFuture<Result<Option<Vec<u8>>, StorageError>> {
        self.files.load_item(key)
    }

    fn save_item(&self, key: &str, value: Vec<u8>) -> PlatformFuture<Result<(), StorageError>> {
        self.files.save_item(key, value)
    }

    fn remove_item(&self, key: &str) -> PlatformFuture<Result<(), StorageError>> {
        self.files.remove_item(key)
    }

    fn report_warning(&self, message: &str) {
        super::output::print_warning(message);
    }

    fn show_unsaved_code(
        &self,
        code: &RecoveryCode,
        error: StorageError,
    ) -> Result<(), StorageError> {
        (self.output.print_code_before_write(code))
            .map_err(|output_error| StorageError(format!("{error}; {output_error:#}")))
    }
}
