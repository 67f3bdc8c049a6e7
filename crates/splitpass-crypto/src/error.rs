//! The crate's error type.

use crate::{Argon2Profile, MAX_OPRF_INPUT_LENGTH, OperatorIndex};

/// Why a cryptographic operation failed. No variant contains a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum CryptoError {
    /// The named ristretto255 element is the identity or is not canonically encoded.
    #[error("the {0} is the identity or not a canonical ristretto255 element")]
    InvalidElement(&'static str),
    /// An operator's `KE2` holds an invalid element, or echoes the blinded element.
    #[error("the KE2 of operator {0} contains an invalid or reflected element")]
    InvalidAnswer(OperatorIndex),
    /// An interpolation was given two answers of one operator.
    #[error("operator {0} occurs more than once in the interpolated answers")]
    DuplicateOperator(OperatorIndex),
    /// A share's bytes are not two canonical scalars.
    #[error("the share does not consist of two canonical scalars")]
    InvalidShare,
    /// An Ed25519 public key is not on the curve or has small order.
    #[error("the Ed25519 public key is not a curve point of large order")]
    InvalidPublicSigningKey,
    /// An HPKE public key has small order.
    #[error("the X25519 public key has small order")]
    InvalidPublicSealingKey,
    /// A signature does not verify.
    #[error("the Ed25519 signature does not match the message and public key")]
    InvalidSignature,
    /// A ciphertext, its associated data or the key is wrong.
    #[error("the ciphertext does not match the key and associated data")]
    DecryptionFailed,
    /// The password is wrong, or the answers are not from one credential.
    #[error("the envelope does not open with the stretched OPRF output")]
    InvalidEnvelope,
    /// The MAC in a `KE2` or `KE3` does not verify.
    #[error("the handshake MAC does not match the transcript")]
    InvalidMac,
    /// The OPRF input does not fit its two-byte length prefix.
    #[error("the OPRF input has {0} bytes; the maximum is {MAX_OPRF_INPUT_LENGTH}")]
    InputTooLong(usize),
    /// The OPAQUE context does not fit its two-byte length prefix.
    #[error("the OPAQUE context has {0} bytes; the maximum is 65535")]
    ContextTooLong(usize),
    /// Argon2 parameters are illegal or exceed the limits of [`Argon2Profile::validate`].
    #[error(
        "the Argon2 parameters memory_kib={}, iterations={}, parallelism={} are out of range",
        .0.memory_kib, .0.iterations, .0.parallelism
    )]
    InvalidArgon2Profile(Argon2Profile),
}
