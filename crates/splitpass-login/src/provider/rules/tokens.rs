//! Codes and tokens, and the conditions on their use. Times are milliseconds since 1970.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::apis::{ACCESS_TOKEN_LIFETIME_SECONDS, AccessList};
use super::clients::{Client, GrantType, select_redirect_uri};
use super::error::OAuthCode::*;
use super::error::Result;
use super::jws::{Audience, Jwt};
use super::parameters::Parameters;
use super::permissions::TokenScope;
use super::scopes::Scopes;
use crate::assurance::{Assurance, Level};
use crate::secrets::{encode_base64url, hash_secret};

pub const ID_TOKEN_TYPE: &str = "JWT";
const ID_TOKEN_LIFETIME_SECONDS: i64 = 600;
/// Outlasts a code and the access token that it gives.
const GRANT_LIFETIME_MS: i64 = 2 * ACCESS_TOKEN_LIFETIME_SECONDS * 1000;
/// Ends the key of an offline grant's rows. No other key has it.
const OFFLINE_SUFFIX: char = '+';
pub const ACCESS_TOKEN_TYPE: &str = "at+jwt";

/// What one authorization request has given a client. Each of its codes and tokens has a copy.
#[derive(BorshDeserialize, BorshSerialize, Clone, Default)]
pub struct Grant {
    /// The database holds only [`Self::derive_id`], so its reader cannot build a refresh token
    /// even with `lookupKey`, which never changes.
    pub secret: String,
    pub client_id: String,
    pub scopes: Scopes,
    pub login_time: Option<i64>,
    /// Of the DPoP key without which this copy is useless.
    pub key_thumbprint: Option<String>,
    pub assurance: Assurance,
    pub apis: AccessList,
    /// Set at the code's redemption, if the grant outlives the browser's session.
    pub offline: Option<OfflineTerms>,
}

#[derive(BorshDeserialize, BorshSerialize, Clone)]
pub struct OfflineTerms {
    /// The browser's session, which stays the `sid` of the grant's ID tokens.
    pub session_id: String,
    pub expiry_time: i64,
}

#[derive(BorshDeserialize, BorshSerialize)]
pub struct AuthorizationCode {
    pub grant: Grant,
    pub session_id: String,
    pub redirect_uri: String,
    pub nonce: Option<String>,
    pub code_challenge: Option<String>,
    pub expiry_time: i64,
}

#[derive(BorshDeserialize, BorshSerialize)]
pub struct AccessToken {
    pub grant: Grant,
    pub expiry_time: i64,
}

/// A rotating token is valid while the last one that its grant has accepted is itself or its parent.
/// So a client can repeat a refresh whose response was lost, and any other reuse shows a theft.
/// A client's grace period limits the time for that repetition.
#[derive(BorshDeserialize, BorshSerialize)]
pub struct RefreshToken {
    pub grant: Grant,
    pub id: i64,
    /// 0 in a grant's first token.
    pub parent_id: i64,
}

#[derive(Serialize)]
pub struct IdTokenClaims<'a> {
    iss: &'a str,
    sub: &'a str,
    aud: &'a str,
    sid: &'a str,
    iat: i64,
    exp: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    auth_time: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nonce: Option<&'a str>,
    #[serde(flatten)]
    assurance: Assurance,
}

/// The claims of an `id_token_hint`, which may have expired.
#[derive(Deserialize)]
pub struct Hint {
    iss: String,
    aud: Audience,
    pub sub: String,
    /// Only a logout token has it.
    events: Option<serde::de::IgnoredAny>,
}

impl Grant {
    /// The time comes first, so that new rows share the pages of an index.
    pub fn format_secret(now: i64, entropy: [u8; 16]) -> String {
        format!("{now:011x}:{}", encode_base64url(entropy))
    }

    /// Returns the key of the grant's row. The secret of a grant from 0.4.1 or earlier is its key.
    pub fn derive_id(&self) -> String {
        let mut id = match self.secret.split_once(':') {
            Some((time, entropy)) => format!("{time}:{}", &hash_secret(entropy)[..22]),
            None => self.secret.clone(),
        };
        id.extend(self.offline.as_ref().map(|_| OFFLINE_SUFFIX));
        id
    }

    pub fn is_offline_id(id: &str) -> bool {
        id.ends_with(OFFLINE_SUFFIX)
    }

    /// Returns whether the row `id` is from 0.4.1 or earlier.
    pub fn has_stored_tokens(id: &str) -> bool {
        !id.contains(':')
    }

    /// Returns when its row may be deleted. One with a refresh token lasts as long as its session.
    pub fn get_expiry_time(&self, now: i64) -> Option<i64> {
        (!self.scopes.contains(Scopes::OFFLINE_ACCESS))
            .then_some(Self::get_default_expiry_time(now))
    }

    /// Returns when a row without a refresh token may be deleted.
    pub fn get_default_expiry_time(now: i64) -> i64 {
        now + GRANT_LIFETIME_MS
    }

    /// `proven_thumbprint` is that of the request's DPoP proof.
    pub fn create_access_token(
        &self,
        scopes: Scopes,
        proven_thumbprint: Option<&str>,
        now: i64,
    ) -> AccessToken {
        let key_thumbprint = proven_thumbprint.map(str::to_owned);
        let apis = AccessList::default();
        let grant = Self { scopes, apis, key_thumbprint, login_time: None, ..self.clone() };
        let max_time = self.offline.as_ref().map_or(i64::MAX, |terms| terms.expiry_time);
        AccessToken { grant, expiry_time: max_time.min(now + ACCESS_TOKEN_LIFETIME_SECONDS * 1000) }
    }

