//! `login.json`. `docs/guide/login-service.md` describes each key.

mod administration;
mod attempts;
mod factors;
mod webhooks;

use std::net::{IpAddr, Ipv4Addr};
use std::num::{NonZeroU16, NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, anyhow, bail, ensure};
use ipnet::IpNet;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use url::Url;

use self::administration::AdministrationConfig;
pub use self::administration::{Role, hash_token};
pub use self::attempts::{AttemptConfig, HookConfig, is_secure};
pub use self::factors::FactorConfig;
use self::webhooks::check_webhooks;
pub use self::webhooks::{SigningKey, WebhookConfig};
use crate::languages::Languages;

const LOOPBACK_HOSTS: [&str; 3] = ["localhost", "127.0.0.1", "[::1]"];
/// A well-formed input of `fuzzing::parse_config`.
#[cfg(feature = "fuzzing")]
pub const CONFIG_SEED: &str = r#"{
    "origin": "https://login.example",
    "mail": { "url": "smtps://mail.example", "from": "login@example.com" },
    "breachedPasswords": { "rangeUrl": "https://range.example/" },
    "administration": { "port": 3100, "tokens": [] },
    "webhooks": [{ "name": "all", "url": "https://web.example/events", "events": ["login"],
        "secrets": ["whsec_AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"] }],
    "languages": ["en", "pt-BR"],
    "attempts": { "hook": { "url": "https://web.example/hook", "secret": "0123456789abcdef" } },
    "trustedProxies": ["loopback", "10.0.0.0/255.0.0.0"],
    "apis": [{ "resource": "urn:api", "scopes": ["read", "write"], "signingAlgorithm": "EdDSA" }],
    "clients": [
        { "client_id": "web", "client_secret": "0c1f2e7d9b", "id_token_signed_response_alg": "EdDSA",
          "redirect_uris": ["https://web.example/callback"], "resources": { "urn:api": ["read"] },
          "post_logout_redirect_uris": ["https://web.example/callback"] },
        { "client_id": "app", "application_type": "native", "token_endpoint_auth_method": "none",
          "id_token_signed_response_alg": "EdDSA", "redirect_uris": ["http://127.0.0.1/callback"] },
        { "client_id": "keyed", "token_endpoint_auth_method": "private_key_jwt", "grant_types": [],
          "id_token_signed_response_alg": "EdDSA", "jwks": { "keys": [
            { "kty": "OKP", "crv": "Ed25519", "x": "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo" }] } }
    ]
}"#;

/// It has no `Debug`, because its URLs and clients hold passwords.
#[derive(Clone, Deserialize, PartialEq)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct Config {
    /// The issuer, without a trailing slash.
    pub origin: String,
    #[serde(default = "get_default_name")]
    pub name: String,
    #[serde(default = "get_default_host")]
    pub host: String,
    #[serde(default = "get_default_port")]
    pub port: NonZeroU16,
    #[serde(default = "get_default_host")]
    pub metrics_host: String,
    pub metrics_port: Option<NonZeroU16>,
    pub tls: Option<TlsConfig>,
    pub trusted_proxies: Option<Vec<ProxyNetworks>>,
    #[serde(default)]
    pub database: DatabaseLocation,
    /// The most connections to PostgreSQL that an instance opens.
    #[serde(default = "get_default_pool_size")]
    pub database_pool_size: NonZeroUsize,
    #[serde(default = "get_default_secrets_file")]
    pub secrets_file: PathBuf,
    #[serde(default = "get_default_cluster_file")]
    pub cluster_file: PathBuf,
    #[serde(default = "get_default_registrar_key_file")]
    pub registrar_key_file: PathBuf,
    /// The output of `apps/login/scripts/build`.
    pub page_directory: Option<PathBuf>,
    pub branding_directory: Option<PathBuf>,
    #[serde(default)]
    pub languages: Languages,
    /// Without it, the service runs a relay of its own.
    pub relay: Option<Url>,
    /// Identifies that relay to the operators that list it.
    pub relay_key_file: Option<PathBuf>,
    pub mail: MailConfig,
    /// Client metadata, which `provider::rules::clients` checks.
    pub clients: Vec<serde_json::Value>,
    /// The resource servers, which `provider::rules::apis` checks.
    #[serde(default)]
    pub apis: Vec<serde_json::Value>,
    #[serde(default)]
    pub factors: FactorConfig,
    pub legacy: Option<LegacyConfig>,
    #[serde(default = "get_default_count::<336>")]
    pub session_lifetime_hours: NonZeroU32,
    #[serde(default = "get_default_count::<90>")]
    pub event_retention_days: NonZeroU32,
    #[serde(default)]
    pub rate_limits: RateLimitConfig,
    #[serde(default)]
    pub attempts: AttemptConfig,
    pub breached_passwords: Option<BreachedPasswordsConfig>,
    pub administration: Option<AdministrationConfig>,
    #[serde(default = "get_default_count::<400>")]
    pub audit_retention_days: NonZeroU32,
    #[serde(default)]
    pub webhooks: Vec<WebhookConfig>,
}

