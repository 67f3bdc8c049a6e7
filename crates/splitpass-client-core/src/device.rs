//! What a device remembers about one account between operations.
//!
//! | Item | Contents |
//! |---|---|
//! | `ACCOUNT_ID.device` | The [`DeviceState`] without its `versioned_keys`. Most logins replace it. |
//! | `ACCOUNT_ID.keys0`, `ACCOUNT_ID.keys1` | The [`DeviceKeys`], which overlapping operations keep |

use futures::future::join;
use splitpass_crypto::{Digest, SigningKey};
use splitpass_protocol::encoding::{DecodeError, decode};
use splitpass_protocol::transport::PriorityToken;
use zeroize::Zeroizing;

use super::device_keys::{DeviceKeys, KeyChanges};
use super::items::{Items, log_failure};
use super::{Client, RecoveryCode, StorageError, Username, key_log};

/// Version 1 has no priority token.
const FORMAT_VERSION: u8 = 2;
/// The version of a state with `versioned_keys`.
const EXTENDED_FORMAT_VERSION: u8 = 3;

/// The fields of every version.
type StoredKeys = (Option<[u8; 32]>, Option<[u8; 32]>, bool);

/// One account's state on one device. A client keeps it in its [`crate::Storage`]. A caller that
/// passes its own must save it after each operation, even a failed one.
#[derive(Clone, Debug, Default)]
pub struct DeviceState {
    /// Admits logins to the reserved part of the guess limit.
    pub device_key: Option<SigningKey>,
    /// The device key of the last write that may still take effect.
    pub pending_device_key: Option<SigningKey>,
    /// The device keys of all writes that may still take effect.
    pub versioned_keys: DeviceKeys,
    /// Whether the previous login failed before all operators had answered.
    pub failed_on_partial_answers: bool,
    /// From the last login. Overloaded operators serve the next one first.
    pub priority_token: Option<PriorityToken>,
    /// Admits a device without a device key to the reserved part. It is never saved.
    pub recovery_code: Option<RecoveryCode>,
}

/// The state of one operation: the caller's own, or else the one in the client's storage.
#[derive(Default)]
pub(super) struct Device<'a> {
    provided_state: Option<&'a mut DeviceState>,
    own_state: DeviceState,
    store: Option<DeviceStore>,
    changes: KeyChanges,
    has_committed_write: bool,
}

struct DeviceStore {
    items: Items,
    name: Digest,
    /// The item `.device` as this operation first loaded or last saved it, or `None` if the storage failed.
    saved_state: Option<DeviceState>,
}

impl Client {
    /// As [`Self::load_device`], and returns when the operation may compute.
    pub(super) async fn open_device<'a>(
        &self,
        username: &Username,
        provided: Option<&'a mut DeviceState>,
    ) -> Device<'a> {
        let device = self.load_device(username, provided).await;
        self.get_platform().wait_for_time_slice().await;
        device
    }

    /// Returns `provided`, or else the stored state of `username`.
    pub(super) async fn load_device<'a>(
        &self,
        username: &Username,
        provided: Option<&'a mut DeviceState>,
    ) -> Device<'a> {
        let Some(items) = Items::open(self).filter(|_| provided.is_none()) else {
            return Device::new(provided);
        };
        let name = Digest(username.derive_account(self.get_cluster().get_id()).0);
        let (saved_state, keys) =
            join(load_state(&items, &name), DeviceKeys::load(&items, &name)).await;
        let versioned_keys = log_failure(keys).unwrap_or_default();
        Device {
            own_state: DeviceState { versioned_keys, ..saved_state.clone().unwrap_or_default() },
            store: Some(DeviceStore { items, name, saved_state }),
            ..Device::default()
        }
    }
}

impl<'a> Device<'a> {
    /// Returns a device that uses no storage.
    pub fn new(provided_state: Option<&'a mut DeviceState>) -> Self {
        Self { provided_state, ..Self::default() }
    }

