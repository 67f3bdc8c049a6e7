//! The hash functions of the OPRF: RFC 9497 mode 0 with the suite ristretto255-SHA512.

use sha2::{Digest as _, Sha512};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::CryptoError;
use crate::backend::{Base, Hash, Messages};
use crate::secret::redact_debug;

/// Maximum length of an OPRF input, in bytes.
pub const MAX_OPRF_INPUT_LENGTH: usize = u16::MAX as usize;

const HASH_TO_GROUP_TAG: &[u8] = b"HashToGroup-OPRFV1-\x00-ristretto255-SHA512";

/// The OPRF's output. It must reach storage or the network only through [`crate::stretch`].
///
/// Equality is evaluated in constant time.
#[derive(Clone)]
pub struct OprfOutput(Zeroizing<Hash>);

redact_debug!(OprfOutput);

impl OprfOutput {
    /// Wraps an output that was transferred, such as into a browser worker.
    pub fn from_bytes(bytes: &[u8; 64]) -> Self {
        Self(Zeroizing::new(*bytes))
    }

    /// Returns the Argon2id input.
    pub fn expose_secret(&self) -> &[u8; 64] {
        &self.0
    }
}

impl PartialEq for OprfOutput {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&*other.0).into()
    }
}

impl Eq for OprfOutput {}

/// An OPRF input whose length fits the two-byte prefix.
#[derive(Clone)]
pub(crate) struct OprfInput(Zeroizing<Vec<u8>>);

impl OprfInput {
    pub(crate) fn new(input: &[u8]) -> Result<Self, CryptoError> {
        if input.len() > MAX_OPRF_INPUT_LENGTH {
            return Err(CryptoError::InputTooLong(input.len()));
        }
        Ok(Self(Zeroizing::new(input.to_vec())))
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn hash_to_group(&self) -> Base {
        Base::Uniform(expand_messages(&[[&self.0, &[]]], HASH_TO_GROUP_TAG)[0])
    }

    /// Applies the final hash of RFC 9497's `Finalize` to the unblinded `element`.
    pub(crate) fn finalize(&self, element: &[u8; 32]) -> OprfOutput {
        let hasher = Sha512::new()
            .chain_update((self.0.len() as u16).to_be_bytes())
            .chain_update(&*self.0)
            .chain_update([0, 32])
            .chain_update(element)
            .chain_update("Finalize");
        OprfOutput(Zeroizing::new(hasher.finalize().into()))
    }
}

/// Applies RFC 9380's `expand_message_xmd` with a 64-byte output to each two-part message.
pub(crate) fn expand_messages(messages: &[[&[u8]; 2]], tag: &[u8]) -> Zeroizing<Vec<Hash>> {
    let tag_length = [tag.len() as u8];
    let first_blocks = Messages::build(messages, |[head, tail], add_message| {
        add_message(&[&[0; 128], head, tail, &[0, 64, 0], tag, &tag_length]);
    })
    .compute_hashes();
    Messages::build(&*first_blocks, |block, add_message| {
        add_message(&[block, &[1], tag, &tag_length]);
    })
    .compute_hashes()
}
