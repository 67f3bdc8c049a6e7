//! `node.toml`: one node's identity, files, addresses and limits.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use splitpass_crypto::{PublicSealingKey, validate_sealing_key};
use splitpass_node::admission::{RateLimitConfig, require_nonzero};
use splitpass_protocol::{NodeId, OperatorIndex};

use crate::ServerError;

/// The contents of `node.toml`. `docs/guide/configuration.md` describes every key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The node's operator.
    pub operator: OperatorIndex,
    /// The node's number within its operator.
    pub node: NodeId,
    /// Threads that serve clients. The default is two thirds of the cores, rounded up.
    pub worker_threads: Option<NonZeroUsize>,
    /// Origins of the web pages that may read replies, or `"*"` for all.
    #[serde(default)]
    pub cors_origins: Vec<String>,
    /// How many missing shares neither fail `splitpass status --check` nor raise an alert.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tolerated_missing_shares: Option<u64>,
    /// Whether accounts may create account keys. Setup sets it for a new cluster. It is off by default
    /// because release 0.4.1 cannot decode such an account: set it once every node has upgraded.
    /// See `journal/account-key.md`.
    #[serde(default)]
    pub account_keys: bool,
    /// The node's files.
    pub files: FileConfig,
    /// The node's listening addresses.
    pub listen: ListenConfig,
    /// A certificate from a public authority, for browsers.
    pub public_certificate: Option<PublicCertificateConfig>,
    /// Bounds on client connections.
    #[serde(default)]
    pub limits: LimitConfig,
    /// Bounds on each source address.
    #[serde(default)]
    pub rate_limit: RateLimitConfig,
    /// The relays that may name their clients' addresses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<ListedRelayConfig>,
    /// Memory and group commit of the store.
    #[serde(default)]
    pub storage: StorageConfig,
    /// The diagnostic log on standard error.
    #[serde(default)]
    pub log: LogConfig,
}

/// A node's files. [`NodeConfig::load`] resolves relative paths against the directory of `node.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FileConfig {
    /// The pinned `cluster.json`.
    pub cluster: PathBuf,
    /// The operator's private keys.
    pub operator_keys: PathBuf,
    /// The node's certificate chain under one of its operator's TLS roots, in PEM.
    pub certificate: PathBuf,
    /// The private key of `certificate`, in PEM.
    pub certificate_key: PathBuf,
    /// All replicated and logged state.
    pub data_directory: PathBuf,
    /// Detects an old copy of `data_directory`, and must be outside it.
    pub high_water_mark: PathBuf,
    /// Receives one JSON line per write and administrative action.
    pub audit_log: PathBuf,
}

/// A node's listening addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListenConfig {
    /// UDP and HTTPS for clients.
    pub client: SocketAddr,
    /// Mutual TLS for other nodes and for this operator's administrators.
    pub peer: SocketAddr,
    /// Plain HTTP for metrics, liveness and readiness. It must not be public.
    pub metrics: Option<SocketAddr>,
}

/// The certificate for browsers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicCertificateConfig {
    /// The certificate chain, in PEM.
    pub certificate: PathBuf,
    /// The private key, in PEM.
    pub certificate_key: PathBuf,
}

/// Bounds on client connections.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LimitConfig {
    /// Open client connections. The descriptor limit and the memory limit may lower it.
    pub max_connections: NonZeroUsize,
    /// The most memory for the process. A lower limit of its control group or machine applies too.
    pub memory_mib: Option<NonZeroU32>,
    /// Time to complete a TLS handshake, and to send one request.
    pub request_timeout_ms: NonZeroU32,
    /// Time that a connection may stay open without a request.
    pub idle_timeout_ms: NonZeroU32,
    /// How long a new request may wait during an overload before the node sheds it.
    pub target_queueing_delay_ms: NonZeroU32,
    /// How long a busy node collects datagrams, so that they share wake-ups and SIMD batches.
    pub busy_poll_interval_us: u16,
    /// How long after its last start request a stopping node waits for the finish request.
    pub shutdown_grace_period_ms: u32,
}

/// A relay whose clients are limited one by one. Any other relay is one source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListedRelayConfig {
    /// From `splitpass relay-key`.
    pub public_key: PublicSealingKey,
    /// The operations that all relays with this key may begin on this node.
    #[serde(default = "require_nonzero::<50_000>")]
    pub operations_per_second: NonZeroU32,
}

/// Memory and group commit of the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct StorageConfig {
    /// The bound on writes that are held in memory until a checkpoint.
    pub memory_budget_mib: NonZeroU32,
    /// The time between the starts of two group commits under sustained load.
    pub commit_interval_us: u32,
}

/// The diagnostic log on standard error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LogConfig {
    /// A level, or comma-separated `target=level` directives. `SPLITPASS_LOG` overrides it.
    pub level: String,
    /// The format of each line.
    pub format: LogFormat,
}

