//! The device's durable storage, which holds device keys, and a recovery code until the user has it.

use super::{PlatformFuture, RecoveryCode, StorageError, ThreadSafe};

/// Small items that outlast the process. A key has the form `HEX/HEX.EXTENSION`.
///
/// No item gives a recovery code or a test of a password without three operators' help.
pub trait Storage: ThreadSafe + 'static {
    /// Returns the item `key`, or `None` if it does not exist.
    fn load_item(&self, key: &str) -> PlatformFuture<Result<Option<Vec<u8>>, StorageError>>;

    /// Replaces the item `key` atomically, and completes when `value` is durable.
    fn save_item(&self, key: &str, value: Vec<u8>) -> PlatformFuture<Result<(), StorageError>>;

    /// Removes the item `key`, if it exists.
    fn remove_item(&self, key: &str) -> PlatformFuture<Result<(), StorageError>>;

    /// Is called before a write whose `code` could not be saved because of `error`. The write is
    /// sent only after `Ok`, which asserts that the user now has `code`. The default is `error`.
    fn show_unsaved_code(
        &self,
        _code: &RecoveryCode,
        error: StorageError,
    ) -> Result<(), StorageError> {
        Err(error)
    }

    /// Reports a failure that does not stop the operation. The default logs a warning.
    fn report_warning(&self, message: &str) {
        tracing::warn!("{message}");
    }
}
