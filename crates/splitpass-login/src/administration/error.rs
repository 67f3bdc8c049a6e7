//! Why an operation failed.

use http::StatusCode;

use crate::database::DatabaseError;

/// Its name is the `code` of the API's response, and the `result` of the audit entry.
#[derive(Debug, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Error {
    #[error("{0}")]
    InvalidRequest(String),
    #[error("expected a token of administration.tokens in the header Authorization: Bearer")]
    Unauthorized,
    #[error("{0}")]
    Forbidden(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Conflict(String),
    #[error("the body exceeds {0} bytes")]
    TooLarge(usize),
    #[error("{0:#}")]
    #[strum(serialize = "internal_error")]
    Internal(anyhow::Error),
}

impl Error {
    pub(super) fn from_input(cause: impl Into<anyhow::Error>) -> Self {
        Self::InvalidRequest(format!("{:#}", cause.into()))
    }

    pub(super) fn get_status(&self) -> StatusCode {
        match self {
            Self::InvalidRequest(_) => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::Forbidden(_) => StatusCode::FORBIDDEN,
            Self::NotFound(_) => StatusCode::NOT_FOUND,
            Self::Conflict(_) => StatusCode::CONFLICT,
            Self::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Internal(_) => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

impl From<anyhow::Error> for Error {
    fn from(cause: anyhow::Error) -> Self {
        Self::Internal(cause)
    }
}

impl From<DatabaseError> for Error {
    fn from(cause: DatabaseError) -> Self {
        Self::Internal(cause.into())
    }
}
