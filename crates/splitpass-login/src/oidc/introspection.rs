//! The introspection endpoint of RFC 7662, and the revocation endpoint of RFC 7009.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use bytes::Bytes;
use http::HeaderMap;
use serde::Serialize;

use super::client_request::{ClientRequest, add_headers};
use super::responses::send_value;
use super::rules::claims::TokenClaims;
use super::rules::error::OAuthCode::*;
use super::rules::error::Result;
use super::rules::tokens::RefreshToken;
use super::{access_tokens, grants, refresh_tokens};
use crate::service::Service;
use crate::time::get_time_ms;

#[derive(Default, Serialize)]
struct Description {
    active: bool,
    /// Absent for a refresh token.
    #[serde(skip_serializing_if = "Option::is_none")]
    token_type: Option<&'static str>,
    #[serde(flatten)]
    claims: Option<TokenClaims>,
}

/// A token that the client may not see is inactive, like an unknown one.
pub async fn introspect_token(
    State(service): State<Arc<Service>>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let settings = service.oidc.get_settings();
    let result = async {
        let request = ClientRequest::authenticate(&service, &settings, &headers, &body).await?;
        InvalidClient.require(!request.client.is_public(), "a public client cannot introspect")?;
        Ok(send_value(&describe_token(&request).await?.unwrap_or_default()))
    };
    add_headers(result.await, &headers)
}

/// Ends all tokens of one authorization. An unknown token is no error.
pub async fn revoke_token(
    State(service): State<Arc<Service>>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let settings = service.oidc.get_settings();
    let result = async {
        let request = ClientRequest::authenticate(&service, &settings, &headers, &body).await?;
        if let Some((claims, _)) = open_token(&request).await? {
            let is_own = claims.client_id == request.client.id;
            InvalidRequest.require(is_own, "the token is another client's")?;
            match &claims.grant_id {
                Some(id) => drop(grants::revoke_grant(&service, id).await?),
                None => access_tokens::revoke_client_token(&service, &claims).await?,
            }
        }
        Ok(Response::default())
    };
    add_headers(result.await, &headers)
}

/// Opens the parameter `token`, of either kind. `token_type_hint` would save no work.
async fn open_token(
    request: &ClientRequest<'_>,
) -> Result<Option<(TokenClaims, Option<RefreshToken>)>> {
    let (service, text) = (request.service, request.parameters.require("token")?);
    if let Some(claims) = access_tokens::open_token((service, request.settings), text).await? {
        return Ok(Some((claims, None)));
    }
    Ok(refresh_tokens::open_token(service, text).await?.map(|token| {
        let mut claims = TokenClaims::from_grant(&token.grant);
        claims.scope = token.grant.apis.format_scope(token.grant.scopes);
        claims.exp = token.grant.offline.as_ref().map(|terms| terms.expiry_time / 1000);
        (claims, Some(token))
    }))
}

/// Returns `None` unless the token is active.
async fn describe_token(request: &ClientRequest<'_>) -> Result<Option<Description>> {
    let ClientRequest { service, settings, client, .. } = request;
    let Some((mut claims, refresh_token)) = open_token(request).await? else { return Ok(None) };
    let holder = settings.clients.find(&claims.client_id);
    if !claims.is_visible_to(client) || !holder.is_some_and(|it| claims.is_permitted_to(it)) {
        return Ok(None);
    }
    if let Some(grant_id) = &claims.grant_id {
        let Some(session) = grants::find_session(service, grant_id, &claims.client_id).await?
        else {
            return Ok(None);
        };
        (claims.iss, claims.sub) = (service.config.origin.clone(), session.account_id);
    } else if access_tokens::is_client_token_revoked(service, &claims).await? {
        return Ok(None);
    }
    let token_type = match refresh_token {
        None if claims.find_key_thumbprint().is_some() => Some("DPoP"),
        None => Some("Bearer"),
        Some(token)
            if refresh_tokens::is_usable(service, &token, client, get_time_ms()).await? =>
        {
            None
        }
        Some(_) => return Ok(None),
    };
    Ok(Some(Description { active: true, token_type, claims: Some(claims) }))
}
