//! Verifies a Splitpass login in an application's back end, and derives its session key.
//!
//! ```
//! use splitpass_verifier::{Challenge, Client, LoginRequest, Verifier, VerifierConfig, VerifyError};
//!
//! # async fn run(client: Client, exchange: impl AsyncFn(Challenge) -> LoginRequest)
//! # -> Result<(), VerifyError> {
//! let config = VerifierConfig { audience: "shop".to_owned(), ..VerifierConfig::default() };
//! let verifier = Verifier::new(client, config);
//! // The user's client fetches a challenge, logs in, and returns a token and a proof.
//! let request = exchange(verifier.create_challenge().await?).await;
//! let subject = verifier.verify(&request).await?.get_subject();
//! # Ok(())
//! # }
//! ```
//!
//! A [`Verifier`] accepts each login once, refuses a password whose replacement was acknowledged,
//! and follows the operators' key rotations. No public type checks a token without those:
//!
//! ```compile_fail,E0432
//! use splitpass_verifier::OfflineVerifier;
//! ```
//!
//! The crate has no sockets, disk or clock. It reaches them through a [`Client`], which
//! `splitpass_client::create_client` returns, and an [`ExpiringStore`].

#![cfg_attr(target_arch = "wasm32", expect(clippy::arc_with_non_send_sync, reason = "one thread"))]

mod challenge;
mod clock;
mod derived_challenge;
mod error;
mod offline;
mod store;
mod updates;
mod verifier;

pub use splitpass_client_core::{Client, ClientError, ErrorCode, PlatformFuture, ThreadSafe};
pub use splitpass_crypto::{Digest, Element, ExchangeKey, SymmetricKey};
pub use splitpass_protocol::cluster::{
    Cluster, ClusterError, SignatureError, parse_application_key,
};
pub use splitpass_protocol::session::{
    Challenge, LEASE_DURATION, MalformedToken, Token, TokenSignature,
};
pub use splitpass_protocol::statement::SessionClaims;
pub use splitpass_protocol::{
    AccountId, AttemptId, ClusterId, Epochs, Nonce, OperatorIndex, Subject, Timestamp,
};

pub use self::error::VerifyError;
pub use self::offline::{DEFAULT_CLOCK_TOLERANCE, VerifiedSession};
pub use self::store::{ExpiringStore, StoreError, StoreFuture};
pub use self::updates::MAX_CLUSTER_AGE;
pub use self::verifier::{CheckOptions, LoginRequest, Verifier, VerifierConfig};

/// For this repository's programs and tests. It is no stable interface, and decides no login.
#[doc(hidden)]
pub mod internal {
    pub use crate::challenge::CHALLENGE_LIFETIME;
    pub use crate::derived_challenge::read_creation_time;
    pub use crate::offline::OfflineVerifier;
}
