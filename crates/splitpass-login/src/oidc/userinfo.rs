//! The userinfo endpoint.

use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::header::WWW_AUTHENTICATE;
use http::{HeaderMap, Method, StatusCode};
use serde::Serialize;

use super::responses::{check_origin, find_header, find_proof, has_form, send_value, use_once};
use super::rules::USERINFO_PATH;
use super::rules::authentication::strip_scheme;
use super::rules::error::OAuthCode::*;
use super::rules::error::{OAuthError, Result};
use super::rules::parameters::Parameters;
use super::{access_tokens, grants};
use crate::provider::rules::scopes::Scopes;
use crate::service::Service;

#[derive(Serialize)]
struct Claims<'a> {
    sub: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    email: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    email_verified: Option<bool>,
}

pub async fn get_claims(
    State(service): State<Arc<Service>>,
    (method, headers): (Method, HeaderMap),
    body: Bytes,
) -> Response {
    let has_body = method == Method::POST && has_form(&headers);
    let parameters = Parameters::parse(if has_body { &body } else { &[] });
    let result = match find_token(&headers, &parameters) {
        Ok(Some(token)) => build_response(&service, &method, &headers, token).await,
        // RFC 6750, section 3.1: this challenge has no error code.
        Ok(None) => {
            let error = InvalidToken.describe("the request has no access token");
            return ([(WWW_AUTHENTICATE, "Bearer, DPoP")], error).into_response();
        }
        Err(error) => Err(error),
    };
    result.unwrap_or_else(|error| add_challenge(error, headers.contains_key("dpop")))
}

/// Returns the access token, and whether its scheme is `DPoP`.
fn find_token<'a>(
    headers: &'a HeaderMap,
    parameters: &'a Parameters,
) -> Result<Option<(&'a str, bool)>> {
    match (find_header(headers, "authorization")?, parameters.find("access_token")?) {
        (Some(header), None) => Ok((strip_scheme(header, "Bearer").map(|text| (text, false)))
            .or_else(|| strip_scheme(header, "DPoP").map(|text| (text, true)))),
        (None, text) => Ok(text.map(|text| (text, false))),
        _ => Err(InvalidRequest.describe("the request has two access tokens")),
    }
}

async fn build_response(
    service: &Service,
    method: &Method,
    headers: &HeaderMap,
    (text, has_dpop_scheme): (&str, bool),
) -> Result<Response> {
    let refuse_token = || InvalidToken.describe("the access token is unknown or has ended");
    let settings = service.oidc.get_settings();
    let token = access_tokens::open_token((service, &settings), text).await?;
    let token = token.ok_or_else(refuse_token)?;
    let scopes = Scopes::parse(&token.scope);
    check_origin(headers, settings.clients.find(&token.client_id).ok_or_else(refuse_token)?)?;
    let proof = find_proof(service, headers, (method.as_str(), USERINFO_PATH), Some(text))?;
    InvalidToken.require(
        proof.as_ref().map(|proof| &*proof.key_thumbprint) == token.find_key_thumbprint()
            && has_dpop_scheme == proof.is_some(),
        "a DPoP token needs that scheme and a proof by its key, and a Bearer token neither",
    )?;
    InsufficientScope.require(scopes.contains(Scopes::OPENID), "the scope lacks openid")?;
    if let Some(proof) = &proof {
        use_once(service, &proof.id, InvalidDpopProof).await?;
    }
    let grant_id = token.grant_id.as_deref().ok_or_else(refuse_token)?;
    let session = grants::find_session(service, grant_id, &token.client_id).await?;
    let session = session.ok_or_else(refuse_token)?;
    let has_email = scopes.contains(Scopes::EMAIL);
    Ok(send_value(&Claims {
        sub: &session.account_id,
        email: has_email.then_some(&session.email),
        email_verified: has_email.then_some(session.is_email_verified),
    }))
}

/// RFC 6750, section 3, and RFC 9449, section 7.1.
fn add_challenge(error: OAuthError, has_proof: bool) -> Response {
    let (code, scheme): (&str, _) = (error.code.into(), if has_proof { "DPoP" } else { "Bearer" });
    let challenge =
        format!(r#"{scheme} error="{code}", error_description="{}""#, error.description);
    let headers = [(WWW_AUTHENTICATE, challenge)];
    match error.code {
        ServerError | TemporarilyUnavailable => error.into_response(),
        InvalidDpopProof => (StatusCode::UNAUTHORIZED, headers, error).into_response(),
        _ => (headers, error).into_response(),
    }
}
