//! What the endpoints that applications call have in common.

use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::header::{self, HeaderValue};
use http::{HeaderMap, StatusCode};
use serde::Serialize;

use super::rules::authentication::SingleUseValue;
use super::rules::clients::Client;
use super::rules::dpop::{Proof, ProofContext, verify_proof};
use super::rules::error::OAuthCode::{self, *};
use super::rules::error::{OAuthError, Result};
use crate::database::{DatabaseError, Store};
use crate::error::{ApiError, ErrorCode};
use crate::http::FailureCode;
use crate::log::log_error;
use crate::service::Service;
use crate::time::get_time_ms;

const UNAVAILABLE_DESCRIPTION: &str = "the service is temporarily unavailable";

pub fn send_json(json: impl Into<Bytes>) -> Response {
    let content_type = HeaderValue::from_static("application/json; charset=utf-8");
    ([(header::CONTENT_TYPE, content_type)], json.into()).into_response()
}

pub fn send_value(value: &impl Serialize) -> Response {
    send_json(serde_json::to_vec(value).expect("every map has text keys"))
}

pub async fn answer_preflight() -> impl IntoResponse {
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization, *"),
        (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST"),
        (header::ACCESS_CONTROL_MAX_AGE, "3600"),
    ];
    (StatusCode::NO_CONTENT, headers)
}

/// Fails if the header `name` is repeated or not ASCII.
pub fn find_header<'a>(headers: &'a HeaderMap, name: &'static str) -> Result<Option<&'a str>> {
    let mut values = headers.get_all(name).into_iter().map(HeaderValue::to_str);
    match (values.next().transpose(), values.next()) {
        (Ok(value), None) => Ok(value),
        _ => Err(InvalidRequest.describe(format!("the header {name} is repeated or malformed"))),
    }
}

pub fn has_form(headers: &HeaderMap) -> bool {
    let content_type = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let media_type = content_type.and_then(|text| text.split(';').next()).unwrap_or_default();
    media_type.trim_ascii().eq_ignore_ascii_case("application/x-www-form-urlencoded")
}

/// Refuses a script whose origin is not that of one of the client's redirect URIs.
pub fn check_origin(headers: &HeaderMap, client: &Client) -> Result<()> {
    let is_allowed = find_header(headers, "origin")?.is_none_or(|it| client.allows_origin(it));
    InvalidRequest.require(is_allowed, "the client has no redirect URI with this origin")
}

pub fn find_proof(
    service: &Service,
    headers: &HeaderMap,
    (method, path): (&str, &str),
    access_token: Option<&str>,
) -> Result<Option<Proof>> {
    let Some(text) = find_header(headers, "dpop")? else { return Ok(None) };
    let url = format!("{}{path}", service.config.origin);
    verify_proof(text, &ProofContext { method, url: &url, access_token }, get_time_ms()).map(Some)
}

/// Fails with `code` if any instance has seen `value` before.
pub async fn use_once(service: &Service, value: &SingleUseValue, code: OAuthCode) -> Result<()> {
    let store = Store::new(&service.database, "used-jwt");
    let is_new = store.add(&value.key, &(), value.lifetime_ms, None).await?;
    code.require(is_new, "the JWT has been used before")
}

impl IntoResponse for OAuthError {
    fn into_response(self) -> Response {
        let mut response = send_value(&self);
        *response.status_mut() = match self.code {
            InvalidClient | InvalidToken => StatusCode::UNAUTHORIZED,
            InsufficientScope => StatusCode::FORBIDDEN,
            ServerError => StatusCode::INTERNAL_SERVER_ERROR,
            TemporarilyUnavailable => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::BAD_REQUEST,
        };
        response.extensions_mut().insert(FailureCode(self.code.into()));
        response
    }
}

impl From<ApiError> for OAuthError {
    fn from(error: ApiError) -> Self {
        if let Some(cause) = &error.cause {
            log_error("an OpenID Connect request failed", cause);
        }
        let code = match error.code {
            ErrorCode::InvalidRequest => {
                return InvalidRequest.describe("the request is malformed or too large");
            }
            ErrorCode::Unavailable => TemporarilyUnavailable,
            _ => ServerError,
        };
        code.describe(UNAVAILABLE_DESCRIPTION)
    }
}

impl From<anyhow::Error> for OAuthError {
    fn from(error: anyhow::Error) -> Self {
        ApiError::from(error).into()
    }
}

impl From<DatabaseError> for OAuthError {
    fn from(error: DatabaseError) -> Self {
        ApiError::from(error).into()
    }
}
