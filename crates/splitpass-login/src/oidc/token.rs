//! The token endpoint, and the revocation endpoint of RFC 7009.

use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::header::{PRAGMA, WWW_AUTHENTICATE};
use http::{HeaderMap, HeaderValue};
use serde::Serialize;

use super::authorize::CODE_PURPOSE;
use super::responses::{check_origin, find_header, find_proof, has_form, send_value, use_once};
use super::rules::TOKEN_PATH;
use super::rules::authentication::Credentials;
use super::rules::clients::{Client, GrantType};
use super::rules::dpop::Proof;
use super::rules::error::OAuthCode::*;
use super::rules::error::Result;
use super::rules::parameters::Parameters;
use super::rules::tokens::{
    ACCESS_TOKEN_LIFETIME_SECONDS, AccessToken, AuthorizationCode, Grant, ID_TOKEN_TYPE,
    RefreshToken, Scopes,
};
use super::{Settings, grants};
use crate::service::Service;
use crate::time::get_time_ms;

const ACCESS_TOKEN_PURPOSE: &str = "access token";
const REFRESH_TOKEN_PURPOSE: &str = "refresh token";

/// A request of an authenticated client.
struct ClientRequest<'a> {
    service: &'a Service,
    settings: &'a Settings,
    parameters: Parameters<'a>,
    client: &'a Client,
}

/// What a valid code or refresh token gives.
struct Issuance {
    grant: Grant,
    account_id: String,
    session_id: String,
    nonce: Option<String>,
    refresh_token: Option<String>,
}

#[derive(Serialize)]
struct TokenResponse {
    access_token: String,
    token_type: &'static str,
    expires_in: i64,
    scope: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    id_token: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refresh_token: Option<String>,
}

pub async fn issue_tokens(
    State(service): State<Arc<Service>>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let settings = service.oidc.get_settings();
    let result = async {
        let request = ClientRequest::authenticate(&service, &settings, &headers, &body).await?;
        let grant_type: GrantType = (request.parameters.require("grant_type")?.parse())
            .map_err(|_| UnsupportedGrantType.describe("grant_type is not supported"))?;
        let is_allowed = request.client.grant_types.contains(&grant_type);
        UnauthorizedClient.require(is_allowed, "the client may not use this grant_type")?;
        let proof = find_proof(&service, &headers, ("POST", TOKEN_PATH), None)?;
        let issuance = match grant_type {
            GrantType::AuthorizationCode => request.redeem_code(proof.as_ref()).await?,
            GrantType::RefreshToken => request.refresh(proof.as_ref()).await?,
        };
        request.build_response(issuance, proof.as_ref())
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
        let text = request.parameters.require("token")?;
        let grant = match open_access_token(&service, text).await? {
            Some(token) => Some(token.grant),
            None => open_refresh_token(&service, text).await?.map(|token| token.grant),
        };
        if let Some(grant) = grant {
            let is_own = grant.client_id == request.client.id;
            InvalidRequest.require(is_own, "the token is another client's")?;
            grants::revoke_grant(&service, &grant).await?;
        }
        Ok(Response::default())
    };
    add_headers(result.await, &headers)
}

/// Returns the contents of an unexpired access token, whose grant may have ended.
pub async fn open_access_token(service: &Service, text: &str) -> Result<Option<AccessToken>> {
    let token = match service.unseal(ACCESS_TOKEN_PURPOSE, text) {
        None => service.oidc.stored_tokens.find_access_token(text).await?,
        token => token,
    };
    Ok(token.filter(|token| get_time_ms() < token.expiry_time))
}

async fn open_refresh_token(service: &Service, text: &str) -> Result<Option<RefreshToken>> {
    Ok(match service.oidc.refresh_keys.unseal(REFRESH_TOKEN_PURPOSE, text) {
        None => service.oidc.stored_tokens.find_refresh_token(text).await?,
        token => token,
    })
}