    pub fn get_state(&mut self) -> &mut DeviceState {
        self.provided_state.as_deref_mut().unwrap_or(&mut self.own_state)
    }

    /// Saves the `key` of a write that is authorized for `version`. The write is sent afterwards.
    pub async fn save_candidate_key(&mut self, version: u64, key: &SigningKey) {
        let state = self.get_state();
        state.versioned_keys.insert(version, key.expose_seed());
        state.pending_device_key = Some(key.clone());
        let previous = self.changes.candidate.replace((version, key.clone()));
        // On a slow disk, saving again could outlast every new authorization.
        if previous.is_none_or(|it| it.0 != version || it.1.expose_seed() != key.expose_seed()) {
            let store = self.store.as_ref().map(|store| (store.items.clone(), store.name));
            let Some((items, name)) = store else { return };
            let known_keys = self.own_state.versioned_keys.clone();
            let appending = key_log::append_key(&items, &name, version, key, &known_keys);
            log_failure(join(self.save(), appending).await.1);
        }
    }

    /// Adopts the keys of writes that outdated saves have removed. Returns whether there are any.
    pub async fn load_lost_keys(&mut self) -> bool {
        let Some(DeviceStore { items, name, .. }) = &self.store else { return false };
        let Some(keys) = log_failure(key_log::load_keys(items, name).await) else { return false };
        let known_count = self.own_state.list_keys().len();
        let keys = self.own_state.versioned_keys.select_recent(keys);
        self.own_state.versioned_keys.merge(&keys);
        self.own_state.list_keys().len() > known_count
    }

    /// Records that three operators hold `key` at `version`. The keys of later writes stay.
    pub fn record_current_key(&mut self, version: u64, key: Option<SigningKey>) {
        let state = self.get_state();
        state.versioned_keys.remove_up_to(version, None);
        state.pending_device_key = state.versioned_keys.list_keys().pop();
        state.device_key.clone_from(&key);
        self.changes.current = Some((version, key));
    }

    /// As [`Self::record_current_key`], for this operation's own write.
    pub fn record_commit(&mut self, version: u64, key: Option<SigningKey>) {
        self.record_current_key(version, key);
        self.has_committed_write = true;
    }

    /// Adopts the keys that other operations have stored meanwhile. Returns `false` only if it is
    /// certain that there are none.
    pub async fn load_concurrent_keys(&mut self) -> bool {
        let Some(DeviceStore { items, name, .. }) = &self.store else { return true };
        let Some(keys) = log_failure(DeviceKeys::load(items, name).await) else { return true };
        let known_count = self.own_state.list_keys().len();
        self.own_state.versioned_keys.merge(&keys);
        self.own_state.list_keys().len() != known_count
    }

    /// Saves the changes to a stored state. A failure is only a warning, because the next login
    /// obtains the device key again.
    pub async fn save(&mut self) {
        let Some(store) = &mut self.store else { return };
        let (items, name) = (store.items.clone(), store.name);
        let state = DeviceState { versioned_keys: DeviceKeys::default(), ..self.own_state.clone() };
        let (state_result, keys_result) = join(
            store.save_state(state, self.has_committed_write),
            self.changes.save(&items, &name),
        )
        .await;
        if let Err(error) = state_result.and(keys_result) {
            items.storage.report_warning(&format!("cannot save the device key: {error}"));
        }
    }
}

impl DeviceStore {
    /// Only a committed write replaces the keys that a concurrent operation has saved. The check is
    /// not atomic, so this item is merely the first guess among the [`DeviceKeys`].
    async fn save_state(
        &mut self,
        state: DeviceState,
        has_committed_write: bool,
    ) -> Result<(), StorageError> {
        let (Self { items, name, saved_state }, bytes) = (self, state.encode());
        let key = items.build_key(name, "device");
        let is_skipped = match &*saved_state {
            Some(saved_state) if bytes == saved_state.encode() => true,
            _ if has_committed_write => false,
            // The item that could not be read may hold the only key.
            None => state.device_key.is_none(),
            Some(saved_state) => (load_state(items, name).await)
                .map_or(state.device_key.is_none(), |stored| !stored.has_same_keys(saved_state)),
        };
        if !is_skipped {
            items.storage.save_item(&key, bytes.to_vec()).await?;
            *saved_state = Some(state);
        }
        Ok(())
    }
}

