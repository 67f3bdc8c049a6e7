//! Threshold OPRF (3HashTDH), OPAQUE-3DH and share sealing over ristretto255 and SHA-512.
//!
//! The crate has no I/O, clock or global random number generator. Contexts and associated data are
//! opaque byte strings that the caller builds. `docs/internals/cryptography.md` specifies the exact bytes.
//!
//! - Setting a password: [`Dealer`], [`stretch`], [`seal_shares`].
//! - Logging in, client: [`ClientLogin`], [`stretch`].
//! - Logging in, operator: [`evaluate_batch`], [`ServerHandshake`], [`sign_batch`].
//! - Giving an operator the shares that it has lost: [`ShareRecovery`], [`DealingCommitment`].
//! - Sealing requests: [`encapsulate_batch`], [`decapsulate_batch`].

mod account_key;
mod aead;
mod backend;
mod channel;
mod client;
mod commitment;
mod dealer;
mod error;
mod exchange;
mod fake;
mod hash;
mod inherited_key;
mod memoization;
mod opaque;
mod operator;
mod oprf;
mod recovery;
mod sealing;
mod secret;
mod server;
mod share;
mod signing;
mod stretch;
mod symmetric;
#[cfg(test)]
mod vectors;
mod wire;
mod x25519;

pub use account_key::{AccountKeyId, AccountRootKey, WrappedRootKey};
pub use backend::Backend;
#[cfg(feature = "fuzzing")]
pub use backend::differential::compare_backends;
pub use channel::{ChannelKeys, DecapsulationJob, decapsulate_batch, encapsulate_batch};
pub use client::{
    Answer, ClientLogin, ClientSession, KeyExchange, OpenedEnvelope, is_on_polynomial,
};
pub use commitment::{DealingCommitment, commit_to_shares};
pub use dealer::{Dealer, NewCredential, unwrap_device_key, wrap_device_key};
pub use error::CryptoError;
pub use exchange::{ExchangeKey, validate_element};
pub use fake::FakeCredential;
pub use hash::{compute_digest, compute_digests};
pub use inherited_key::InheritedKey;
pub use operator::{InvalidOperatorIndex, OPERATOR_COUNT, OperatorIndex, THRESHOLD};
pub use oprf::{MAX_OPRF_INPUT_LENGTH, OprfOutput};
pub use recovery::{HelperSet, PairKey, ShareProof, ShareRecovery, TermWriter};
pub use sealing::{SealingKey, seal, seal_shares, validate_sealing_key};
pub use server::{ServerHandshake, StartJob, StartOutput, evaluate_batch};
pub use share::Share;
pub use signing::{SignJob, SigningKey, VerifyJob, VerifyingKey, sign_batch, verify_batch};
pub use stretch::{
    Argon2Profile, StretchedOutput, decrypt_with_passphrase, encrypt_with_passphrase, stretch,
};
pub use symmetric::SymmetricKey;
pub use wire::*;
pub use x25519::{X25519Job, X25519Output, exchange_x25519_batch};
pub use zeroize::Zeroizing;

#[doc(hidden)]
pub mod macro_support {
    pub use hex;
}
