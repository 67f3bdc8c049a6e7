//! The checks of a token and its proof that need no state and no network.

use std::sync::Arc;
use std::time::Duration;

use splitpass_protocol::cluster::KeyPolicy;
use splitpass_protocol::session::{derive_session_key, verify_proof};

use crate::{
    Cluster, Digest, ExchangeKey, Nonce, SessionClaims, Subject, SymmetricKey, Timestamp, Token,
    VerifyError,
};

/// How far a token may be ahead of the verifier's clock, or past its expiry. A login's timestamp is
/// its client's, which operators accept within 30 s of their own time.
pub const DEFAULT_CLOCK_TOLERANCE: Duration = Duration::from_secs(35);

/// Checks tokens against one fixed `cluster.json`, without the network. It is one step of [`crate::Verifier`].
///
/// It promises no revocation: until a token expires, it accepts it repeatedly, and also after a
/// password change. It accepts keys that the operators have since retired.
#[derive(Clone, Debug)]
pub struct OfflineVerifier {
    cluster: Arc<Cluster>,
    audience: String,
    clock_tolerance: Duration,
    expected_nonce: Option<Nonce>,
}

/// A login that three operators signed, presented by the holder of its session key.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct VerifiedSession {
    /// What the operators signed.
    pub claims: SessionClaims,
    /// Keep it for [`crate::Verifier::is_current`].
    pub token: Token,
    /// The key that the client also holds, and that no operator learns.
    pub session_key: SymmetricKey,
    expiry: Timestamp,
}

impl OfflineVerifier {
    /// Creates a verifier with [`DEFAULT_CLOCK_TOLERANCE`].
    pub fn new(cluster: Arc<Cluster>, audience: impl Into<String>) -> Self {
        let (audience, clock_tolerance) = (audience.into(), DEFAULT_CLOCK_TOLERANCE);
        Self { cluster, audience, clock_tolerance, expected_nonce: None }
    }

    /// Replaces the clock tolerance.
    #[must_use]
    pub fn with_clock_tolerance(self, clock_tolerance: Duration) -> Self {
        Self { clock_tolerance, ..self }
    }

    /// Accepts only tokens that answer `nonce`.
    #[must_use]
    pub fn with_expected_nonce(self, nonce: Nonce) -> Self {
        Self { expected_nonce: Some(nonce), ..self }
    }

    /// Checks `token` and `proof` at the time `now`, such as `SystemTime::now().into()`.
    ///
    /// `application_key` is the private half of the key that the client logged in for.
    pub fn verify(
        &self,
        token: &Token,
        proof: &Digest,
        application_key: &ExchangeKey,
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
        } else if self.expected_nonce.is_some_and(|nonce| nonce != claims.nonce) {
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
        Ok(VerifiedSession {
            claims: certified.statement,
            token: token.clone(),
            session_key,
            expiry,
        })
    }
}

impl VerifiedSession {
    /// Returns the user's identity. It survives password changes and is never reused.
    pub fn get_subject(&self) -> Subject {
        self.claims.subject
    }

    /// Returns the time from which the verifier rejects the token, tolerance included.
    pub fn get_expiry(&self) -> Timestamp {
        self.expiry
    }
}