#[derive(Clone, Deserialize, PartialEq)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct TlsConfig {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

#[derive(Clone, Deserialize, PartialEq)]
#[serde(from = "String")]
pub enum DatabaseLocation {
    Sqlite(PathBuf),
    /// A `postgres:` or `postgresql:` URL.
    Postgresql(String),
}

#[derive(Clone, Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
pub struct MailConfig {
    /// An `smtp:` or `smtps:` URL.
    pub url: Url,
    pub from: String,
}

#[derive(Clone, Deserialize, PartialEq)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct LegacyConfig {
    pub migration_key_file: PathBuf,
    pub table: PathBuf,
    pub decoy_fraction: Option<f64>,
}

/// The range service that the page asks about each new password.
#[derive(Clone, Deserialize, PartialEq, serde::Serialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct BreachedPasswordsConfig {
    /// The page appends the prefix of a hash.
    pub range_url: Url,
    /// Whether a failure of the range service refuses the password.
    #[serde(default)]
    pub is_required: bool,
}

/// Per IPv4 address or IPv6 /56, at each instance.
#[derive(Clone, Deserialize, PartialEq)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase")]
pub struct RateLimitConfig {
    pub requests_per_minute: NonZeroU32,
    pub legacy_checks_per_minute: NonZeroU32,
    pub mails_per_hour: NonZeroU32,
}

/// One entry of `trustedProxies`: an address, a network, or the name of several.
#[derive(Clone, Deserialize, PartialEq)]
#[serde(try_from = "String")]
pub struct ProxyNetworks(Vec<IpNet>);

impl Config {
    /// Relative paths in the file start at its directory.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = read_text_file(path)?;
        let directory = std::path::absolute(path)?.with_file_name("");
        Self::parse(&text, &directory).with_context(|| format!("{} is invalid", path.display()))
    }

    pub fn parse(text: &str, directory: &Path) -> anyhow::Result<Self> {
        let mut config: Self = parse_json(text)?;
        config.check_urls()?;
        config.attempts.check()?;
        check_webhooks(&config.webhooks)?;
        if let Some(administration) = &config.administration {
            administration.check(config.tls.is_some())?;
        }
        for path in config.list_paths() {
            *path = directory.join(&*path);
        }
        Ok(config)
    }

    /// Returns whether browsers reach the service over HTTPS.
    pub fn is_https(&self) -> bool {
        self.origin.starts_with("https:")
    }

    /// If the service speaks plain HTTP, an HTTPS origin has a proxy, by default on this machine.
    pub fn list_trusted_proxies(&self) -> Vec<IpNet> {
        match &self.trusted_proxies {
            Some(entries) => entries.iter().flat_map(|entry| entry.0.clone()).collect(),
            None if self.is_https() && self.tls.is_none() => list_named_networks("loopback"),
            None => Vec::new(),
        }
    }

    fn check_urls(&self) -> anyhow::Result<()> {
        let is_secure_origin = Url::parse(&self.origin).is_ok_and(|url| {
            url.origin().ascii_serialization() == self.origin
                && (url.scheme() == "https" || (url.scheme() == "http" && is_loopback(&url)))
        });
        ensure!(is_secure_origin, "origin: expected https://HOST, without a path");
        self.factors.check(Url::parse(&self.origin)?.host_str().unwrap_or_default())?;
        ensure!(self.tls.is_none() || self.is_https(), "tls: origin must be an https: URL");
        let is_smtp = matches!(self.mail.url.scheme(), "smtp" | "smtps");
        ensure!(is_smtp, "mail.url: expected an smtp: or smtps: URL");
        if let Some(BreachedPasswordsConfig { range_url: url, .. }) = &self.breached_passwords {
            // The host goes into the content security policy, which cannot name an IPv6 address.
            let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".:-".contains(&byte);
            ensure!(
                (url.scheme() == "https" || (url.scheme() == "http" && is_loopback(url)))
                    && url.authority().bytes().all(is_plain)
                    && url.as_str().ends_with(['/', '='])
                    && url.fragment().is_none(),
                "breachedPasswords.rangeUrl: expected a URL such as https://HOST/range/"
            );
        }
        if let Some(relay) = &self.relay {
            let is_http = matches!(relay.scheme(), "http" | "https");
            ensure!(is_http, "relay: expected an http: or https: URL");
            ensure!(self.relay_key_file.is_none(), "relayKeyFile: it has no effect beside relay");
        }
        Ok(())
    }

    fn list_paths(&mut self) -> Vec<&mut PathBuf> {
        let mut paths =
            vec![&mut self.secrets_file, &mut self.cluster_file, &mut self.registrar_key_file];
        paths.extend(&mut self.branding_directory);
        paths.extend(self.page_directory.iter_mut().chain(&mut self.relay_key_file));
        if let DatabaseLocation::Sqlite(path) = &mut self.database {
            paths.push(path);
        }
        if let Some(tls) = &mut self.tls {
            paths.extend([&mut tls.certificate_file, &mut tls.key_file]);
        }
        if let Some(legacy) = &mut self.legacy {
            paths.extend([&mut legacy.migration_key_file, &mut legacy.table]);
        }
        paths
    }
}