    /// Returns the grant's first refresh token, if it has any.
    pub fn create_refresh_token(
        &self,
        client: &Client,
        proven_thumbprint: Option<&str>,
        id: i64,
    ) -> Option<RefreshToken> {
        // A confidential client's token is bound to its credentials (RFC 9449, section 5).
        let key_thumbprint = proven_thumbprint.filter(|_| client.is_public()).map(str::to_owned);
        let grant = Self { key_thumbprint, ..self.clone() };
        let is_offline = self.scopes.contains(Scopes::OFFLINE_ACCESS)
            && client.grant_types.contains(&GrantType::RefreshToken);
        is_offline.then_some(RefreshToken { grant, id, parent_id: 0 })
    }

    pub fn build_id_token_claims<'a>(
        &'a self,
        issuer: &'a str,
        subject: &'a str,
        session_id: &'a str,
        now: i64,
    ) -> IdTokenClaims<'a> {
        IdTokenClaims {
            iss: issuer,
            sub: subject,
            aud: &self.client_id,
            sid: session_id,
            iat: now / 1000,
            exp: now / 1000 + ID_TOKEN_LIFETIME_SECONDS,
            auth_time: self.login_time.map(|time| time / 1000),
            nonce: None,
            assurance: self.assurance,
        }
    }

    /// Fails unless `client` has this grant, and a reload has not taken its kind or a scope away.
    pub fn check_client(&self, client: &Client) -> Result<()> {
        InvalidGrant.require(self.client_id == client.id, "the grant is another client's")?;
        let is_strong = Level::from_factor(self.assurance.factor) >= client.minimum_acr;
        InvalidGrant.require(is_strong, "the login is below the client's minimum level")?;
        let has_scopes = client.get_allowed_scopes().contains(self.scopes);
        InvalidGrant.require(has_scopes, "the client has lost a scope of the grant")?;
        let is_allowed = self.offline.is_none() || client.get_offline_lifetime_ms().is_some();
        InvalidGrant.require(is_allowed, "the client no longer has offline access")
    }

    fn check_holder(&self, client: &Client, proven_thumbprint: Option<&str>) -> Result<()> {
        self.check_client(client)?;
        client.check_proof(proven_thumbprint)?;
        let bound_thumbprint = self.key_thumbprint.as_deref();
        let has_key = bound_thumbprint.is_none() || bound_thumbprint == proven_thumbprint;
        InvalidGrant.require(has_key, "the grant is bound to another DPoP key")
    }
}

impl AuthorizationCode {
    /// Checks all of a token request but that the code is unused and its session valid. Returns the
    /// scope of its access token.
    pub fn check_redemption(
        &self,
        parameters: &Parameters,
        client: &Client,
        proven_thumbprint: Option<&str>,
        now: i64,
    ) -> Result<TokenScope> {
        self.grant.check_holder(client, proven_thumbprint)?;
        InvalidGrant.require(now < self.expiry_time, "the code has expired")?;
        let has_same_uri = select_redirect_uri(parameters, client)? == self.redirect_uri;
        InvalidGrant.require(has_same_uri, "redirect_uri is not that of the code")?;
        // A verifier without a challenge shows a downgrade (RFC 9700, section 2.1.1).
        let verifier = parameters.find("code_verifier")?;
        InvalidGrant.require(
            verifier.is_none_or(is_code_verifier)
                && verifier.map(hash_secret) == self.code_challenge,
            "code_verifier does not match the code_challenge",
        )?;
        let granted = (self.grant.scopes, &self.grant.apis);
        client.narrow_scopes(parameters, granted, GrantType::AuthorizationCode)
    }

    /// Returns the grant of the code's tokens, if that outlives the browser's session.
    pub fn create_offline_grant(&self, client: &Client, now: i64) -> Option<Grant> {
        self.grant.scopes.contains(Scopes::OFFLINE_ACCESS).then_some(())?;
        let expiry_time = now + client.get_offline_lifetime_ms()?;
        let terms = OfflineTerms { session_id: self.session_id.clone(), expiry_time };
        Some(Grant { offline: Some(terms), ..self.grant.clone() })
    }
}

impl RefreshToken {
    /// Returns the scope of the new access token, which the request may narrow.
    pub fn check_refresh(
        &self,
        parameters: &Parameters,
        client: &Client,
        proven_thumbprint: Option<&str>,
    ) -> Result<TokenScope> {
        self.grant.check_holder(client, proven_thumbprint)?;
        let granted = (self.grant.scopes, &self.grant.apis);
        client.narrow_scopes(parameters, granted, GrantType::RefreshToken)
    }

    /// A token that anyone could use is replaced at each use (RFC 9700, section 4.14.2), and so is
    /// each token of a client with a grace period.
    pub fn is_rotating(&self, client: &Client) -> bool {
        (client.is_public() && self.grant.key_thumbprint.is_none())
            || client.get_refresh_grace_ms().is_some()
    }

    pub fn create_successor(&self, id: i64) -> Self {
        Self { grant: self.grant.clone(), id, parent_id: self.id }
    }
}

impl Hint {
    /// The caller verifies the signature.
    pub fn parse<'a>(text: &'a str, issuer: &str) -> Option<Jwt<'a, Self>> {
        let jwt = Jwt::<Self>::parse(text);
        let jwt = jwt.filter(|it| it.header.typ.as_deref() != Some(ACCESS_TOKEN_TYPE));
        jwt.filter(|it| it.claims.iss == issuer && it.claims.events.is_none())
    }

    pub fn get_client_id(&self) -> Option<&str> {
        self.aud.as_slice().first().map(String::as_str)
    }
}

/// RFC 7636, section 4.1.
pub fn is_code_verifier(text: &str) -> bool {
    (43..=128).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._~".contains(&byte))
}
