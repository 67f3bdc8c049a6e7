//! The applications of `login.json`, as the client metadata of OpenID Connect.

use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context as _, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use url::Url;

use super::apis::{AccessList, Apis};
use super::error::OAuthCode::InvalidGrant;
use super::error::{OAuthError, Result};
use super::jws::{Algorithm, PublicKey};
use super::keys::SigningKeys;
use super::parameters::Parameters;
use super::scopes::Scopes;
use crate::assurance::Level;
use crate::config::{convert_json, is_loopback};

/// Standard members that only describe a client, or whose behavior every client gets.
const DESCRIPTIVE_MEMBERS: [&str; 9] = [
    "backchannel_logout_session_required",
    "client_id_issued_at",
    "contacts",
    "initiate_login_uri",
    "logo_uri",
    "policy_uri",
    "require_auth_time",
    "sector_identifier_uri",
    "tos_uri",
];

pub struct Clients(HashMap<String, Client>);

/// It has no `Debug`, because it holds a secret.
#[derive(Deserialize)]
pub struct Client {
    #[serde(rename = "client_id")]
    pub id: String,
    #[serde(rename = "client_name")]
    pub name: Option<String>,
    #[serde(rename = "client_secret")]
    pub secret: Option<String>,
    /// In seconds since 1970. 0 means never.
    #[serde(default, rename = "client_secret_expires_at")]
    pub secret_expiry_time: i64,
    #[serde(default, rename = "token_endpoint_auth_method")]
    pub authentication_method: AuthenticationMethod,
    #[serde(rename = "token_endpoint_auth_signing_alg")]
    pub assertion_algorithm: Option<Algorithm>,
    #[serde(default = "get_default_algorithm", rename = "id_token_signed_response_alg")]
    pub id_token_algorithm: Algorithm,
    #[serde(default, rename = "dpop_bound_access_tokens")]
    pub requires_dpop: bool,
    #[serde(default = "list_default_grant_types")]
    pub grant_types: Vec<GrantType>,
    #[serde(default)]
    pub redirect_uris: Vec<String>,
    #[serde(default)]
    pub post_logout_redirect_uris: Vec<String>,
    pub backchannel_logout_uri: Option<Url>,
    #[serde(default)]
    pub default_acr_values: Vec<Level>,
    /// No request can lower it.
    #[serde(default)]
    pub minimum_acr: Level,
    pub default_max_age: Option<u32>,
    pub jwks: Option<KeySet>,
    pub jwks_uri: Option<Url>,
    pub response_modes: Option<Vec<ResponseMode>>,
    /// The APIs that the client may call, each with its scopes.
    #[serde(default)]
    pub resources: AccessList,
    /// The APIs whose access tokens the client may introspect.
    #[serde(default)]
    pub introspection_resources: Vec<String>,
    pub(super) offline_lifetime_hours: Option<NonZeroU32>,
    pub(super) refresh_grace_seconds: Option<u32>,
    /// All APIs, whether or not the client may call them.
    #[serde(skip)]
    pub(super) apis: Arc<Apis>,
    /// Whether the log has said that a request of the client was not fulfilled in full.
    #[serde(skip)]
    pub has_reported_omission: AtomicBool,
    #[serde(default)]
    application_type: ApplicationType,
    client_uri: Option<String>,
    response_types: Option<Vec<String>>,
    scope: Option<String>,
    subject_type: Option<String>,
    #[serde(flatten)]
    other_members: BTreeMap<String, IgnoredAny>,
}

#[derive(Clone, Copy, Default, Deserialize, PartialEq, strum::VariantNames)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum AuthenticationMethod {
    #[default]
    ClientSecretBasic,
    ClientSecretPost,
    ClientSecretJwt,
    PrivateKeyJwt,
    None,
}

#[derive(Clone, Copy, Deserialize, PartialEq, strum::EnumString, strum::VariantNames)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum GrantType {
    AuthorizationCode,
    RefreshToken,
    ClientCredentials,
}

/// A client's public keys. It omits those of unknown types, as RFC 7517 asks.
#[derive(Default, Deserialize)]
#[serde(from = "KeySetDocument")]
pub struct KeySet(Vec<ClientKey>);

#[derive(Deserialize)]
struct KeySetDocument {
    keys: Vec<Value>,
}

#[derive(Deserialize)]
struct ClientKey {
    kid: Option<String>,
    #[serde(rename = "use")]
    usage: Option<String>,
    #[serde(flatten)]
    public_key: PublicKey,
}

