//! The errors of the page's API and of the pages. `apps/login/src/protocol.ts` has the same codes.

use axum::Json;
use axum::response::{IntoResponse, Response};
use http::StatusCode;
use serde::Serialize;

use crate::database::DatabaseError;

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    InvalidRequest,
    InvalidAddress,
    InvalidCredentials,
    LoginRequired,
    ForbiddenOrigin,
    CookiesRequired,
    LinkRequired,
    /// Its response also has `challengeUrl`.
    ChallengeRequired,
    NewPasswordRequired,
    NotGranted,
    Suspended,
    InvalidLink,
    LinkClaimed,
    AddressTaken,
    CodeReplaced,
    WrongCode,
    WrongPasskey,
    CodesLimited,
    CeremonyExpired,
    FreshLoginRequired,
    FactorRequired,
    TooManyFactors,
    Throttled,
    RateLimited,
    InternalError,
    Unavailable,
}

/// As a response it is JSON, which the server replaces with a page for a navigation.
#[derive(Debug, Serialize)]
pub struct ApiError {
    pub code: ErrorCode,
    /// A key of `page.ftl`, whose text replaces that of `code`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub detail: Option<String>,
    /// Goes to the log only.
    #[serde(skip)]
    pub cause: Option<anyhow::Error>,
}

impl ErrorCode {
    pub fn get_status(self) -> StatusCode {
        match self {
            Self::InvalidRequest | Self::InvalidAddress => StatusCode::BAD_REQUEST,
            Self::InvalidCredentials
            | Self::LoginRequired
            | Self::WrongCode
            | Self::WrongPasskey => StatusCode::UNAUTHORIZED,
            Self::ForbiddenOrigin
            | Self::CookiesRequired
            | Self::LinkRequired
            | Self::ChallengeRequired
            | Self::NewPasswordRequired
            | Self::FreshLoginRequired
            | Self::NotGranted
            | Self::Suspended => StatusCode::FORBIDDEN,
            Self::InvalidLink | Self::LinkClaimed | Self::CeremonyExpired => StatusCode::GONE,
            Self::AddressTaken
            | Self::CodeReplaced
            | Self::FactorRequired
            | Self::TooManyFactors => StatusCode::CONFLICT,
            Self::Throttled | Self::RateLimited | Self::CodesLimited => {
                StatusCode::TOO_MANY_REQUESTS
            }
            Self::InternalError => StatusCode::INTERNAL_SERVER_ERROR,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl ApiError {
    pub fn new(code: ErrorCode) -> Self {
        Self { code, detail: None, cause: None }
    }

    pub fn with_detail(self, detail: impl Into<String>) -> Self {
        Self { detail: Some(detail.into()), ..self }
    }

    /// For a background job or a command.
    pub fn into_anyhow(self) -> anyhow::Error {
        let code: &str = self.code.into();
        self.cause.unwrap_or_else(|| anyhow::anyhow!(self.detail.unwrap_or_else(|| code.into())))
    }
}

impl From<ErrorCode> for ApiError {
    fn from(code: ErrorCode) -> Self {
        Self::new(code)
    }
}

impl From<anyhow::Error> for ApiError {
    fn from(cause: anyhow::Error) -> Self {
        Self { cause: Some(cause), ..Self::new(ErrorCode::InternalError) }
    }
}

impl From<DatabaseError> for ApiError {
    fn from(error: DatabaseError) -> Self {
        match error {
            DatabaseError::Overloaded => Self::new(ErrorCode::Unavailable),
            error => anyhow::Error::from(error).into(),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        if let Some(cause) = &self.cause {
            crate::log::log_error("a request failed", cause);
        }
        let mut response = (self.code.get_status(), Json(&self)).into_response();
        response.extensions_mut().insert(self.code);
        response
    }
}

impl IntoResponse for ErrorCode {
    fn into_response(self) -> Response {
        ApiError::new(self).into_response()
    }
}
