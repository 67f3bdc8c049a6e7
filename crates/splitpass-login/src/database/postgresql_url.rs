//! A `postgres://` URL, with the parameters that tokio-postgres leaves to its caller.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context as _, bail};
use tokio_postgres::Config;
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::tls::{TlsOptions, build_tls_config};

const OWN_PARAMETERS: [&str; 6] = ["direct", "ssl", "sslmode", "sslrootcert", "sslcert", "sslkey"];

pub(super) struct ConnectionOptions {
    /// One for each host.
    pub configs: Vec<Config>,
    pub tls: MakeRustlsConnect,
    /// Whether each connection keeps its settings and the plans of batched queries, which saves
    /// PostgreSQL a third of its time. It is off, because a pooler in transaction mode would mix them
    /// up between connections. Turn it on elsewhere: see `journal/login-database.md`.
    pub is_direct: bool,
}

/// Every `sslmode` but `disable` and `no-verify` requires a valid certificate for the host.
/// Releases up to 0.4.1 also read `ssl`.
/// `PGUSER`, `PGPASSWORD`, `PGDATABASE` and `PGSSLMODE` supply what the URL omits.
pub(super) fn parse_url(url: &str) -> anyhow::Result<ConnectionOptions> {
    let (base, query) = url.split_once('?').unwrap_or((url, ""));
    let (mut own_parameters, others): (HashMap<_, _>, _) =
        url::form_urlencoded::parse(query.as_bytes())
            .partition(|(name, _)| OWN_PARAMETERS.contains(&&**name));
    let encode =
        |text| percent_encoding::utf8_percent_encode(text, percent_encoding::NON_ALPHANUMERIC);
    let query: Vec<_> =
        others.iter().map(|(name, value)| format!("{name}={}", encode(value))).collect();
    let is_direct = own_parameters.remove("direct").map_or(Ok(false), |text| text.parse());
    let is_direct = is_direct.context("`direct` in `database` is invalid")?;
    let get_parameter = |name: &str| own_parameters.get(name).map(|value| value.to_string());
    let mode = get_parameter("sslmode")
        .or_else(|| get_parameter("ssl"))
        .or_else(|| read_variable("PGSSLMODE"));
    let has_tls = match mode.as_deref() {
        None => !own_parameters.is_empty(),
        Some("disable" | "false" | "0") => false,
        Some("prefer" | "require" | "verify-ca" | "verify-full" | "no-verify") => true,
        Some("true" | "1") => true,
        Some(mode) => bail!("the URL in `database` has the unknown sslmode {mode:?}"),
    };
    let urls = split_hosts(base).into_iter().map(|url| format!("{url}?{}", query.join("&")));
    let configs = urls.map(|url| build_config(&url, has_tls)).collect::<Result<_, _>>()?;
    let tls = build_tls_config(&TlsOptions {
        is_verified: has_tls && mode.as_deref() != Some("no-verify"),
        root_file: get_parameter("sslrootcert").filter(|path| path != "system"),
        identity_files: get_parameter("sslcert").zip(get_parameter("sslkey")),
    });
    let tls = MakeRustlsConnect::new(tls.context("cannot set up TLS for `database`")?);
    Ok(ConnectionOptions { configs, tls, is_direct })
}

/// Returns a URL for each host of `base`, which has no query.
fn split_hosts(base: &str) -> Vec<String> {
    let authority_start = base.find("://").map_or(0, |index| index + 3);
    let start = base.rfind('@').map_or(authority_start, |index| index + 1);
    let end = base[start..].find('/').map_or(base.len(), |length| start + length);
    let hosts = base[start..end].split(',');
    hosts.map(|host| format!("{}{host}{}", &base[..start], &base[end..])).collect()
}

fn build_config(url: &str, has_tls: bool) -> anyhow::Result<Config> {
    let mut config: Config = url.parse().context("the URL in `database` is invalid")?;
    if let (None, Some(user)) = (config.get_user(), read_variable("PGUSER")) {
        config.user(user);
    }
    if let (None, Some(password)) = (config.get_password(), read_variable("PGPASSWORD")) {
        config.password(password);
    }
    if let (None, Some(name)) = (config.get_dbname(), read_variable("PGDATABASE")) {
        config.dbname(name);
    }
    if config.get_application_name().is_none() {
        config.application_name("splitpass-login");
    }
    // A migration's statements have no timeout, so only this notices a server that has vanished.
    config.keepalives_idle(Duration::from_secs(10)).keepalives_interval(Duration::from_secs(5));
    config.ssl_mode(if has_tls { SslMode::Require } else { SslMode::Disable });
    Ok(config)
}

fn read_variable(name: &str) -> Option<String> {
    std::env::var(name).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_host_gets_the_credentials_and_the_mode() {
        for (query, expected) in [
            ("sslmode=disable", SslMode::Disable),
            ("sslmode=prefer", SslMode::Require),
            ("ssl=true&direct=true", SslMode::Require),
        ] {
            let url = format!("postgres://login:a,%2Fb@first:1,[::1]:2/name?{query}");
            let configs = parse_url(&url).unwrap().configs;
            assert_eq!(configs.iter().map(Config::get_ports).collect::<Vec<_>>(), [[1], [2]]);
            for config in configs {
                assert_eq!(config.get_password(), Some(&b"a,/b"[..]));
                assert_eq!((config.get_dbname(), config.get_ssl_mode()), (Some("name"), expected));
            }
        }
    }
}
