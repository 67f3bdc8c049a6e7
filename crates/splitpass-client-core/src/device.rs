//! What a device remembers about one account between operations.

use splitpass_crypto::SigningKey;
use splitpass_protocol::encoding::{DecodeError, decode};
use splitpass_protocol::transport::PriorityToken;
use zeroize::Zeroizing;

use super::{Client, RecoveryCode, Storage, Username};

/// Version 1 has no priority token.
const FORMAT_VERSION: u8 = 2;

/// The fields of every version.
type StoredKeys = (Option<[u8; 32]>, Option<[u8; 32]>, bool);

/// One account's state on one device. A client keeps it in its [`Storage`]. A caller that passes
/// its own must save it after each operation, even a failed one.
#[derive(Clone, Debug, Default)]
pub struct DeviceState {
    /// Admits logins to the reserved part of the guess limit.
    pub device_key: Option<SigningKey>,
    /// The device key of a write whose outcome is unknown.
    pub pending_device_key: Option<SigningKey>,
    /// Whether the previous login failed before all operators had answered.
    pub failed_on_partial_answers: bool,
    /// From the last login. Overloaded operators serve the next one first.
    pub priority_token: Option<PriorityToken>,
    /// Admits a device without a device key to the reserved part. It is never saved.
    pub recovery_code: Option<RecoveryCode>,
}

/// The state of one operation: the caller's own, or else the one in the client's storage.
pub(super) enum Device<'a> {
    Provided(&'a mut DeviceState),
    Stored(Box<StoredDevice<'a>>),
}

pub(super) struct StoredDevice<'a> {
    storage: Option<&'a dyn Storage>,
    key: String,
    initial_state: DeviceState,
    state: DeviceState,
}

impl Client {
    /// Returns `provided`, or else the stored state of `username`.
    pub(super) async fn open_device<'a>(
        &'a self,
        username: &Username,
        provided: Option<&'a mut DeviceState>,
    ) -> Device<'a> {
        if let Some(state) = provided {
            return Device::Provided(state);
        }
        let (cluster_id, storage) = (*self.get_cluster().get_id(), self.storage.as_deref());
        let key = format!("{cluster_id}/{}.device", username.derive_account(&cluster_id));
        let state = match storage {
            Some(storage) => load_state(storage, &key).await,
            None => DeviceState::default(),
        };
        Device::Stored(Box::new(StoredDevice { storage, key, initial_state: state.clone(), state }))
    }
}

impl Device<'_> {
    pub fn get_state(&mut self) -> &mut DeviceState {
        match self {
            Self::Provided(state) => state,
            Self::Stored(device) => &mut device.state,
        }
    }

    /// Saves a stored state that has changed. A failure is only a warning, because the next login
    /// obtains the device key again.
    pub async fn save(&self) {
        let Self::Stored(device) = self else { return };
        let StoredDevice { storage: Some(storage), key, initial_state, state } = &**device else {
            return;
        };
        let bytes = state.encode();
        if bytes == initial_state.encode()
            || (state.has_same_keys(initial_state)
                && !load_state(*storage, key).await.has_same_keys(initial_state))
        {
            return;
        }
        if let Err(error) = storage.save_item(key, bytes.to_vec()).await {
            storage.report_warning(&format!("cannot save the device key: {error}"));
        }
    }
}

/// An unreadable item counts as a new device.
async fn load_state(storage: &dyn Storage, key: &str) -> DeviceState {
    let error = match storage.load_item(key).await {
        Ok(None) => return DeviceState::default(),
        Ok(Some(bytes)) => match DeviceState::decode(&Zeroizing::new(bytes)) {
            Ok(state) => return state,
            Err(error) => error.to_string(),
        },
        Err(error) => error.0,
    };
    storage.report_warning(&format!("ignoring the device key in {key}: {error}"));
    DeviceState::default()
}

impl DeviceState {
    /// Returns the bytes to save. They are secret, but give no test of the password.
    pub fn encode(&self) -> Zeroizing<Vec<u8>> {
        let mut bytes = Zeroizing::new(Vec::with_capacity(256));
        let state = (FORMAT_VERSION, &*self.get_stored_keys(), &self.priority_token);
        borsh::to_writer(&mut *bytes, &state).expect("writing to a Vec cannot fail");
        bytes
    }

    /// Reverses [`Self::encode`], also that of earlier releases.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (state, priority_token): (StoredKeys, _) = match bytes.split_first() {
            Some((&FORMAT_VERSION, body)) => borsh::from_slice(body)
                .map_err(|error| DecodeError::Malformed(error.to_string()))?,
            _ => (decode(bytes)?, None),
        };
        let state = Zeroizing::new(state);
        Ok(Self {
            device_key: state.0.as_ref().map(SigningKey::from_seed),
            pending_device_key: state.1.as_ref().map(SigningKey::from_seed),
            failed_on_partial_answers: state.2,
            priority_token,
            recovery_code: None,
        })
    }

    /// Returns whether the saved fields differ from those of `other` in the priority token at most.
    ///
    /// Every login changes the token. Such a state must not replace one that a concurrent operation
    /// has saved, which may hold a newer device key.
    pub fn has_same_keys(&self, other: &Self) -> bool {
        self.get_stored_keys() == other.get_stored_keys()
    }

    fn get_stored_keys(&self) -> Zeroizing<StoredKeys> {
        let get_seed = |key: &Option<SigningKey>| key.as_ref().map(|key| *key.expose_seed());
        let (key, pending_key) = (get_seed(&self.device_key), get_seed(&self.pending_device_key));
        Zeroizing::new((key, pending_key, self.failed_on_partial_answers))
    }

    /// Keeps `key` as the only device key.
    pub(super) fn set_device_key(&mut self, key: Option<SigningKey>) {
        self.device_key = key;
        self.pending_device_key = None;
    }
}
