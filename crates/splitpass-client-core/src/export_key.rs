//! Passes a credential's export key on to the next credential.
//!
//! Releases up to `dd16367` encrypted the backup under the export key. Only the device key's seed has
//! room for that, so such a change hides it there, under a pad from its own export key.

use splitpass_crypto::{SigningKey, SymmetricKey, Zeroizing};

use super::login::Proof;

/// Returns the device key of a credential with `export_key` that passes `previous_export_key` on.
/// Without `export_key`, it is as unpredictable as a random one.
pub(super) fn derive_device_key(
    export_key: &SymmetricKey,
    previous_export_key: &SymmetricKey,
) -> SigningKey {
    SigningKey::from_seed(&apply_pad(export_key, previous_export_key.expose_secret()))
}

/// Reverses [`derive_device_key`]. A credential that passes no key on gives a random one.
pub(super) fn recover_previous_export_key(proof: &Proof) -> Option<SymmetricKey> {
    let (export_key, device_key) = (proof.envelope.get_export_key(), proof.unwrap_device_key()?);
    Some(SymmetricKey::from_bytes(&apply_pad(&export_key, device_key.expose_seed())))
}

fn apply_pad(export_key: &SymmetricKey, bytes: &[u8; 32]) -> Zeroizing<[u8; 32]> {
    let pad = export_key.derive("splitpass/6/previous-export-key", &[]);
    Zeroizing::new(std::array::from_fn(|offset| bytes[offset] ^ pad.expose_secret()[offset]))
}
