//! The token endpoint.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use bytes::Bytes;
use http::HeaderMap;
use serde::Serialize;

use super::access_tokens::{self, IssuedToken};
use super::authorize::CODE_PURPOSE;
use super::client_request::{ClientRequest, add_headers};
use super::responses::{find_proof, send_value, use_once};
use super::rules::TOKEN_PATH;
use super::rules::claims::TokenClaims;
use super::rules::clients::GrantType;
use super::rules::dpop::Proof;
use super::rules::error::OAuthCode::*;
use super::rules::error::Result;
use super::rules::permissions::TokenScope;
use super::rules::tokens::{AuthorizationCode, Grant, ID_TOKEN_TYPE};
use super::{grants, refresh_tokens};
use crate::accounts::{Account, EventOrigin};
use crate::event_types::EventType;
use crate::http::Browser;
use crate::provider::rules::scopes::Scopes;
use crate::service::Service;
use crate::time::get_time_ms;

/// What a valid code or refresh token gives.
struct Issuance {
    grant: Grant,
    scope: TokenScope,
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
    (sender, headers): (Browser, HeaderMap),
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
            GrantType::RefreshToken => request.refresh(proof.as_ref(), &sender).await?,
            GrantType::ClientCredentials => return request.authorize_client(proof.as_ref()).await,
        };
        request.build_response(issuance, proof.as_ref())
    };
    add_headers(result.await, &headers)
}

impl ClientRequest<'_> {
    async fn redeem_code(&self, proof: Option<&Proof>) -> Result<Issuance> {
        let (service, thumbprint, now) = (self.service, get_thumbprint(proof), get_time_ms());
        let code = service.unseal(CODE_PURPOSE, self.parameters.require("code")?);
        let (code, login_nonce): (AuthorizationCode, _) =
            code.ok_or_else(|| InvalidGrant.describe("the code is unknown"))?;
        let scope = code.check_redemption(&self.parameters, self.client, thumbprint, now)?;
        self.use_proof(proof).await?;
        let offline_grant = code.create_offline_grant(self.client, now);
        let account_id = grants::redeem_code(service, &code, offline_grant.as_ref(), login_nonce);
        let account_id = account_id.await?.ok_or_else(|| {
            InvalidGrant.describe("the code has been used before, or its session has ended")
        })?;
        let AuthorizationCode { grant, session_id, nonce, .. } = code;
        let grant = offline_grant.unwrap_or(grant);
        let token = grant.create_refresh_token(self.client, thumbprint, rand::random());
        let refresh_token = token.map(|token| refresh_tokens::seal_token(service, &token));
        Ok(Issuance { grant, scope, account_id, session_id, nonce, refresh_token })
    }

    async fn refresh(&self, proof: Option<&Proof>, sender: &Browser) -> Result<Issuance> {
        let (service, text) = (self.service, self.parameters.require("refresh_token")?);
        let token = refresh_tokens::open_token(service, text).await?;
        let token = token.ok_or_else(|| InvalidGrant.describe("the refresh token is unknown"))?;
        let scope = token.check_refresh(&self.parameters, self.client, get_thumbprint(proof))?;
        self.use_proof(proof).await?;
        let (grant_id, client_id) = (token.grant.derive_id(), &self.client.id);
        let session = grants::find_session(service, &grant_id, client_id).await?;
        let session = session.ok_or_else(|| InvalidGrant.describe("the grant has ended"))?;
        let refresh_token = if !token.is_rotating(self.client) {
            text.to_owned()
        } else if refresh_tokens::use_token(service, &token, self.client, get_time_ms()).await? {
            refresh_tokens::seal_token(service, &token.create_successor(rand::random()))
        } else {
            if grants::revoke_grant(service, &grant_id).await? {
                let (store, kind) = (&service.accounts.store, EventType::RefreshTokenReused);
                let origin =
                    EventOrigin { client_id: Some(client_id.clone()), ..sender.source.into() };
                store.record_event(Some(&session.account_id), kind, origin).await;
            }
            return Err(InvalidGrant.describe("the refresh token has been replaced"));
        };
        let grant = token.grant;
        let session_id = grant.offline.as_ref().map_or(session.id, |it| it.session_id.clone());
        let (account_id, refresh_token) = (session.account_id, Some(refresh_token));
        Ok(Issuance { grant, scope, account_id, session_id, nonce: None, refresh_token })
    }

    /// RFC 6749, section 4.4. It writes no row.
    async fn authorize_client(&self, proof: Option<&Proof>) -> Result<Response> {
        let (client, thumbprint) = (self.client, get_thumbprint(proof));
        let scope = client.authorize_itself(&self.parameters)?;
        client.check_proof(thumbprint)?;
        // An imported user's `sub` can be any text (RFC 9700, section 4.15).
        let is_subject = Account::find_by_id(&self.service.database, &client.id).await?.is_some();
        UnauthorizedClient.require(!is_subject, "the client_id is the sub of a user")?;
        self.use_proof(proof).await?;
        let claims = TokenClaims::from_client(client).bind_to_key(thumbprint);
        let token = access_tokens::sign_token((self.service, self.settings), claims, &scope, None)?;
        Ok(send_value(&TokenResponse::new(token, &scope, proof)))
    }

    /// Follows the checks of the code or token, so that no stranger can add rows.
    async fn use_proof(&self, proof: Option<&Proof>) -> Result<()> {
        let Some(proof) = proof else { return Ok(()) };
        use_once(self.service, &proof.id, InvalidDpopProof).await
    }

    fn build_response(&self, issuance: Issuance, proof: Option<&Proof>) -> Result<Response> {
        let Issuance { grant, scope, account_id, session_id, nonce, refresh_token } = issuance;
        let (service, thumbprint, now) = (self.service, get_thumbprint(proof), get_time_ms());
        let sign_id_token = || {
            let issuer = &service.config.origin;
            let mut claims = grant.build_id_token_claims(issuer, &account_id, &session_id, now);
            claims.nonce = nonce.as_deref();
            self.settings.keys.sign(self.client.id_token_algorithm, ID_TOKEN_TYPE, &claims)
        };
        let id_token = scope.scopes.contains(Scopes::OPENID).then(sign_id_token).transpose()?;
        let token = if scope.api.is_some() {
            let mut claims = TokenClaims::from_grant(&grant).bind_to_key(thumbprint);
            claims.sub = account_id;
            let max_expiry_time = grant.offline.map(|terms| terms.expiry_time);
            access_tokens::sign_token((service, self.settings), claims, &scope, max_expiry_time)?
        } else {
            let token = grant.create_access_token(scope.scopes, thumbprint, now);
            access_tokens::seal_token(service, &token, now)
        };
        let response = TokenResponse::new(token, &scope, proof);
        Ok(send_value(&TokenResponse { id_token, refresh_token, ..response }))
    }
}

impl TokenResponse {
    fn new(token: IssuedToken, scope: &TokenScope, proof: Option<&Proof>) -> Self {
        let ((access_token, expires_in), scope) = (token, scope.format());
        let token_type = if proof.is_some() { "DPoP" } else { "Bearer" };
        Self { access_token, token_type, expires_in, scope, id_token: None, refresh_token: None }
    }
}

fn get_thumbprint(proof: Option<&Proof>) -> Option<&str> {
    proof.map(|proof| proof.key_thumbprint.as_str())
}