#[derive(Default, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum ApplicationType {
    #[default]
    Web,
    Native,
}

#[derive(
    BorshDeserialize,
    BorshSerialize,
    Clone,
    Copy,
    Debug,
    Deserialize,
    PartialEq,
    strum::EnumString,
    strum::VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ResponseMode {
    Query,
    Fragment,
    FormPost,
}

impl Clients {
    pub fn parse(entries: &[Value], keys: &SigningKeys, apis: &Arc<Apis>) -> anyhow::Result<Self> {
        let mut clients = HashMap::new();
        for (index, entry) in entries.iter().enumerate() {
            let id = entry["client_id"].as_str().filter(|id| !id.is_empty());
            let id = id.with_context(|| format!("clients[{index}]: expected a client_id"))?;
            let client =
                convert_json(entry).map(|it: Client| Client { apis: Arc::clone(apis), ..it });
            let client = client.and_then(|it| it.check(keys).map(|()| it));
            let client = client.with_context(|| format!("the client {id} is invalid"))?;
            let is_new = clients.insert(id.to_owned(), client).is_none();
            ensure!(is_new, "clients: two clients have the client_id {id}");
        }
        Ok(Self(clients))
    }

    /// Applies the provider's own minimum.
    pub fn require_level(mut self, level: Level) -> Self {
        self.0.values_mut().for_each(|client| client.minimum_acr = client.minimum_acr.max(level));
        self
    }

