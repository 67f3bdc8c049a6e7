//! Setting a password: the client deals a credential without any operator's help.

use rand_core::CryptoRng;
use zeroize::Zeroizing;

use crate::backend::GroupBatch;
use crate::commitment::COMMITMENT_LENGTH;
use crate::opaque::{Identities, RandomizedPassword};
use crate::oprf::OprfInput;
use crate::secret::{draw_bytes, draw_scalar, redact_debug};
use crate::share::Polynomials;
use crate::wire::{concatenate, get_array};
use crate::{
    CryptoError, DealingCommitment, OPERATOR_COUNT, OpaqueRecord, OperatorIndex, OprfOutput, Share,
    SigningKey, StretchedOutput, SymmetricKey, WrappedDeviceKey,
};

/// A fresh OPRF key and its value at the new password.
///
/// The steps are [`Self::new`], [`crate::stretch`] and [`Self::finish`].
pub struct Dealer {
    polynomials: Polynomials,
    envelope_nonce: [u8; 32],
    oprf_output: OprfOutput,
}

/// The result of setting a password.
#[derive(Clone)]
pub struct NewCredential {
    /// The OPAQUE record, which every operator stores.
    pub record: OpaqueRecord,
    /// The first 32 bytes of the OPAQUE export key, for [`wrap_device_key`].
    pub export_key: SymmetricKey,
    /// The operators' shares in index order, for [`crate::seal_shares`].
    pub shares: [Share; OPERATOR_COUNT],
}

redact_debug!(Dealer, NewCredential);

/// Encrypts `device_key` under a credential's export key. Wrap only one key per credential.
pub fn wrap_device_key(export_key: &SymmetricKey, device_key: &SigningKey) -> WrappedDeviceKey {
    let key = derive_wrapping_key(export_key);
    WrappedDeviceKey(*get_array(&key.encrypt_with_nonce(&[0; _], &[], device_key.expose_seed()), 0))
}

/// Reverses [`wrap_device_key`].
pub fn unwrap_device_key(
    export_key: &SymmetricKey,
    wrapped_key: &WrappedDeviceKey,
) -> Result<SigningKey, CryptoError> {
    let seed = derive_wrapping_key(export_key).decrypt_with_nonce(&[0; _], &[], &wrapped_key.0)?;
    Ok(SigningKey::from_seed(get_array(&seed, 0)))
}

impl Dealer {
    /// Draws an OPRF key, commits to its shares and evaluates the OPRF at `oprf_input` locally.
    pub fn new(
        oprf_input: &[u8],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Self, CryptoError> {
        let polynomials = Polynomials(std::array::from_fn(|_| *draw_scalar(rng)));
        let commitment = DealingCommitment::new(|operator| polynomials.compute_share(operator));
        let mut nonce: [u8; 32] = *draw_bytes(rng);
        nonce[..COMMITMENT_LENGTH].copy_from_slice(&commitment.compute_nonce_start());
        Self::with_randomness(oprf_input, polynomials, &nonce)
    }

    /// Replaces the commitment to the shares by `envelope_nonce`, for tests of credentials without one.
    pub fn with_envelope_nonce(self, envelope_nonce: [u8; 32]) -> Self {
        Self { envelope_nonce, ..self }
    }

    /// Returns the input of [`crate::stretch`].
    pub fn get_oprf_output(&self) -> &OprfOutput {
        &self.oprf_output
    }

    /// Makes a login to the result of [`Self::finish`] reveal `key`.
    pub fn set_inherited_key(&mut self, stretched: &StretchedOutput, key: &crate::InheritedKey) {
        let password = RandomizedPassword::new(&self.oprf_output, stretched);
        key.write_to_nonce(&mut self.envelope_nonce, &password);
    }

    /// Builds the record, whose envelope is bound to `cluster_id`, and deals the shares.
    pub fn finish(&self, stretched: &StretchedOutput, cluster_id: &[u8; 32]) -> NewCredential {
        self.finish_with_identities(stretched, cluster_id, Identities::default())
    }

    pub(crate) fn with_randomness(
        oprf_input: &[u8],
        polynomials: Polynomials,
        envelope_nonce: &[u8; 32],
    ) -> Result<Self, CryptoError> {
        let input = OprfInput::new(oprf_input)?;
        let mut batch = GroupBatch::with_capacity(1);
        let hashed_input = batch.add_base(input.hash_to_group());
        batch.add_sum(&[(&polynomials.0[0], hashed_input)]);
        let element = Zeroizing::new(batch.compute()[0].expect("a hashed base is valid"));
        let oprf_output = input.finalize(&element);
        Ok(Self { polynomials, envelope_nonce: *envelope_nonce, oprf_output })
    }

    pub(crate) fn finish_with_identities(
        &self,
        stretched: &StretchedOutput,
        cluster_id: &[u8; 32],
        identities: Identities<'_>,
    ) -> NewCredential {
        let password = RandomizedPassword::new(&self.oprf_output, stretched);
        let contents = password.derive_envelope(&self.envelope_nonce, cluster_id, identities);
        let (masking_key, envelope) = (password.derive_masking_key(), &contents.response[32..]);
        NewCredential {
            record: OpaqueRecord(concatenate(&[&contents.public_key, &*masking_key, envelope])),
            export_key: SymmetricKey::from_bytes(get_array(&contents.export_key, 0)),
            shares: OperatorIndex::ALL.map(|operator| self.polynomials.compute_share(operator)),
        }
    }
}

fn derive_wrapping_key(export_key: &SymmetricKey) -> SymmetricKey {
    export_key.derive("splitpass-v1 device-key-wrap", &[])
}