/// Returns whether the host of `url` is this machine.
pub fn is_loopback(url: &Url) -> bool {
    url.host_str().is_some_and(|host| LOOPBACK_HOSTS.contains(&host))
}

/// Returns the text of a UTF-8 file, without a byte-order mark.
pub fn read_text_file(path: &Path) -> anyhow::Result<String> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.strip_prefix('\u{feff}').unwrap_or(&text).to_owned())
}

/// Of a repeated key, the last value counts.
pub fn parse_json<T: DeserializeOwned>(text: &str) -> anyhow::Result<T> {
    let value =
        serde_json::from_str(text).map_err(|error| anyhow!("JSON syntax error: {error}"))?;
    convert_json(&value)
}

/// The error names the key. It quotes no string, which may be a secret.
pub fn convert_json<T: DeserializeOwned>(value: &serde_json::Value) -> anyhow::Result<T> {
    serde_path_to_error::deserialize(value).map_err(|error| {
        let mut reason = error.inner().to_string();
        if let (Some(start), Some(end)) = (reason.find('"'), reason.rfind('"')) {
            reason.replace_range(start..=end, "(omitted)");
        }
        match error.path().iter().next() {
            Some(_) => anyhow!("{}: {reason}", error.path()),
            None => anyhow!(reason),
        }
    })
}

impl From<String> for DatabaseLocation {
    fn from(text: String) -> Self {
        match text.starts_with("postgres://") || text.starts_with("postgresql://") {
            true => Self::Postgresql(text),
            false => Self::Sqlite(text.into()),
        }
    }
}

impl Default for DatabaseLocation {
    fn default() -> Self {
        Self::Sqlite("login.sqlite".into())
    }
}

impl Default for RateLimitConfig {
    fn default() -> Self {
        Self {
            requests_per_minute: get_default_count::<600>(),
            legacy_checks_per_minute: get_default_count::<20>(),
            mails_per_hour: get_default_count::<30>(),
        }
    }
}

impl TryFrom<String> for ProxyNetworks {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        let parse_netmask = || {
            let (address, netmask) = text.split_once('/')?;
            IpNet::with_netmask(address.parse().ok()?, netmask.parse::<Ipv4Addr>().ok()?.into())
                .ok()
        };
        let address = text.parse::<IpAddr>().ok().map(|address| address.to_canonical().into());
        let network = address.or_else(|| text.parse().ok()).or_else(parse_netmask);
        let networks = network.map_or_else(|| list_named_networks(&text), |it| vec![it]);
        if networks.is_empty() {
            bail!("expected an IP address, a network, loopback, linklocal or uniquelocal");
        }
        Ok(Self(networks))
    }
}

fn list_named_networks(name: &str) -> Vec<IpNet> {
    let networks: &[&str] = match name {
        "loopback" => &["127.0.0.0/8", "::1/128"],
        "linklocal" => &["169.254.0.0/16", "fe80::/10"],
        "uniquelocal" => &["10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "fc00::/7"],
        _ => &[],
    };
    networks.iter().map(|text| text.parse().expect("the constant is a network")).collect()
}

fn get_default_name() -> String {
    "Splitpass".to_owned()
}

pub fn get_default_host() -> String {
    "127.0.0.1".to_owned()
}

fn get_default_port() -> NonZeroU16 {
    const { NonZeroU16::new(3000).expect("the constant is positive") }
}

fn get_default_pool_size() -> NonZeroUsize {
    const { NonZeroUsize::new(10).expect("the constant is positive") }
}

fn get_default_count<const COUNT: u32>() -> NonZeroU32 {
    const { NonZeroU32::new(COUNT).expect("COUNT must be positive") }
}

fn get_default_secrets_file() -> PathBuf {
    "secrets.json".into()
}

fn get_default_cluster_file() -> PathBuf {
    "cluster.json".into()
}

fn get_default_registrar_key_file() -> PathBuf {
    "registrar.key".into()
}
