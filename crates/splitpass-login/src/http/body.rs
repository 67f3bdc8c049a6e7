//! The extraction of a JSON body.

use axum::extract::{FromRequest, Request};
use bytes::Bytes;
use serde::de::DeserializeOwned;

use crate::error::ErrorCode;

/// A request's JSON.
pub struct Body<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for Body<T> {
    type Rejection = ErrorCode;

    async fn from_request(request: Request, state: &S) -> Result<Self, ErrorCode> {
        let bytes = Bytes::from_request(request, state).await.ok();
        let value = bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok());
        value.map(Self).ok_or(ErrorCode::InvalidRequest)
    }
}