/// The format of a log line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// One JSON object.
    Json,
    /// A message and `key=value` pairs.
    Text,
}

impl NodeConfig {
    /// Returns a configuration with production defaults.
    pub fn new(
        operator: OperatorIndex,
        node: NodeId,
        files: FileConfig,
        listen: ListenConfig,
    ) -> Self {
        Self {
            operator,
            node,
            worker_threads: None,
            cors_origins: Vec::new(),
            tolerated_missing_shares: None,
            account_keys: false,
            files,
            listen,
            public_certificate: None,
            limits: LimitConfig::default(),
            rate_limit: RateLimitConfig::default(),
            relays: Vec::new(),
            storage: StorageConfig::default(),
            log: LogConfig::default(),
        }
    }

    /// Reads `path` and makes every path in it absolute.
    pub fn load(path: &Path) -> Result<Self, ServerError> {
        let text = std::fs::read_to_string(path).map_err(ServerError::for_file(path))?;
        let mut config: Self = toml::from_str(&text).map_err(ServerError::for_file(path))?;
        let absolute_path = std::path::absolute(path).map_err(ServerError::for_file(path))?;
        config.resolve_paths(absolute_path.parent().unwrap_or(&absolute_path));
        for address in [&mut config.listen.client, &mut config.listen.peer] {
            *address = crate::sockets::adapt_wildcard(*address);
        }
        for origin in &mut config.cors_origins {
            *origin = serialize_origin(origin).ok_or_else(|| {
                ServerError::for_file(path)(format!(
                    "cors_origins: {origin:?} is not \"*\" or scheme://host[:port] without a path"
                ))
            })?;
        }
        config.validate().map_err(ServerError::for_file(path))?;
        Ok(config)
    }

    /// Returns the text of `node.toml`. Fails if a path is not UTF-8.
    pub fn to_toml(&self) -> Result<String, ServerError> {
        toml::to_string(self).map_err(|error| ServerError::Config(error.to_string()))
    }

    fn resolve_paths(&mut self, directory: &Path) {
        let files = &mut self.files;
        let required_paths = [
            &mut files.cluster,
            &mut files.operator_keys,
            &mut files.certificate,
            &mut files.certificate_key,
            &mut files.data_directory,
            &mut files.high_water_mark,
            &mut files.audit_log,
        ];
        let public_paths = (self.public_certificate.iter_mut())
            .flat_map(|public| [&mut public.certificate, &mut public.certificate_key]);
        for path in required_paths.into_iter().chain(public_paths) {
            *path = directory.join(&path);
        }
    }

    fn validate(&self) -> Result<(), String> {
        let files = &self.files;
        for (key, path) in [
            ("high_water_mark", &files.high_water_mark),
            ("operator_keys", &files.operator_keys),
            ("certificate_key", &files.certificate_key),
        ] {
            if path.starts_with(&files.data_directory) {
                return Err(format!(
                    "files.{key} ({}) must be outside files.data_directory",
                    path.display()
                ));
            }
        }
        for ListedRelayConfig { public_key, .. } in &self.relays {
            validate_sealing_key(public_key)
                .map_err(|error| format!("relays.public_key {public_key}: {error}"))?;
        }
        let ListenConfig { client, peer, metrics } = self.listen;
        let addresses: Vec<_> = [client, peer].into_iter().chain(metrics).collect();
        for (index, first) in addresses.iter().enumerate() {
            let is_conflict = |second: &&SocketAddr| {
                let is_wildcard = first.ip().is_unspecified() || second.ip().is_unspecified();
                first.port() == second.port()
                    && first.port() != 0
                    && (is_wildcard || first.ip() == second.ip())
            };
            if let Some(second) = addresses[..index].iter().find(is_conflict) {
                return Err(format!("listen: {second} and {first} use the same port"));
            }
        }
        Ok(())
    }
}

impl LimitConfig {
    pub(crate) fn get_request_timeout(&self) -> Duration {
        Duration::from_millis(self.request_timeout_ms.get().into())
    }

    pub(crate) fn get_idle_timeout(&self) -> Duration {
        Duration::from_millis(self.idle_timeout_ms.get().into())
    }

    pub(crate) fn get_busy_poll_interval(&self) -> Duration {
        Duration::from_micros(self.busy_poll_interval_us.into())
    }

    pub(crate) fn get_shutdown_grace_period(&self) -> Duration {
        Duration::from_millis(self.shutdown_grace_period_ms.into())
    }

    pub(crate) fn get_target_queueing_delay(&self) -> Duration {
        Duration::from_millis(self.target_queueing_delay_ms.get().into())
    }
}