/// Returns `None` if the storage fails. An item that does not decode counts as a new device.
async fn load_state(items: &Items, name: &Digest) -> Option<DeviceState> {
    let key = items.build_key(name, "device");
    let (error, state) = match items.storage.load_item(&key).await {
        Ok(None) => return Some(DeviceState::default()),
        Ok(Some(bytes)) => match DeviceState::decode(&Zeroizing::new(bytes)) {
            Ok(state) => return Some(state),
            Err(error) => (error.to_string(), Some(DeviceState::default())),
        },
        Err(error) => (error.0, None),
    };
    items.storage.report_warning(&format!("ignoring the device key in {key}: {error}"));
    state
}

impl DeviceState {
    /// Returns the bytes to save. They are secret, but give no test of the password.
    pub fn encode(&self) -> Zeroizing<Vec<u8>> {
        // A reallocation would leave a copy of the keys.
        let capacity = 1024 + 40 * self.versioned_keys.count_keys();
        let mut bytes = Zeroizing::new(Vec::with_capacity(capacity));
        let fields = (&*self.get_stored_keys(), &self.priority_token);
        match &self.versioned_keys {
            keys if keys.is_empty() => borsh::to_writer(&mut *bytes, &(FORMAT_VERSION, fields)),
            keys => borsh::to_writer(&mut *bytes, &(EXTENDED_FORMAT_VERSION, fields, keys)),
        }
        .expect("writing to a Vec cannot fail");
        bytes
    }

    /// Reverses [`Self::encode`], also that of earlier releases.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let ((state, priority_token), versioned_keys): ((StoredKeys, _), _) =
            match bytes.split_first() {
                Some((&EXTENDED_FORMAT_VERSION, body)) => borsh::from_slice(body),
                Some((&FORMAT_VERSION, body)) => {
                    borsh::from_slice(body).map(|fields| (fields, DeviceKeys::default()))
                }
                _ => Ok(((decode(bytes)?, None), DeviceKeys::default())),
            }
            .map_err(|error| DecodeError::Malformed(error.to_string()))?;
        let state = Zeroizing::new(state);
        Ok(Self {
            device_key: state.0.as_ref().map(SigningKey::from_seed),
            pending_device_key: state.1.as_ref().map(SigningKey::from_seed),
            versioned_keys,
            failed_on_partial_answers: state.2,
            priority_token,
            recovery_code: None,
        })
    }

    /// Returns whether the device keys are those of `other`.
    ///
    /// A state whose keys an operation has left unchanged must not replace one that a concurrent
    /// operation has saved, which may hold a newer device key.
    pub fn has_same_keys(&self, other: &Self) -> bool {
        let (own, others) = (self.get_stored_keys(), other.get_stored_keys());
        own.0 == others.0 && own.1 == others.1 && self.versioned_keys == other.versioned_keys
    }

    /// Returns the distinct device keys, with the likeliest last.
    pub(super) fn list_keys(&self) -> Vec<SigningKey> {
        let mut keys = self.versioned_keys.list_keys();
        for key in [&self.pending_device_key, &self.device_key].into_iter().flatten() {
            keys.retain(|other| other.expose_seed() != key.expose_seed());
            keys.push(key.clone());
        }
        keys
    }

    fn get_stored_keys(&self) -> Zeroizing<StoredKeys> {
        let get_seed = |key: &Option<SigningKey>| key.as_ref().map(|key| *key.expose_seed());
        let (key, pending_key) = (get_seed(&self.device_key), get_seed(&self.pending_device_key));
        Zeroizing::new((key, pending_key, self.failed_on_partial_answers))
    }
}
