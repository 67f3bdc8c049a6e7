//! The argument and the result of a login.

use crate::{InputError, RecoveryCode};
use splitpass_crypto::{Digest, Element, SymmetricKey};
use splitpass_protocol::cluster::{Cluster, Settings};
use splitpass_protocol::message::MAX_AUDIENCE_BYTES;
use splitpass_protocol::session::{Challenge, Token};
use splitpass_protocol::statement::{Certified, SessionClaims};
use splitpass_protocol::{Nonce, OperatorIndex, THRESHOLD};

/// The application that a login is for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionRequest {
    /// The application's name. Never take it from the back end: see [`Self::from_challenge`].
    pub audience: String,
    /// The application's challenge, or `None` for a random nonce.
    pub nonce: Option<Nonce>,
    /// The application's public key, or `None` for its static key in `cluster.json`.
    pub application_key: Option<Element>,
}

impl Default for SessionRequest {
    fn default() -> Self {
        Self { audience: Settings::DEFAULT_AUDIENCE.to_owned(), nonce: None, application_key: None }
    }
}

/// The result of a login: three verified signatures and the key shared with the application.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Session {
    /// The claims and their signatures.
    pub certified: Certified<SessionClaims>,
    /// The key that the application also derives.
    pub session_key: SymmetricKey,
    /// The code of this device's registration or reset, if the user may not have it yet. Show it,
    /// and then call [`crate::Client::confirm_saved_code`].
    pub recovery_code: Option<RecoveryCode>,
}

impl Session {
    /// Returns the token for the application.
    pub fn encode_token(&self) -> Token {
        Token::encode(&self.certified)
    }

    /// Returns the proof for the application.
    pub fn compute_proof(&self) -> Digest {
        splitpass_protocol::session::compute_proof(&self.session_key)
    }

    /// Returns the operators that signed, in ascending order.
    pub fn get_operators(&self) -> [OperatorIndex; THRESHOLD] {
        self.certified.signatures.map(|signature| signature.operator)
    }
}

impl SessionRequest {
    /// Returns the request that answers `challenge`.
    ///
    /// `audience` must be the client's own setting. If it came from the back end, that could pass on
    /// another application's challenge and have the user log in there for it.
    pub fn from_challenge(audience: &str, challenge: &Challenge) -> Result<Self, InputError> {
        let Challenge { nonce, public_key, .. } = *challenge;
        if challenge.audience != audience {
            let (expected, actual) = (audience.to_owned(), challenge.audience.clone());
            return Err(InputError::WrongAudience { expected, actual });
        }
        let audience = audience.to_owned();
        Ok(Self { audience, nonce: Some(nonce), application_key: Some(public_key) })
    }

    pub(super) fn select_application_key(&self, cluster: &Cluster) -> Result<Element, InputError> {
        if self.audience.len() > MAX_AUDIENCE_BYTES {
            return Err(InputError::AudienceTooLong(self.audience.len()));
        }
        (self.application_key)
            .or_else(|| cluster.get_settings().applications.get(&self.audience).copied())
            .ok_or_else(|| InputError::UnknownAudience(self.audience.clone()))
    }
}
