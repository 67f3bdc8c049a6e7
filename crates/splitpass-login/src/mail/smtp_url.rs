//! The options in `mail.url`.

use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context as _, bail};
use lettre::transport::smtp::authentication::Credentials;
use lettre::transport::smtp::client::TlsParameters;
use lettre::transport::smtp::extension::ClientId;
use percent_encoding::percent_decode_str;
use url::{Host, Url};

use crate::config::is_loopback;

pub(super) struct SmtpOptions {
    pub host: String,
    pub port: u16,
    pub encryption: Encryption,
    pub tls: TlsParameters,
    pub credentials: Option<Credentials>,
    /// The name in `EHLO`.
    pub client_id: ClientId,
    pub local_address: Option<IpAddr>,
    pub connection_limit: usize,
    /// Until the server has greeted.
    pub opening_timeout: Duration,
    pub reply_timeout: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Encryption {
    /// From the connection's start.
    Implicit,
    /// By `STARTTLS`.
    Required,
    /// By `STARTTLS` if the server offers it.
    Opportunistic,
    None,
}

impl SmtpOptions {
    /// No error quotes a value, which may be a secret.
    pub fn parse(url: &Url, origin: &str) -> anyhow::Result<Self> {
        let host = url.host_str().context("it has no host")?.trim_matches(['[', ']']).to_owned();
        let (mut is_implicit, mut is_required) = (url.scheme() == "smtps", !is_loopback(url));
        let (mut is_ignored, mut is_verified, mut server_name) = (false, true, host.clone());
        let [mut connection_ms, mut greeting_ms, mut reply_ms] = [10_000, 20_000, 20_000];
        let (mut local_address, mut connection_limit) = (None, 5);
        let mut client_id = match Url::parse(origin)?.host() {
            Some(Host::Domain(domain)) => ClientId::Domain(domain.to_owned()),
            _ => ClientId::default(),
        };
        for (name, value) in url.query_pairs() {
            let describe = || format!("its option {name} has an invalid value");
            let parse_flag = || value.parse::<bool>().with_context(describe);
            // 0 selects the default.
            let parse_timeout = |default_ms: u32| {
                let milliseconds = value.parse::<u32>().with_context(describe)?;
                anyhow::Ok(if milliseconds == 0 { default_ms } else { milliseconds })
            };
            match &*name {
                "secure" => is_implicit = parse_flag()?,
                "requireTLS" => is_required = parse_flag()?,
                "ignoreTLS" => is_ignored = parse_flag()?,
                "tls.rejectUnauthorized" => is_verified = parse_flag()?,
                "tls.servername" => server_name = value.into_owned(),
                "name" => client_id = ClientId::Domain(value.into_owned()),
                "localAddress" => local_address = Some(value.parse().with_context(describe)?),
                "maxConnections" => {
                    connection_limit = value.parse::<NonZeroUsize>().with_context(describe)?.get();
                }
                "connectionTimeout" => connection_ms = parse_timeout(connection_ms)?,
                "greetingTimeout" => greeting_ms = parse_timeout(greeting_ms)?,
                "socketTimeout" => reply_ms = parse_timeout(reply_ms)?,
                "pool" => {}
                _ => bail!("it has the unknown option {name:?}"),
            }
        }
        let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
        let password = url.password().unwrap_or_default();
        Ok(Self {
            host,
            port: url.port().unwrap_or(if is_implicit { 465 } else { 587 }),
            encryption: match (is_implicit, is_required, is_ignored) {
                (true, ..) => Encryption::Implicit,
                (_, true, _) => Encryption::Required,
                (.., true) => Encryption::None,
                _ => Encryption::Opportunistic,
            },
            tls: (TlsParameters::builder(server_name).dangerous_accept_invalid_certs(!is_verified))
                .build()?,
            credentials: (!url.username().is_empty())
                .then(|| Credentials::new(decode(url.username()), decode(password))),
            client_id,
            local_address,
            connection_limit,
            opening_timeout: Duration::from_millis(
                u64::from(connection_ms) + u64::from(greeting_ms),
            ),
            reply_timeout: Duration::from_millis(reply_ms.into()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_url(url: &str) -> anyhow::Result<SmtpOptions> {
        SmtpOptions::parse(&url.parse().unwrap(), "https://login.example")
    }

    #[test]
    fn mail_to_another_machine_is_encrypted_by_default() {
        for (url, expected) in [
            ("smtps://mail.example", (465, Encryption::Implicit)),
            ("smtp://mail.example", (587, Encryption::Required)),
            ("smtp://mail.example?ignoreTLS=true", (587, Encryption::Required)),
            ("smtp://mail.example:25?requireTLS=false", (25, Encryption::Opportunistic)),
            ("smtp://[::1]:25?ignoreTLS=true", (25, Encryption::None)),
        ] {
            let options = parse_url(url).unwrap();
            assert_eq!((options.port, options.encryption), expected, "{url}");
        }
    }

    #[test]
    fn credentials_are_percent_decoded() {
        let expected = Credentials::new("a@b".to_owned(), "p/ä+".to_owned());
        let options = parse_url("smtps://a%40b:p%2F%C3%A4+@mail.example").unwrap();
        assert_eq!(options.credentials, Some(expected));
    }

    #[test]
    fn unknown_or_malformed_option_is_named_without_its_value() {
        for name in ["proxy", "requireTLS", "socketTimeout"] {
            let error = parse_url(&format!("smtp://mail.example?{name}=secret")).err().unwrap();
            let message = format!("{error:#}");
            assert!(message.contains(name) && !message.contains("secret"), "{message}");
        }
    }
}
