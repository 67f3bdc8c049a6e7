//! The claims of a JWT access token (RFC 9068), which also describe any token to introspection.

use std::mem::take;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::USERINFO_PATH;
use super::clients::Client;
use super::jws::{Audience, Jwt};
use super::keys::SigningKeys;
use super::permissions::TokenScope;
use super::scopes::Scopes;
use super::tokens::{ACCESS_TOKEN_TYPE, Grant};

/// Times are in seconds. A JWT has `aud`, `iat`, `exp` and `jti`.
#[derive(Default, Deserialize, Serialize)]
pub struct TokenClaims {
    pub iss: String,
    /// The account, or without `grant_id` the client. A sealed token leaves it to its session.
    pub sub: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub aud: Option<Audience>,
    pub client_id: String,
    pub scope: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub iat: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub exp: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub jti: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    auth_time: Option<i64>,
    /// `acr` and `amr`.
    #[serde(flatten)]
    assurance: Map<String, Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cnf: Option<Confirmation>,
    /// The key of the grant's row, from which no token can be built.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub grant_id: Option<String>,
}

/// RFC 9449, section 6.
#[derive(Deserialize, Serialize)]
struct Confirmation {
    jkt: String,
}

impl TokenClaims {
    /// Describes a token with all of the scopes of `grant`, but for no API.
    pub fn from_grant(grant: &Grant) -> Self {
        let claims = Self {
            client_id: grant.client_id.clone(),
            scope: grant.scopes.to_string(),
            auth_time: grant.login_time.map(|time| time / 1000),
            assurance: json!(grant.assurance).as_object_mut().map(take).unwrap_or_default(),
            grant_id: Some(grant.derive_id()),
            ..Self::default()
        };
        claims.bind_to_key(grant.key_thumbprint.as_deref())
    }

    /// Describes a token that `client` holds for itself.
    pub fn from_client(client: &Client) -> Self {
        Self { sub: client.id.clone(), client_id: client.id.clone(), ..Self::default() }
    }

    /// Returns the claims of an access token that one of `keys` has signed. It may have expired.
    pub fn verify(text: &str, issuer: &str, keys: &SigningKeys) -> Option<Self> {
        let jwt = Jwt::<Self>::parse(text)?;
        let is_valid = jwt.header.typ.as_deref() == Some(ACCESS_TOKEN_TYPE)
            && jwt.claims.iss == issuer
            && keys.list_public_keys().any(|key| jwt.is_signed_by(key));
        is_valid.then_some(jwt.claims)
    }

    pub fn bind_to_key(self, thumbprint: Option<&str>) -> Self {
        Self { cnf: thumbprint.map(|jkt| Confirmation { jkt: jkt.to_owned() }), ..self }
    }

    /// With `openid`, the userinfo endpoint is a second audience, because stock clients send it
    /// whichever access token they have.
    pub fn restrict_to(self, issuer: &str, token_scope: &TokenScope) -> Self {
        let has_userinfo = token_scope.scopes.contains(Scopes::OPENID);
        let resource = token_scope.api.as_ref().map(|access| access.resource.clone());
        let aud = resource.map(|resource| match has_userinfo {
            true => Audience::Several(vec![resource, format!("{issuer}{USERINFO_PATH}")]),
            false => Audience::One(resource),
        });
        Self { iss: issuer.to_owned(), aud, scope: token_scope.format(), ..self }
    }

    pub fn find_resource(&self) -> Option<&String> {
        self.aud.as_ref()?.as_slice().first()
    }

    pub fn find_key_thumbprint(&self) -> Option<&str> {
        self.cnf.as_ref().map(|confirmation| confirmation.jkt.as_str())
    }

    /// Returns whether `client` holds the token, or introspects for its API (RFC 7662, section 4).
    pub fn is_visible_to(&self, client: &Client) -> bool {
        self.client_id == client.id
            || self.find_resource().is_some_and(|it| client.introspection_resources.contains(it))
    }

    /// Returns whether `holder` may still have the token's access, after a reload.
    pub fn is_permitted_to(&self, holder: &Client) -> bool {
        let Some(resource) = self.find_resource() else { return true };
        let mut names = self.scope.split_ascii_whitespace();
        holder.resources.find(resource).is_some_and(|access| {
            names.all(|name| access.has_scope(name) || !Scopes::parse(name).is_empty())
        })
    }
}