/// RFC 6749, sections 5.1 and 5.2.
fn add_headers(result: Result<Response>, headers: &HeaderMap) -> Response {
    let is_refused = result.as_ref().is_err_and(|error| error.code == InvalidClient);
    let mut response = result.into_response();
    response.headers_mut().insert(PRAGMA, HeaderValue::from_static("no-cache"));
    if is_refused && headers.contains_key("authorization") {
        let challenge = HeaderValue::from_static(r#"Basic realm="clients""#);
        response.headers_mut().insert(WWW_AUTHENTICATE, challenge);
    }
    response
}

impl<'a> ClientRequest<'a> {
    async fn authenticate(
        service: &'a Service,
        settings: &'a Settings,
        headers: &HeaderMap,
        body: &'a [u8],
    ) -> Result<Self> {
        InvalidRequest.require(has_form(headers), "expected application/x-www-form-urlencoded")?;
        let parameters = Parameters::parse(body);
        let header = find_header(headers, "authorization")?;
        let (credentials, client) = Credentials::parse(header, &parameters, &settings.clients)?;
        let fetched_keys = match &credentials {
            Credentials::Assertion(jwt) => {
                let (http_client, key_id) = (&service.oidc.http_client, jwt.header.kid.as_deref());
                settings.client_keys.find_keys(http_client, client, key_id).await?
            }
            _ => None,
        };
        let keys = fetched_keys.as_deref().or(client.jwks.as_ref());
        if let Some(id) = credentials.verify(client, keys, &service.config.origin, get_time_ms())? {
            use_once(service, &id, InvalidClient).await?;
        }
        check_origin(headers, client)?;
        Ok(Self { service, settings, parameters, client })
    }

    async fn redeem_code(&self, proof: Option<&Proof>) -> Result<Issuance> {
        let (service, thumbprint) = (self.service, get_thumbprint(proof));
        let code = service.unseal(CODE_PURPOSE, self.parameters.require("code")?);
        let (code, login_nonce): (AuthorizationCode, _) =
            code.ok_or_else(|| InvalidGrant.describe("the code is unknown"))?;
        code.check_redemption(&self.parameters, self.client, thumbprint, get_time_ms())?;
        self.use_proof(proof).await?;
        let account_id =
            grants::redeem_code(service, &code, login_nonce).await?.ok_or_else(|| {
                InvalidGrant.describe("the code has been used before, or its session has ended")
            })?;
        let token = code.grant.create_refresh_token(self.client, thumbprint, rand::random());
        let refresh_token = token.map(|token| self.seal_refresh_token(&token));
        let AuthorizationCode { grant, session_id, nonce, .. } = code;
        Ok(Issuance { grant, account_id, session_id, nonce, refresh_token })
    }

    async fn refresh(&self, proof: Option<&Proof>) -> Result<Issuance> {
        let (service, text) = (self.service, self.parameters.require("refresh_token")?);
        let token = open_refresh_token(service, text).await?;
        let token = token.ok_or_else(|| InvalidGrant.describe("the refresh token is unknown"))?;
        let grant = token.check_refresh(&self.parameters, self.client, get_thumbprint(proof))?;
        self.use_proof(proof).await?;
        let session = grants::find_session(service, &grant).await?;
        let session = session.ok_or_else(|| InvalidGrant.describe("the grant has ended"))?;
        let refresh_token = if !token.is_rotating(self.client) {
            text.to_owned()
        } else if grants::use_refresh_token(service, &token).await? {
            self.seal_refresh_token(&token.create_successor(rand::random()))
        } else {
            grants::revoke_grant(service, &grant).await?;
            return Err(InvalidGrant.describe("the refresh token has been replaced"));
        };
        let (account_id, session_id) = (session.account_id, session.id);
        Ok(Issuance {
            grant,
            account_id,
            session_id,
            nonce: None,
            refresh_token: Some(refresh_token),
        })
    }

    /// Follows the checks of the code or token, so that no stranger can add rows.
    async fn use_proof(&self, proof: Option<&Proof>) -> Result<()> {
        let Some(proof) = proof else { return Ok(()) };
        use_once(self.service, &proof.id, InvalidDpopProof).await
    }

    fn seal_refresh_token(&self, token: &RefreshToken) -> String {
        self.service.oidc.refresh_keys.seal(REFRESH_TOKEN_PURPOSE, token)
    }

    fn build_response(&self, issuance: Issuance, proof: Option<&Proof>) -> Result<Response> {
        let Issuance { grant, account_id, session_id, nonce, refresh_token } = issuance;
        let (issuer, now) = (&self.service.config.origin, get_time_ms());
        let sign_id_token = || {
            let mut claims = grant.build_id_token_claims(issuer, &account_id, &session_id, now);
            claims.nonce = nonce.as_deref();
            self.settings.keys.sign(self.client.id_token_algorithm, ID_TOKEN_TYPE, &claims)
        };
        let access_token = grant.create_access_token(get_thumbprint(proof), now);
        Ok(send_value(&TokenResponse {
            access_token: self.service.seal(ACCESS_TOKEN_PURPOSE, &access_token),
            token_type: if proof.is_some() { "DPoP" } else { "Bearer" },
            expires_in: ACCESS_TOKEN_LIFETIME_SECONDS,
            scope: grant.scopes.to_string(),
            id_token: grant.scopes.contains(Scopes::OPENID).then(sign_id_token).transpose()?,
            refresh_token,
        }))
    }
}

fn get_thumbprint(proof: Option<&Proof>) -> Option<&str> {
    proof.map(|proof| proof.key_thumbprint.as_str())
}
