//! Verifies a Splitpass login in an application's back end, and derives its session key.
//!
//! The client sends a [`Token`] and a proof. [`Verifier::verify`] checks them locally.
//!
//! # Replay
//!
//! A token and its proof stay valid until the token expires, so accept each pair once. Either issue
//! a random [`Nonce`] per login, pass it as `expected_nonce` and delete it on first use; or remember
//! [`SessionClaims::attempt`] until [`VerifiedSession::get_expiry`]. A new [`ExchangeKey`] per login
//! also gives the session key forward secrecy.
//!
//! # Revocation and key rotation
//!
//! [`VerifiedSession::check_revocation`] asks three operators whether the password is still current.
//! A [`Verifier`] learns of new and retired keys by itself. An [`OfflineVerifier`] does not.

mod refreshing;

use std::sync::Arc;
use std::time::Duration;

use splitpass_crypto::SymmetricKey;
pub use splitpass_crypto::{Digest, ExchangeKey};
use splitpass_protocol::client::{Client, ClientError};
pub use splitpass_protocol::cluster::{Cluster, parse_application_key};
use splitpass_protocol::cluster::{KeyPolicy, SignatureError};
pub use splitpass_protocol::session::Token;
use splitpass_protocol::session::{MalformedToken, derive_session_key, verify_proof};
use splitpass_protocol::statement::Certified;
pub use splitpass_protocol::statement::SessionClaims;
pub use splitpass_protocol::{Nonce, Subject, Timestamp};

pub use self::refreshing::{MAX_CLUSTER_AGE, Verifier};

/// How far a token may be ahead of the verifier's clock, or past its expiry. A login's timestamp is
/// its client's, which operators accept within 30 s of their own time.
pub const DEFAULT_CLOCK_TOLERANCE: Duration = Duration::from_secs(35);

/// Verifies tokens against one fixed `cluster.json`, without the network. Prefer [`Verifier`].
///
/// It accepts keys that the operators have since retired. Build a new one from
/// [`Client::update_cluster`] every minute, and when [`VerifyError::may_need_cluster_update`].
#[derive(Clone, Debug)]
pub struct OfflineVerifier {
    cluster: Arc<Cluster>,
    audience: String,
    clock_tolerance: Duration,
}

/// A login that three operators signed, presented by the holder of its session key.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct VerifiedSession {
    /// The claims and their signatures.
    pub certified: Certified<SessionClaims>,
    /// The key that the client also holds, and that no operator learns.
    pub session_key: SymmetricKey,
    expiry: Timestamp,
}

/// Why a token was rejected. Treat every variant as a failed login.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum VerifyError {
    /// The token is not in the encoding that operators produce.
    #[error(transparent)]
    Malformed(#[from] MalformedToken),
    /// Another cluster issued the token.
    #[error("the token was issued by another cluster")]
    WrongCluster,
    /// The token is for another application.
    #[error("the token's audience is {0:?}")]
    WrongAudience(String),
    /// The token answers another challenge.
    #[error("the token's nonce is not the expected one")]
    WrongNonce,
    /// The token was issued later than the verifier's time plus the tolerance.
    #[error("the token is issued {} s ahead of the verifier's clock", .0.as_secs())]
    NotYetValid(Duration),
    /// The token expired earlier than the verifier's time minus the tolerance.
    #[error("the token expired {} s ago", .0.as_secs())]
    Expired(Duration),
    /// Three distinct operators have not signed the token with active keys.
    #[error(transparent)]
    Signature(#[from] SignatureError),
    /// The sender does not hold the session key, or used another application key.
    #[error("the proof does not match the token and the application key")]
    InvalidProof,
}

impl OfflineVerifier {
    /// Creates a verifier with [`DEFAULT_CLOCK_TOLERANCE`].
    pub fn new(cluster: Arc<Cluster>, audience: impl Into<String>) -> Self {
        Self { cluster, audience: audience.into(), clock_tolerance: DEFAULT_CLOCK_TOLERANCE }
    }

    /// Replaces the clock tolerance.
    #[must_use]
    pub fn with_clock_tolerance(self, clock_tolerance: Duration) -> Self {
        Self { clock_tolerance, ..self }
    }

    /// As [`Verifier::verify`], with the keys that this verifier was created with.
    pub fn verify(
        &self,
        token: &Token,
        proof: &Digest,
        application_key: &ExchangeKey,
        expected_nonce: Option<&Nonce>,
        now: Timestamp,
    ) -> Result<VerifiedSession, VerifyError> {
        let certified = token.decode()?;
        let claims = &certified.statement;
        let [issued_at, expires_at] = [claims.issued_at, claims.expires_at]
            .map(|seconds| Timestamp(0) + Duration::from_secs(seconds));
        let expiry = expires_at + self.clock_tolerance;
        if claims.cluster_id != *self.cluster.get_id() {
            return Err(VerifyError::WrongCluster);
        } else if claims.audience != self.audience {
            return Err(VerifyError::WrongAudience(claims.audience.clone()));
        } else if expected_nonce.is_some_and(|nonce| *nonce != claims.nonce) {
            return Err(VerifyError::WrongNonce);
        } else if issued_at > now + self.clock_tolerance {
            return Err(VerifyError::NotYetValid(issued_at.abs_diff(now)));
        } else if now >= expiry {
            return Err(VerifyError::Expired(expires_at.abs_diff(now)));
        }
        self.cluster.verify_quorum(&certified, KeyPolicy::Active)?;

        let shared_secret = (application_key.diffie_hellman(&claims.client_key))
            .map_err(|_| VerifyError::InvalidProof)?;
        let session_key =
            derive_session_key(&shared_secret, &application_key.get_public_key(), claims);
        if !verify_proof(&session_key, proof) {
            return Err(VerifyError::InvalidProof);
        }
        Ok(VerifiedSession { certified, session_key, expiry })
    }
}

impl VerifiedSession {
    /// Returns the user's identity. It survives password changes and is never reused.
    pub fn get_subject(&self) -> Subject {
        self.certified.statement.subject
    }

    /// Returns the time from which the verifier rejects the token, tolerance included.
    pub fn get_expiry(&self) -> Timestamp {
        self.expiry
    }

    /// Asks three operators whether the password is still current, also after the token's expiry.
    ///
    /// Fails with [`ClientError::InvalidCredentials`] after a change, reset or deletion, or once the
    /// token's signing keys are retired.
    pub async fn check_revocation(&self, client: &Client) -> Result<(), ClientError> {
        let is_current = client.check_session(&self.certified).await?;
        is_current.then_some(()).ok_or(ClientError::InvalidCredentials)
    }
}

impl VerifyError {
    /// Returns whether a newer `cluster.json` could make the token valid.
    pub fn may_need_cluster_update(&self) -> bool {
        matches!(self, Self::Signature(SignatureError::UnknownKeyEpoch(..)))
    }
}