    pub fn find(&self, id: &str) -> Option<&Client> {
        self.0.get(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Client> {
        self.0.values()
    }
}

impl Client {
    pub fn is_public(&self) -> bool {
        self.authentication_method == AuthenticationMethod::None
    }

    pub fn is_native(&self) -> bool {
        self.application_type == ApplicationType::Native
    }

    /// Returns `client_name`, or else the application's host, or else its ID.
    pub fn get_display_name(&self) -> String {
        let get_host = |url: Url| url[url::Position::BeforeHost..url::Position::AfterPort].into();
        let name = self.name.clone().or_else(|| self.find_entry_url().map(get_host));
        name.unwrap_or_else(|| self.id.clone())
    }

    /// `proven_thumbprint` is that of the request's DPoP proof.
    pub fn check_proof(&self, proven_thumbprint: Option<&str>) -> Result<(), OAuthError> {
        let has_proof = proven_thumbprint.is_some() || !self.requires_dpop;
        InvalidGrant.require(has_proof, "the client must send a DPoP proof")
    }

    pub fn get_allowed_scopes(&self) -> Scopes {
        self.scope.as_deref().map_or(Scopes::ALL, Scopes::parse)
    }

    /// Returns the members that have no effect, and may be misspelled.
    pub fn list_unknown_members(&self) -> impl Iterator<Item = &str> {
        let names = self.other_members.keys().map(String::as_str);
        names.filter(|name| !DESCRIPTIVE_MEMBERS.contains(name))
    }

    /// Compares exactly, except for the port of a native client's loopback URI (RFC 8252).
    pub fn is_listed(&self, listed_uris: &[String], uri: &str) -> bool {
        let remove_port = |text: &str| {
            let mut url = Url::parse(text).ok()?;
            (url.scheme() == "http" && is_loopback(&url)).then_some(())?;
            url.set_port(None).ok().map(|()| url)
        };
        listed_uris.iter().any(|listed| listed == uri)
            || (self.is_native()
                && remove_port(uri).is_some_and(|url| {
                    listed_uris.iter().any(|listed| remove_port(listed).as_ref() == Some(&url))
                }))
    }

    /// Returns whether scripts of `origin` may use this client's tokens.
    pub fn allows_origin(&self, origin: &str) -> bool {
        let mut urls = self.redirect_uris.iter().filter_map(|uri| Url::parse(uri).ok());
        origin != "null" && urls.any(|url| url.origin().ascii_serialization() == origin)
    }

    /// Returns where a user enters the application, if it has a web address.
    pub fn find_entry_url(&self) -> Option<Url> {
        match (&self.client_uri, &self.application_type) {
            (Some(uri), _) => Url::parse(uri).ok(),
            (None, ApplicationType::Web) => {
                Url::parse(self.redirect_uris.first()?).and_then(|url| url.join("/")).ok()
            }
            (None, ApplicationType::Native) => None,
        }
    }

    fn check(&self, keys: &SigningKeys) -> anyhow::Result<()> {
        use AuthenticationMethod as Method;
        let algorithm = json!(self.id_token_algorithm);
        ensure!(
            keys.supports(self.id_token_algorithm),
            "id_token_signed_response_alg: none of the signingKeys supports {algorithm}"
        );
        match self.authentication_method {
            Method::None => {}
            Method::PrivateKeyJwt => ensure!(
                self.jwks.as_ref().is_some_and(|it| !it.0.is_empty()) != self.jwks_uri.is_some(),
                "private_key_jwt needs either jwks with a public key, or jwks_uri"
            ),
            _ => ensure!(
                self.secret.as_ref().is_some_and(|secret| !secret.is_empty()),
                "client_secret is missing, and token_endpoint_auth_method is not none"
            ),
        }
        let mut response_types = self.response_types.iter().flatten();
        ensure!(response_types.all(|it| it == "code"), "response_types: expected only code");
        let is_subject_public = self.subject_type.as_ref().is_none_or(|it| it == "public");
        ensure!(is_subject_public, "subject_type: expected public");
        let mut scopes = self.scope.iter().flat_map(|scope| scope.split_ascii_whitespace());
        if let Some(name) = scopes.find(|name| Scopes::parse(name).is_empty()) {
            bail!("scope: {name} is not one of {}. List an API's scopes in resources", Scopes::ALL);
        }
        ensure!(
            !self.redirect_uris.is_empty()
                || !self.grant_types.contains(&GrantType::AuthorizationCode),
            "redirect_uris: expected at least one URI"
        );
        self.check_permissions()?;
        self.check_uris()
    }

    fn check_uris(&self) -> anyhow::Result<()> {
        let is_web = |url: &Url| matches!(url.scheme(), "http" | "https");
        for (name, uris) in [
            ("redirect_uris", &self.redirect_uris),
            ("post_logout_redirect_uris", &self.post_logout_redirect_uris),
        ] {
            for (index, uri) in uris.iter().enumerate() {
                let url = Url::parse(uri).ok().filter(|url| url.fragment().is_none());
                let url = url.with_context(|| {
                    format!("{name}[{index}]: expected an absolute URI without a fragment")
                })?;
                let (is_allowed, expected) = match self.application_type {
                    ApplicationType::Web => (is_web(&url), "an http: or https: URI"),
                    ApplicationType::Native => (
                        url.scheme() == "https"
                            || (url.scheme() == "http" && is_loopback(&url))
                            || url.scheme().contains('.'),
                        "https:, http: on a loopback host, or a scheme such as com.example.app:",
                    ),
                };
                ensure!(is_allowed, "{name}[{index}]: expected {expected}");
            }
        }
        let client_url = self.client_uri.as_deref().map(Url::parse).transpose();
        for (name, url) in [
            ("client_uri", &client_url.context("client_uri")?),
            ("backchannel_logout_uri", &self.backchannel_logout_uri),
            ("jwks_uri", &self.jwks_uri),
        ] {
            ensure!(url.as_ref().is_none_or(is_web), "{name}: expected an http: or https: URI");
        }
        Ok(())
    }
}

impl KeySet {
    /// Returns the keys that may have made a signature whose header has `key_id`.
    pub fn list_candidates(&self, key_id: Option<&str>) -> impl Iterator<Item = &PublicKey> {
        let keys = self.0.iter().filter(move |key| {
            key.usage.as_ref().is_none_or(|usage| usage == "sig")
                && key_id.zip(key.kid.as_deref()).is_none_or(|(first, second)| first == second)
        });
        keys.map(|key| &key.public_key)
    }
}

impl From<KeySetDocument> for KeySet {
    fn from(document: KeySetDocument) -> Self {
        Self(document.keys.into_iter().filter_map(|key| serde_json::from_value(key).ok()).collect())
    }
}

fn get_default_algorithm() -> Algorithm {
    Algorithm::Rs256
}

fn list_default_grant_types() -> Vec<GrantType> {
    vec![GrantType::AuthorizationCode]
}

/// A client with a single redirect URI may omit it (RFC 6749, section 3.1.2.3).
pub fn select_redirect_uri<'a>(parameters: &'a Parameters, client: &'a Client) -> Result<&'a str> {
    match (parameters.find("redirect_uri")?, &client.redirect_uris[..]) {
        (None, [only_uri]) => Ok(only_uri),
        _ => parameters.require("redirect_uri"),
    }
}
