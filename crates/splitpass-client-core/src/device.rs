//! What a device remembers about one account between operations.

use splitpass_crypto::SigningKey;
use splitpass_protocol::encoding::{DecodeError, decode, encode};
use zeroize::Zeroizing;

use super::RecoveryCode;

type StoredState = (Option<[u8; 32]>, Option<[u8; 32]>, bool);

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
    /// Admits a device without a device key to the reserved part. It is never saved.
    pub recovery_code: Option<RecoveryCode>,
}

impl DeviceState {
    /// Returns the bytes to save. They are secret, but give no test of the password.
    pub fn encode(&self) -> Zeroizing<Vec<u8>> {
        let get_seed = |key: &Option<SigningKey>| key.as_ref().map(|key| *key.expose_seed());
        let state: Zeroizing<StoredState> = Zeroizing::new((
            get_seed(&self.device_key),
            get_seed(&self.pending_device_key),
            self.failed_on_partial_answers,
        ));
        Zeroizing::new(encode(&*state))
    }

    /// Reverses [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let state: Zeroizing<StoredState> = Zeroizing::new(decode(bytes)?);
        Ok(Self {
            device_key: state.0.as_ref().map(SigningKey::from_seed),
            pending_device_key: state.1.as_ref().map(SigningKey::from_seed),
            failed_on_partial_answers: state.2,
            recovery_code: None,
        })
    }

    /// Keeps `key` as the only device key.
    pub(super) fn set_device_key(&mut self, key: Option<SigningKey>) {
        self.device_key = key;
        self.pending_device_key = None;
    }
}
