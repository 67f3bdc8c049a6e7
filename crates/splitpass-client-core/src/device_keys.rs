//! The device keys that may be the account's, and their storage without a lock.
//!
//! A key is added before its write is sent, and removed only on proof of the credential at its
//! version or a later one.
//!
//! A [`crate::Storage`] has no atomic update, so an operation that loaded an item before another
//! one's save can overwrite it. The set therefore has two copies. An operation saves one copy at a
//! time, from the union of both, and loads both again until each has its changes. An outdated save
//! then replaces only one copy, and its author reads the other before it saves again. Two such saves
//! can lose a key, which [`crate::key_log`] then has.

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join;
use splitpass_crypto::{Digest, SigningKey};
use zeroize::Zeroize;

use super::StorageError;
use super::items::Items;

const COPY_EXTENSIONS: [&str; 2] = ["keys0", "keys1"];
/// Two operations can undo each other's changes to an obsolete key.
const MAX_SAVE_COUNT: usize = 8;

/// Device keys, each with the latest account version at which it is known or expected to be valid.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeviceKeys(Vec<Entry>);

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Entry {
    version: u64,
    seed: [u8; 32],
}

/// What one operation has learned.
#[derive(Default)]
pub(super) struct KeyChanges {
    /// The version that its write is authorized for, and that write's key.
    pub candidate: Option<(u64, SigningKey)>,
    /// A committed version and its key, which is `None` for a deletion.
    pub current: Option<(u64, Option<SigningKey>)>,
}

impl DeviceKeys {
    /// Returns the keys in the order of their insertion.
    pub(super) fn list_keys(&self) -> Vec<SigningKey> {
        self.0.iter().map(|entry| SigningKey::from_seed(&entry.seed)).collect()
    }

    pub(super) fn count_keys(&self) -> usize {
        self.0.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn insert(&mut self, version: u64, seed: &[u8; 32]) {
        if let Some(entry) = self.0.iter_mut().find(|entry| entry.seed == *seed) {
            entry.version = entry.version.max(version);
            return;
        }
        self.0.push(Entry { version, seed: *seed });
    }

    pub(super) fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|entry| self.insert(entry.version, &entry.seed));
    }

    /// Returns `other` without the keys that are older than every key here, and so obsolete.
    pub(super) fn select_recent(&self, mut other: Self) -> Self {
        let min_version = self.0.iter().map(|entry| entry.version).min();
        other.0.retain(|entry| Some(entry.version) >= min_version);
        other
    }

    /// Removes the keys of `version` and earlier ones, except `kept_key`.
    pub(super) fn remove_up_to(&mut self, version: u64, kept_key: Option<&SigningKey>) {
        let kept_seed = kept_key.map(SigningKey::expose_seed);
        self.0.retain(|entry| entry.version > version || Some(&entry.seed) == kept_seed);
    }

    /// Returns the stored keys of the account `name`.
    pub(super) async fn load(items: &Items, name: &Digest) -> Result<Self, StorageError> {
        let [mut keys, other] = load_copies(items, name).await?;
        keys.merge(&other);
        Ok(keys)
    }
}

impl KeyChanges {
    /// Applies the changes to both stored copies of the account `name`.
    pub async fn save(&self, items: &Items, name: &Digest) -> Result<(), StorageError> {
        if self.candidate.is_none() && self.current.is_none() {
            return Ok(());
        }
        for _ in 0..MAX_SAVE_COUNT {
            let copies = load_copies(items, name).await?;
            let Some(index) = copies.iter().position(|copy| self.apply(copy.clone()) != *copy)
            else {
                break;
            };
            let [mut keys, other] = copies;
            keys.merge(&other);
            items.save(name, COPY_EXTENSIONS[index], &self.apply(keys)).await?;
        }
        Ok(())
    }

    fn apply(&self, mut keys: DeviceKeys) -> DeviceKeys {
        if let Some((version, key)) = &self.candidate {
            keys.insert(*version, key.expose_seed());
        }
        if let Some((version, key)) = &self.current {
            keys.remove_up_to(*version, key.as_ref());
            key.iter().for_each(|key| keys.insert(*version, key.expose_seed()));
        }
        keys
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.seed.zeroize();
    }
}

impl std::fmt::Debug for DeviceKeys {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "DeviceKeys(<{} redacted>)", self.0.len())
    }
}

async fn load_copies(items: &Items, name: &Digest) -> Result<[DeviceKeys; 2], StorageError> {
    let [first, second] = COPY_EXTENSIONS.map(|extension| items.load(name, extension));
    let (first, second) = try_join(first, second).await?;
    Ok([first.unwrap_or_default(), second.unwrap_or_default()])
}
