//! What a device remembers about one account between operations.

use splitpass_crypto::SigningKey;
use splitpass_protocol::encoding::{DecodeError, decode};
use splitpass_protocol::transport::PriorityToken;
use zeroize::Zeroizing;

use super::RecoveryCode;

/// Version 1 has no priority token.
const FORMAT_VERSION: u8 = 2;

/// The fields of every version.
type StoredKeys = (Option<[u8; 32]>, Option<[u8; 32]>, bool);

/// One account's state on one device. Load it before an operation, and save it afterwards even if
/// the operation failed.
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