impl StorageConfig {
    pub(crate) fn get_commit_interval(&self) -> Duration {
        Duration::from_micros(self.commit_interval_us.into())
    }
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            memory_budget_mib: require_nonzero::<512>(),
            commit_interval_us: splitpass_store::StoreOptions::DEFAULT_COMMIT_INTERVAL_US,
        }
    }
}

impl Default for LimitConfig {
    fn default() -> Self {
        Self {
            max_connections: const { NonZeroUsize::new(100_000).expect("not zero") },
            memory_mib: None,
            request_timeout_ms: require_nonzero::<5_000>(),
            idle_timeout_ms: require_nonzero::<60_000>(),
            target_queueing_delay_ms: require_nonzero::<60>(),
            busy_poll_interval_us: 3000,
            shutdown_grace_period_ms: 1_000,
        }
    }
}

impl Default for LogConfig {
    fn default() -> Self {
        Self { level: "info".to_owned(), format: LogFormat::Json }
    }
}

/// Returns `text` as a browser sends it in the `Origin` header, or `None` if it is not an origin.
fn serialize_origin(text: &str) -> Option<String> {
    if text == "*" {
        return Some(text.to_owned());
    }
    let url = url::Url::parse(text).ok()?;
    // `Url::origin` is opaque for the schemes of extensions and web views, which browsers do send.
    let port = url.port().map(|port| format!(":{port}")).unwrap_or_default();
    let origin = format!("{}://{}{port}", url.scheme(), url.host_str()?);
    let is_whole_url = matches!(url.as_str().strip_prefix(&origin), Some("" | "/"));
    (is_whole_url && !origin.contains('*')).then_some(origin)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) const MINIMAL_TEXT: &str = r#"operator = 2
node = 1
[files]
cluster = "../cluster.json"
operator_keys = "/etc/splitpass/operator.key"
certificate = "node.pem"
certificate_key = "node.key"
data_directory = "data"
high_water_mark = "high-water"
audit_log = "audit.log"
[listen]
client = "127.0.0.1:7000"
peer = "127.0.0.1:7001"
"#;

    fn load_text(text: &str) -> (Result<NodeConfig, ServerError>, PathBuf) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        std::fs::write(&path, text).unwrap();
        (NodeConfig::load(&path), path)
    }

    #[test]
    fn loads_with_byte_order_mark_and_crlf_and_resolves_paths() {
        let (config, path) = load_text(&format!("\u{feff}{}", MINIMAL_TEXT.replace('\n', "\r\n")));
        let config = config.unwrap();
        assert_eq!(config.files.data_directory, path.with_file_name("data"));
        assert_eq!(config.files.operator_keys, Path::new("/etc/splitpass/operator.key"));
        assert!(config.rate_limit.enabled);
        assert_eq!(load_text(&config.to_toml().unwrap()).0.unwrap(), config);
    }

    #[test]
    fn origins_are_serialized_as_browsers_send_them() {
        for (text, expected) in [
            ("*", Some("*")),
            ("https://a.example:443", Some("https://a.example")),
            ("http://a.example:80/", Some("http://a.example")),
            ("http://a.example:443", Some("http://a.example:443")),
            ("HTTPS://A.Example:08443", Some("https://a.example:8443")),
            ("https://bücher.example", Some("https://xn--bcher-kva.example")),
            ("http://[0:0:0:0:0:0:0:1]:3000", Some("http://[::1]:3000")),
            ("capacitor://localhost", Some("capacitor://localhost")),
            ("a.example", None),
            ("localhost:3000", None),
            ("null", None),
            ("https://*.a.example", None),
            ("https://a.example:65536", None),
            ("https://user@a.example", None),
            ("https://a.example?query", None),
        ] {
            let (config, _) = load_text(&format!("cors_origins = [\"{text}\"]\n{MINIMAL_TEXT}"));
            let origins = config.ok().map(|config| config.cors_origins.concat());
            assert_eq!(origins.as_deref(), expected, "{text}");
        }
    }

    #[test]
    fn errors_name_the_key_and_the_file() {
        for (text, key) in [
            (MINIMAL_TEXT.replace("audit_log", "audit_lgo"), "audit_lgo"),
            (format!("{MINIMAL_TEXT}[limits]\nmax_conections = 5"), "max_conections"),
            (format!("{MINIMAL_TEXT}[limits]\nidle_timeout_ms = 0"), "idle_timeout_ms"),
            (MINIMAL_TEXT.replace("operator = 2", "operator = 6"), "operator"),
            (MINIMAL_TEXT.replace("\"high-water", "\"data/high-water"), "high_water_mark"),
            (
                format!("cors_origins = [\"https://a.example/login\"]\n{MINIMAL_TEXT}"),
                "cors_origins",
            ),
        ] {
            let (config, path) = load_text(&text);
            let message = config.unwrap_err().to_string();
            assert!(message.contains(key), "{message}");
            assert!(message.contains(path.to_str().unwrap()), "{message}");
        }
    }
}
