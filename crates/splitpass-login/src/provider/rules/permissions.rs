//! A client's members for APIs and offline grants, and the scopes that its requests get.
//!
//! A client with any of these members gets all that it requests, or an error. Any other client has
//! the rules of OpenID Connect Core, under which the service ignores what it does not know.

use std::num::NonZeroU32;

use anyhow::{Context as _, ensure};

use super::apis::{AccessList, ApiAccess, format_scope};
use super::clients::{Client, GrantType};
use super::error::OAuthCode::*;
use super::error::Result;
use super::parameters::Parameters;
use super::scopes::Scopes;

const DEFAULT_GRACE_SECONDS: u32 = 60;
/// With each of these, other providers let a client request access.
const UNSUPPORTED_PARAMETERS: [(&str, &str); 3] = [
    ("audience", "audience is not supported: send resource"),
    ("authorization_details", "authorization_details is not supported"),
    ("claims", "claims is not supported: send scope or acr_values"),
];

/// What one access token allows.
#[derive(Debug, PartialEq)]
pub struct TokenScope {
    pub scopes: Scopes,
    /// With it, the token is a JWT.
    pub api: Option<ApiAccess>,
}

impl TokenScope {
    /// Returns the value of `scope`.
    pub fn format(&self) -> String {
        format_scope(self.scopes, self.api.as_slice())
    }
}

impl Client {
    pub fn get_offline_lifetime_ms(&self) -> Option<i64> {
        self.offline_lifetime_hours.map(NonZeroU32::get).map(|hours| i64::from(hours) * 3_600_000)
    }

    /// Returns for how long after its first use a refresh token is accepted, if that is limited.
    pub fn get_refresh_grace_ms(&self) -> Option<i64> {
        let default_seconds = self.offline_lifetime_hours.map(|_| DEFAULT_GRACE_SECONDS);
        self.refresh_grace_seconds.or(default_seconds).map(|seconds| i64::from(seconds) * 1000)
    }

    /// Returns what an authorization request grants. `has_consent` is `prompt=consent`.
    pub fn authorize_scopes(
        &self,
        parameters: &Parameters,
        has_consent: bool,
    ) -> Result<(Scopes, AccessList)> {
        let mut scopes = Scopes::parse(parameters.find("scope")?.unwrap_or_default());
        let may_refresh = self.grant_types.contains(&GrantType::RefreshToken);
        let mut apis = AccessList::default();
        self.check_parameters(parameters)?;
        if self.is_strict() {
            parameters.find("scope")?.ok_or_else(|| InvalidScope.describe("scope is missing"))?;
            apis = self.resources.select(parameters)?;
            let is_possible = may_refresh || !scopes.contains(Scopes::OFFLINE_ACCESS);
            InvalidScope
                .require(is_possible, "offline_access needs the grant type refresh_token")?;
        } else if !has_consent || !may_refresh {
            // OpenID Connect Core, section 11.
            scopes = scopes.remove(Scopes::OFFLINE_ACCESS);
        }
        let is_empty = scopes.is_empty() && apis.is_empty();
        InvalidScope.require(!is_empty, "scope must include openid")?;
        let is_allowed = self.get_allowed_scopes().contains(scopes);
        InvalidScope.require(is_allowed, "the client may not request this scope")?;
        Ok((scopes, apis))
    }

