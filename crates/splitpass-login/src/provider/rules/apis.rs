//! The APIs of `login.json`, and the access to them that a request names (RFC 8707).

use std::collections::BTreeMap;

use anyhow::{Context as _, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools as _;
use serde::Deserialize;
use serde_json::{Value, json};
use url::Url;

use super::error::OAuthCode::*;
use super::error::Result;
use super::jws::Algorithm;
use super::keys::SigningKeys;
use super::parameters::Parameters;
use super::scopes::Scopes;
use crate::config::convert_json;

const DEFAULT_TOKEN_LIFETIME_SECONDS: i64 = 600;
pub const ACCESS_TOKEN_LIFETIME_SECONDS: i64 = 3600;

#[derive(Default)]
pub struct Apis(Vec<Api>);

/// A resource server.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct Api {
    /// The `aud` of its access tokens.
    resource: String,
    #[serde(default)]
    scopes: Vec<String>,
    token_lifetime_seconds: Option<i64>,
    signing_algorithm: Option<Algorithm>,
}

/// Some of the scopes of one API.
#[derive(BorshDeserialize, BorshSerialize, Clone, Debug, PartialEq)]
pub struct ApiAccess {
    pub resource: String,
    pub scopes: Vec<String>,
}

/// The access to each of several APIs. A client's member `resources` has it as an object.
#[derive(BorshDeserialize, BorshSerialize, Clone, Debug, Default, Deserialize, PartialEq)]
#[serde(from = "BTreeMap<String, Vec<String>>")]
pub struct AccessList(Vec<ApiAccess>);

impl Apis {
    pub fn parse(entries: &[Value], keys: &SigningKeys) -> anyhow::Result<Self> {
        let mut apis = Self::default();
        for (index, entry) in entries.iter().enumerate() {
            let api = convert_json(entry).and_then(|it: Api| it.check(keys).map(|()| it));
            let api = api.with_context(|| format!("apis[{index}] is invalid"))?;
            let is_new = apis.find(&api.resource).is_none();
            ensure!(is_new, "apis: two APIs have the resource {}", api.resource);
            apis.0.push(api);
        }
        Ok(apis)
    }

    pub fn find(&self, resource: &str) -> Option<&Api> {
        self.0.iter().find(|api| api.resource == resource)
    }

    pub fn list_scopes(&self) -> impl Iterator<Item = &str> {
        self.0.iter().flat_map(|api| &api.scopes).map(String::as_str).unique()
    }

    /// Fails unless each resource and scope of `list` exists.
    pub fn check_access(&self, list: &AccessList) -> anyhow::Result<()> {
        for ApiAccess { resource, scopes } in &list.0 {
            let api = self.find(resource).with_context(|| format!("apis lacks {resource}"))?;
            for scope in scopes {
                ensure!(api.scopes.contains(scope), "the API {resource} has no scope {scope}");
            }
        }
        Ok(())
    }

    /// Fails if `parameters` name the resource or a scope of any API.
    pub fn refuse_access(&self, parameters: &Parameters) -> Result<()> {
        let has_resource = parameters.list("resource").any(|it| self.find(it).is_some());
        InvalidTarget.require(!has_resource, "resource is not available to the client")?;
        let is_known = |name| self.0.iter().any(|api| api.scopes.iter().any(|it| it == name));
        let has_scope =
            parameters.list("scope").flat_map(str::split_ascii_whitespace).any(is_known);
        InvalidScope.require(!has_scope, "the client may not request this scope")
    }
}

impl Api {
    pub fn get_token_lifetime_seconds(&self) -> i64 {
        self.token_lifetime_seconds.unwrap_or(DEFAULT_TOKEN_LIFETIME_SECONDS)
    }

    /// RFC 9068 requires every resource server to support the default.
    pub fn get_algorithm(&self) -> Algorithm {
        self.signing_algorithm.unwrap_or(Algorithm::Rs256)
    }

