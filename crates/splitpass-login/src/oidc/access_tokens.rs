//! Access tokens: a JWT for an API, and otherwise a sealed copy of its grant.

use super::Settings;
use super::rules::claims::TokenClaims;
use super::rules::error::OAuthCode::*;
use super::rules::error::Result;
use super::rules::permissions::TokenScope;
use super::rules::tokens::AccessToken;
use crate::database::{DatabaseError, Store};
use crate::provider::rules::tokens::ACCESS_TOKEN_TYPE;
use crate::secrets::encode_base64url;
use crate::service::Service;
use crate::time::get_time_ms;

const ACCESS_TOKEN_PURPOSE: &str = "access token";
/// Another instance's clock may be behind.
const CLOCK_TOLERANCE_MS: i64 = 60_000;

/// An access token, and its lifetime in seconds.
pub type IssuedToken = (String, i64);

pub fn seal_token(service: &Service, token: &AccessToken, now: i64) -> IssuedToken {
    (service.seal(ACCESS_TOKEN_PURPOSE, token), (token.expiry_time - now) / 1000)
}

/// Signs `claims` for the API of `scope`. The token expires by `max_expiry_time`.
pub fn sign_token(
    (service, settings): (&Service, &Settings),
    claims: TokenClaims,
    scope: &TokenScope,
    max_expiry_time: Option<i64>,
) -> Result<IssuedToken> {
    let mut claims = claims.restrict_to(&service.config.origin, scope);
    let api = claims.find_resource().and_then(|resource| settings.apis.find(resource));
    let api = api.ok_or_else(|| InvalidTarget.describe("resource is missing"))?;
    let now_seconds = get_time_ms() / 1000;
    let max_lifetime = max_expiry_time.map_or(i64::MAX, |time| time / 1000 - now_seconds);
    let lifetime = api.get_token_lifetime_seconds().min(max_lifetime).max(0);
    (claims.iat, claims.exp) = (Some(now_seconds), Some(now_seconds + lifetime));
    claims.jti = Some(encode_base64url(rand::random::<[u8; 16]>()));
    Ok((settings.keys.sign(api.get_algorithm(), ACCESS_TOKEN_TYPE, &claims)?, lifetime))
}

/// Returns the claims of an unexpired access token, whose grant may have ended.
pub async fn open_token(
    (service, settings): (&Service, &Settings),
    text: &str,
) -> Result<Option<TokenClaims>> {
    let claims = if text.contains('.') {
        TokenClaims::verify(text, &service.config.origin, &settings.keys)
    } else {
        let token = match service.unseal(ACCESS_TOKEN_PURPOSE, text) {
            None => service.oidc.stored_tokens.find_access_token(text).await?,
            token => token,
        };
        token.map(|AccessToken { grant, expiry_time }| {
            let mut claims = TokenClaims::from_grant(&grant);
            claims.exp = Some(expiry_time / 1000);
            claims
        })
    };
    Ok(claims.filter(|claims| claims.exp > Some(get_time_ms() / 1000)))
}

/// Ends a token from client credentials, which has no grant. Only introspection shows that.
pub async fn revoke_client_token(
    service: &Service,
    claims: &TokenClaims,
) -> Result<(), DatabaseError> {
    let lifetime_ms = claims.exp.unwrap_or_default() * 1000 - get_time_ms() + CLOCK_TOLERANCE_MS;
    get_store(service)
        .set(claims.jti.as_deref().unwrap_or_default(), &true, lifetime_ms, None)
        .await
}

pub async fn is_client_token_revoked(
    service: &Service,
    claims: &TokenClaims,
) -> Result<bool, DatabaseError> {
    let item = get_store(service).get::<bool>(claims.jti.as_deref().unwrap_or_default()).await?;
    Ok(item.is_some())
}

fn get_store(service: &Service) -> Store<'_> {
    Store::new(&service.database, "revoked-token")
}
