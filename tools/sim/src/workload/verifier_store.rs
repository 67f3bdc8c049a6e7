//! The store that a verifier with a static key needs.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_verifier::{
    Client, ExchangeKey, ExpiringStore, StoreFuture, Verifier, VerifierConfig,
};

/// Forgets each entry as early as [`ExpiringStore`] allows.
struct VerifierStore {
    client: Client,
    /// Each value with its expiry on the monotonic clock of `client`.
    entries: Mutex<BTreeMap<String, (String, Duration)>>,
}

/// Returns a verifier with `application_key`, which has a store of its own.
pub fn create_static_key_verifier(client: Client, application_key: ExchangeKey) -> Verifier {
    let store = Arc::new(VerifierStore { client: client.clone(), entries: Mutex::default() });
    let (application_key, store) = (Some(application_key), Some(store as _));
    Verifier::new(client, VerifierConfig { application_key, store, ..Default::default() })
}

impl VerifierStore {
    fn access_entry<T: Send + 'static>(
        &self,
        key: &str,
        access: impl FnOnce(&mut BTreeMap<String, (String, Duration)>, Duration) -> T,
    ) -> StoreFuture<T> {
        let (mut entries, now) =
            (self.entries.lock(), self.client.get_platform().get_monotonic_time());
        if entries.get(key).is_some_and(|(_, expiry)| now >= *expiry) {
            entries.remove(key);
        }
        Box::pin(ready(Ok(access(&mut entries, now))))
    }
}

impl ExpiringStore for VerifierStore {
    fn add(&self, key: &str, value: &str, lifetime: Duration) -> StoreFuture<bool> {
        self.access_entry(key, |entries, now| {
            let is_new = !entries.contains_key(key);
            entries.entry(key.to_owned()).or_insert((value.to_owned(), now + lifetime));
            is_new
        })
    }

    fn get(&self, key: &str) -> StoreFuture<Option<String>> {
        self.access_entry(key, |entries, _| entries.get(key).map(|(value, _)| value.clone()))
    }

    fn delete(&self, key: &str) -> StoreFuture<bool> {
        self.access_entry(key, |entries, _| entries.remove(key).is_some())
    }
}
