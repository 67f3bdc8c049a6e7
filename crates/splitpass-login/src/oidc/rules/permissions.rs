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
use super::tokens::Scopes;

const DEFAULT_GRACE_SECONDS: u32 = 60;
const MAX_GRACE_SECONDS: u32 = 3600;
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
        ensure!(
            self.refresh_grace_seconds.is_none_or(|seconds| seconds <= MAX_GRACE_SECONDS),
            "refresh_grace_seconds: expected at most {MAX_GRACE_SECONDS}"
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
