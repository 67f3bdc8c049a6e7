//! Turns a [`Storage`] call that does not complete into a failure.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};

use super::{Client, PlatformFuture, RecoveryCode, Storage, StorageError, ThreadSafe};

/// A busy disk needs this long, also if the client's timeout is shorter.
const MIN_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct TimedStorage {
    client: Client,
    inner: Arc<dyn Storage>,
}

impl TimedStorage {
    pub fn new(client: &Client, inner: Arc<dyn Storage>) -> Self {
        Self { client: client.clone(), inner }
    }

    /// An operation makes several calls, so after a timeout they fail at once for the same duration.
    fn run_call<T: ThreadSafe + 'static>(
        &self,
        start_call: impl FnOnce() -> PlatformFuture<Result<T, StorageError>>,
    ) -> PlatformFuture<Result<T, StorageError>> {
        let (client, timeout) = (self.client.clone(), self.client.config.timeout.max(MIN_TIMEOUT));
        let is_due =
            client.get_platform().get_monotonic_time() >= *client.storage_retry_time.lock();
        let call = is_due.then(start_call);
        Box::pin(async move {
            if let Some(call) = call {
                let platform = client.get_platform();
                if let Either::Left((result, _)) = select(call, platform.sleep(timeout)).await {
                    return result;
                }
                let retry_time = platform.get_monotonic_time().saturating_add(timeout);
                *client.storage_retry_time.lock() = retry_time;
            }
            Err(StorageError("the storage did not answer within the timeout".to_owned()))
        })
    }
}

impl Storage for TimedStorage {
    fn load_item(&self, key: &str) -> PlatformFuture<Result<Option<Vec<u8>>, StorageError>> {
        self.run_call(|| self.inner.load_item(key))
    }

    fn save_item(&self, key: &str, value: Vec<u8>) -> PlatformFuture<Result<(), StorageError>> {
        self.run_call(|| self.inner.save_item(key, value))
    }

    fn remove_item(&self, key: &str) -> PlatformFuture<Result<(), StorageError>> {
        self.run_call(|| self.inner.remove_item(key))
    }

    fn show_unsaved_code(
        &self,
        code: &RecoveryCode,
        error: StorageError,
    ) -> Result<(), StorageError> {
        self.inner.show_unsaved_code(code, error)
    }

    fn report_warning(&self, message: &str) {
        self.inner.report_warning(message);
    }
}
