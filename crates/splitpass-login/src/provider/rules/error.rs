//! The errors that applications receive.

use std::borrow::Cow;

use serde::Serialize;

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum OAuthCode {
    AccessDenied,
    ConsentRequired,
    InsufficientScope,
    InteractionRequired,
    InvalidClient,
    InvalidDpopProof,
    InvalidGrant,
    InvalidRedirectUri,
    InvalidRequest,
    InvalidScope,
    InvalidTarget,
    InvalidToken,
    LoginRequired,
    RegistrationNotSupported,
    RequestNotSupported,
    RequestUriNotSupported,
    ServerError,
    TemporarilyUnavailable,
    UnauthorizedClient,
    UnmetAuthenticationRequirements,
    UnsupportedGrantType,
    UnsupportedResponseMode,
    UnsupportedResponseType,
}

/// `description` never quotes a request, and has no `"` or `\` (RFC 6749, section 5.2).
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct OAuthError {
    #[serde(rename = "error")]
    pub code: OAuthCode,
    #[serde(rename = "error_description")]
    pub description: Cow<'static, str>,
}

pub type Result<T, E = OAuthError> = std::result::Result<T, E>;

impl OAuthCode {
    pub fn describe(self, description: impl Into<Cow<'static, str>>) -> OAuthError {
        OAuthError { code: self, description: description.into() }
    }

    /// Returns this error unless `condition` holds.
    pub fn require(self, condition: bool, description: &'static str) -> Result<()> {
        if condition { Ok(()) } else { Err(self.describe(description)) }
    }
}