    /// Returns a parameter of an accepted authorization request that `scopes` do not fulfill.
    pub fn find_ignored_parameter(
        &self,
        parameters: &Parameters,
        scopes: Scopes,
    ) -> Option<&'static str> {
        (!self.is_strict()).then_some(())?;
        let mut names = parameters.list("scope").flat_map(str::split_ascii_whitespace);
        if names.any(|name| scopes.list_names().all(|granted| granted != name)) {
            return Some("scope");
        }
        let mut names =
            UNSUPPORTED_PARAMETERS.map(|(name, _)| name).into_iter().chain(["resource"]);
        names.find(|name| parameters.list(name).next().is_some())
    }

    /// Returns the part of a grant's `scopes` and `apis` that a token request names.
    pub fn narrow_scopes(
        &self,
        parameters: &Parameters,
        (scopes, apis): (Scopes, &AccessList),
        grant_type: GrantType,
    ) -> Result<TokenScope> {
        self.check_parameters(parameters)?;
        let is_strict = self.is_strict() || !apis.is_empty();
        if !is_strict && grant_type == GrantType::AuthorizationCode {
            return Ok(TokenScope { scopes, api: None });
        }
        let api = if is_strict { apis.select_one(parameters)? } else { None };
        let is_permitted = api.as_ref().is_none_or(|access| self.resources.includes(access));
        InvalidGrant.require(is_permitted, "the client has lost this access to the API")?;
        let narrowed = parameters.find("scope")?.map_or(scopes, Scopes::parse);
        let is_granted = scopes.contains(narrowed) && (api.is_some() || !narrowed.is_empty());
        InvalidScope.require(is_granted, "the grant does not have this scope")?;
        Ok(TokenScope { scopes: narrowed, api })
    }

    /// Returns what the grant type `client_credentials` gives.
    pub fn authorize_itself(&self, parameters: &Parameters) -> Result<TokenScope> {
        let scopes = Scopes::parse(parameters.find("scope")?.unwrap_or_default());
        InvalidScope.require(scopes.is_empty(), "this scope needs a user")?;
        self.narrow_scopes(parameters, (scopes, &self.resources), GrantType::ClientCredentials)
    }

    pub(super) fn check_permissions(&self) -> anyhow::Result<()> {
        self.apis.check_access(&self.resources).context("resources")?;
        // Common middleware checks a JWT's `aud`, but not its `typ`.
        ensure!(
            self.apis.find(&self.id).is_none()
                || !self.grant_types.contains(&GrantType::AuthorizationCode),
            "client_id: an API has this resource, and could take ID tokens for access tokens"
        );
        for resource in &self.introspection_resources {
            let is_known = self.apis.find(resource).is_some();
            ensure!(is_known, "introspection_resources: apis lacks {resource}");
            ensure!(!self.is_public(), "introspection_resources: the client must authenticate");
        }
        if self.grant_types.contains(&GrantType::ClientCredentials) {
            ensure!(!self.is_public(), "client_credentials: the client must authenticate");
            ensure!(!self.resources.is_empty(), "client_credentials: resources is missing");
        }
        ensure!(
            self.get_refresh_grace_ms().is_none()
                || self.grant_types.contains(&GrantType::RefreshToken),
            "offline_lifetime_hours and refresh_grace_seconds need the grant type refresh_token"
        );
        Ok(())
    }

    fn is_strict(&self) -> bool {
        !self.resources.is_empty() || self.get_refresh_grace_ms().is_some()
    }

    fn check_parameters(&self, parameters: &Parameters) -> Result<()> {
        if !self.is_strict() {
            return self.apis.refuse_access(parameters);
        }
        UNSUPPORTED_PARAMETERS.into_iter().try_for_each(|(name, description)| {
            InvalidRequest.require(parameters.find(name)?.is_none(), description)
        })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use crate::provider::rules::apis::Apis;
    use crate::provider::rules::clients::Clients;
    use crate::provider::rules::keys::{SigningKeys, generate_ecdsa_key};

    /// Returns the error of a valid API and client after the changes to each.
    fn describe_error(api_changes: Value, client_changes: Value) -> Option<String> {
        let keys = SigningKeys::parse(&[generate_ecdsa_key().unwrap()]).unwrap();
        let mut api =
            json!({ "resource": "urn:a", "scopes": ["read"], "signingAlgorithm": "ES256" });
        let mut client = json!({
            "client_id": "a",
            "client_secret": "s",
            "grant_types": [],
            "id_token_signed_response_alg": "ES256",
        });
        for (object, changes) in [(&mut api, api_changes), (&mut client, client_changes)] {
            object.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        }
        let other_api = json!({ "resource": "urn:b", "signingAlgorithm": "ES256" });
        let apis = Apis::parse(&[api, other_api], &keys);
        let clients = apis.and_then(|apis| Clients::parse(&[client], &keys, &apis.into()));
        clients.err().map(|error| format!("{error:#}"))
    }

    #[test]
    fn names_the_cause_of_an_invalid_api() {
        assert_eq!(describe_error(json!({}), json!({})), None);
        for (changes, expected) in [
            (json!({ "resource": "orders" }), "resource: expected an absolute URI"),
            (json!({ "resource": "https://a.example/#a" }), "resource: expected"),
            (json!({ "resource": " urn:a" }), "resource: expected"),
            (json!({ "resource": "urn:b" }), "two APIs have the resource urn:b"),
            (json!({ "scopes": ["read write"] }), "scopes[0]: expected printable ASCII"),
            (json!({ "scopes": ["email"] }), "scopes[0]: email is reserved"),
            (json!({ "scope": "read" }), "unknown field `scope`"),
            (json!({ "tokenLifetimeSeconds": 3601 }), "tokenLifetimeSeconds: expected 1 to 3600"),
            (json!({ "signingAlgorithm": "HS256" }), "signingAlgorithm: none of the signingKeys"),
        ] {
            let message = describe_error(changes, json!({})).unwrap();
            assert!(message.contains(expected), "{message}");
        }
    }

    #[test]
    fn names_the_cause_of_an_invalid_permission() {
        let (method, grant_types) = ("token_endpoint_auth_method", json!(["client_credentials"]));
        for (changes, expected) in [
            (json!({ "resources": { "urn:c": [] } }), "resources: apis lacks urn:c"),
            (json!({ "resources": { "urn:b": ["read"] } }), "the API urn:b has no scope read"),
            (json!({ "resources": ["urn:a"] }), "resources: invalid type"),
            (json!({ "scope": "openid read" }), "List an API's scopes in resources"),
            (json!({ "introspection_resources": ["urn:c"] }), "apis lacks urn:c"),
            (json!({ "introspection_resources": ["urn:a"], method: "none" }), "must authenticate"),
            (json!({ "grant_types": grant_types, method: "none" }), "must authenticate"),
            (json!({ "grant_types": grant_types }), "resources is missing"),
            (json!({ "offline_lifetime_hours": 1 }), "need the grant type refresh_token"),
            (json!({ "offline_lifetime_hours": 0 }), "offline_lifetime_hours: invalid value"),
        ] {
            let message = describe_error(json!({}), changes).unwrap();
            assert!(message.contains(expected), "{message}");
        }
    }
}
