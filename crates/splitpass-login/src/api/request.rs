//! What the API's requests and responses have in common.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::response::Response;
use http::request::Parts;
use serde::{Deserialize, Serialize};
use splitpass_client::{Digest, Token};

use crate::accounts::{VerifiedLogin, find_address_problem, normalize_address};
use crate::attempts::AdmittedBrowser;
use crate::error::{ApiError, ErrorCode};
use crate::http::Browser;
use crate::service::Service;

pub(super) type ServiceState = State<Arc<Service>>;
pub(super) type Reply<T = Empty> = Result<Json<T>, ApiError>;

#[derive(Serialize)]
pub(super) struct Empty {}

/// A login that the page has just made.
#[derive(Deserialize)]
pub(super) struct LoginProof {
    username: String,
    token: Token,
    proof: Digest,
}

/// A link's token. The path that follows it is for the page.
#[derive(Deserialize)]
pub(super) struct LinkText(String);

impl LoginProof {
    pub async fn verify(self, service: &Service) -> Result<VerifiedLogin, ApiError> {
        service.accounts.cluster.verify_login(self.username, self.token, self.proof).await
    }
}

impl LinkText {
    pub fn get_token(&self) -> &str {
        self.0.split_once('/').map_or(&self.0, |(token, _)| token)
    }
}

impl FromRequestParts<Arc<Service>> for AdmittedBrowser {
    type Rejection = Response;

    async fn from_request_parts(
        parts: &mut Parts,
        service: &Arc<Service>,
    ) -> Result<Self, Response> {
        let Ok(browser) = Browser::from_request_parts(parts, service).await;
        service.attempts.admit_start(&browser, &parts.headers).await.map_or(Ok(Self(browser)), Err)
    }
}

pub(super) fn parse_address(text: &str) -> Result<String, ErrorCode> {
    normalize_address(text).ok_or(ErrorCode::InvalidAddress)
}

/// For an address that is about to get a message.
pub(super) fn parse_recipient(text: &str) -> Result<String, ApiError> {
    let address = parse_address(text)?;
    match find_address_problem(&address) {
        Some(problem) => Err(ApiError::new(ErrorCode::InvalidAddress).with_detail(problem)),
        None => Ok(address),
    }
}