    fn check(&self, keys: &SigningKeys) -> anyhow::Result<()> {
        // The parser would remove whitespace, which a client's parameter would then need.
        let is_uri = Url::parse(&self.resource).is_ok_and(|url| url.fragment().is_none())
            && self.resource.bytes().all(|byte| byte.is_ascii_graphic());
        ensure!(is_uri, "resource: expected an absolute URI without a fragment");
        for (index, scope) in self.scopes.iter().enumerate() {
            // RFC 6749, section 3.3.
            let is_allowed = |byte: u8| byte.is_ascii_graphic() && !b"\"\\".contains(&byte);
            ensure!(
                !scope.is_empty() && scope.bytes().all(is_allowed),
                "scopes[{index}]: expected printable ASCII without a space, quote or backslash"
            );
            ensure!(Scopes::parse(scope).is_empty(), "scopes[{index}]: {scope} is reserved");
        }
        // A signing key may be removed an hour after its last use.
        ensure!(
            (1..=ACCESS_TOKEN_LIFETIME_SECONDS).contains(&self.get_token_lifetime_seconds()),
            "tokenLifetimeSeconds: expected 1 to {ACCESS_TOKEN_LIFETIME_SECONDS}"
        );
        let name = json!(self.get_algorithm());
        let is_supported = keys.supports(self.get_algorithm());
        ensure!(is_supported, "signingAlgorithm: none of the signingKeys supports {name}");
        Ok(())
    }
}

impl AccessList {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn find(&self, resource: &str) -> Option<&ApiAccess> {
        self.0.iter().find(|access| access.resource == resource)
    }

    /// Returns the part of this list that `resource` and `scope` name. Naming more is an error.
    ///
    /// Without `resource`, each scope selects its API. Without `scope`, an API has all of its scopes.
    pub fn select(&self, parameters: &Parameters) -> Result<Self> {
        let mut named = Vec::new();
        for resource in parameters.list("resource").unique() {
            let refuse = || InvalidTarget.describe("resource is not available to the client");
            named.push(self.find(resource).ok_or_else(refuse)?);
        }
        let has_resource = !named.is_empty();
        let candidates = if has_resource { named } else { self.0.iter().collect() };
        let Some(text) = parameters.find("scope")? else {
            return Ok(Self(candidates.into_iter().cloned().collect()));
        };
        let names = text.split_ascii_whitespace().filter(|name| Scopes::parse(name).is_empty());
        let names: Vec<_> = names.unique().collect();
        for name in &names {
            let api_count = candidates.iter().filter(|it| it.has_scope(name)).count();
            InvalidScope.require(api_count > 0, "a scope is unknown or not available")?;
            let is_unambiguous = has_resource || api_count == 1;
            InvalidScope.require(is_unambiguous, "several APIs have a scope, so send resource")?;
        }
        let narrowed = candidates.into_iter().map(|access| ApiAccess {
            resource: access.resource.clone(),
            scopes: names.iter().filter(|it| access.has_scope(it)).map(|&it| it.into()).collect(),
        });
        Ok(Self(narrowed.filter(|access| has_resource || !access.scopes.is_empty()).collect()))
    }

    /// As [`Self::select`], for one access token. No API can then present it to another.
    pub fn select_one(&self, parameters: &Parameters) -> Result<Option<ApiAccess>> {
        let accesses = self.select(parameters)?.0.into_iter();
        let refuse =
            |_| InvalidTarget.describe("an access token is for one API: send its resource");
        accesses.at_most_one().map_err(refuse)
    }

    /// Returns the value of `scope` for `scopes` and this list.
    pub fn format_scope(&self, scopes: Scopes) -> String {
        format_scope(scopes, &self.0)
    }

    pub fn includes(&self, access: &ApiAccess) -> bool {
        let own = self.find(&access.resource);
        own.is_some_and(|own| access.scopes.iter().all(|scope| own.has_scope(scope)))
    }
}

impl ApiAccess {
    pub fn has_scope(&self, name: &str) -> bool {
        self.scopes.iter().any(|scope| scope == name)
    }
}

impl From<BTreeMap<String, Vec<String>>> for AccessList {
    fn from(members: BTreeMap<String, Vec<String>>) -> Self {
        let convert = |(resource, scopes): (_, Vec<String>)| ApiAccess {
            resource,
            scopes: scopes.into_iter().unique().collect(),
        };
        Self(members.into_iter().map(convert).collect())
    }
}

/// Returns the value of `scope` for `scopes` and `accesses`.
pub fn format_scope(scopes: Scopes, accesses: &[ApiAccess]) -> String {
    let mut names: Vec<&str> = scopes.list_names().collect();
    names.extend(accesses.iter().flat_map(|access| &access.scopes).map(String::as_str).unique());
    names.join(" ")
}
