//! Connections to the mail server.
//!
//! lettre's transport has no timeout for a reply, and does not say which command was refused.

use std::error::Error as _;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context as _, anyhow, ensure};
use lettre::transport::smtp::Error;
use lettre::transport::smtp::authentication::Mechanism;
use lettre::transport::smtp::client::AsyncSmtpConnection;
use lettre::transport::smtp::commands::{Data, Mail, Rcpt};
use lettre::transport::smtp::extension::{Extension, MailParameter};
use parking_lot::Mutex;
use regex::Regex;
use tokio::time::{Instant, timeout};

use super::smtp_url::{Encryption, SmtpOptions};

/// A firewall can make an idle connection silent.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(5);

/// The enhanced status codes of a bad, moved or disabled destination (RFC 3463, RFC 7505).
static BAD_RECIPIENT_PATTERN: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^5\.(1\.(1|2|3|6|10)|2\.1)\b").expect("the pattern is valid"));

pub struct SmtpClient {
    options: SmtpOptions,
    idle_connections: Mutex<Vec<(AsyncSmtpConnection, Instant)>>,
}

pub struct Failure {
    /// It quotes no reply, which can quote the address.
    pub error: anyhow::Error,
    pub is_permanent: bool,
}

impl SmtpClient {
    pub(super) fn new(options: SmtpOptions) -> Self {
        Self { options, idle_connections: Mutex::default() }
    }

    /// Returns how many messages the caller may send at once.
    pub fn get_connection_limit(&self) -> usize {
        self.options.connection_limit
    }

    pub fn close_idle_connections(&self) {
        self.idle_connections.lock().retain(|(_, time)| time.elapsed() < MAX_IDLE_DURATION);
    }

    /// Makes one attempt.
    pub(super) async fn send(&self, message: &lettre::Message) -> Result<(), Failure> {
        self.close_idle_connections();
        let idle_connection = self.idle_connections.lock().pop();
        let mut connection = match idle_connection {
            Some((connection, _)) => connection,
            None => self.connect().await?,
        };
        let (envelope, bytes) = (message.envelope(), message.formatted());
        let is_international =
            !bytes.is_ascii() && connection.server_info().supports_feature(Extension::SmtpUtfEight);
        let parameters = is_international.then_some(MailParameter::SmtpUtfEight).into_iter();
        let mail = Mail::new(envelope.from().cloned(), parameters.collect());
        self.wait_for("MAIL FROM", connection.command(mail)).await?;
        for recipient in envelope.to() {
            self.wait_for("RCPT TO", connection.command(Rcpt::new(recipient.clone(), vec![])))
                .await?;
        }
        self.wait_for("DATA", connection.command(Data)).await?;
        self.wait_for("the message", connection.message(&bytes)).await?;
        self.idle_connections.lock().push((connection, Instant::now()));
        Ok(())
    }

    async fn connect(&self) -> Result<AsyncSmtpConnection, Failure> {
        let SmtpOptions { encryption, tls, client_id, credentials, .. } = &self.options;
        let opening = timeout(self.options.opening_timeout, self.open_connection()).await;
        let mut connection = opening.context("the mail server sent no greeting")??;
        if *encryption == Encryption::Required
            || (*encryption == Encryption::Opportunistic && connection.can_starttls())
        {
            self.wait_for("STARTTLS", connection.starttls(tls.clone(), client_id)).await?;
        }
        if let Some(credentials) = credentials {
            let mechanisms = [Mechanism::Plain, Mechanism::Login];
            self.wait_for("AUTH", connection.auth(&mechanisms, credentials)).await?;
        }
        Ok(connection)
    }

    async fn open_connection(&self) -> anyhow::Result<AsyncSmtpConnection> {
        let SmtpOptions { host, port, encryption, tls, client_id, local_address, .. } =
            &self.options;
        let addresses = splitpass_resolver::resolve_host(host, *port).await;
        let addresses = addresses.with_context(|| format!("cannot resolve {host}"))?;
        ensure!(!addresses.is_empty(), "{host} has no address");
        // A silent address must leave time for the next.
        let address_timeout =
            Some(self.options.opening_timeout / (addresses.len() as u32 + 2).min(6));
        let tls = (*encryption == Encryption::Implicit).then(|| tls.clone());
        let addresses = addresses.as_slice();
        (AsyncSmtpConnection::connect_tokio1(
            addresses,
            address_timeout,
            client_id,
            tls,
            *local_address,
        ))
        .await
        .context("cannot connect to the mail server")
    }

    async fn wait_for<T>(
        &self,
        step: &str,
        reply: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Failure> {
        let result = timeout(self.options.reply_timeout, reply).await;
        result.with_context(|| format!("the mail server did not answer {step}"))?.map_err(|error| {
            let text = error.source().map(ToString::to_string).unwrap_or_default();
            Failure {
                // Servers also refuse the sender at `RCPT TO`, so only a status about the recipient
                // is final.
                is_permanent: step == "RCPT TO"
                    && error.is_permanent()
                    && BAD_RECIPIENT_PATTERN.is_match(&text),
                error: match error.status() {
                    Some(status) => anyhow!("the mail server answered {step} with {status}"),
                    None if error.is_response() => anyhow!("the reply to {step} is malformed"),
                    None => anyhow!("cannot send {step} to the mail server: {error}"),
                },
            }
        })
    }
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        Self { error, is_permanent: false }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt as _, AsyncWriteExt as _, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    /// Sends a message to a server that answers the line that starts with `prefix` with `reply`.
    async fn send_message(
        query: &str,
        prefix: &'static str,
        reply: &'static str,
    ) -> Option<Failure> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("smtp://localhost:{}?{query}", listener.local_addr().unwrap().port());
        tokio::spawn(async move {
            let (reader, mut writer) = listener.accept().await?.0.into_split();
            let (mut lines, mut is_in_message) = (BufReader::new(reader).lines(), false);
            writer.write_all(b"220 ready\r\n").await?;
            while let Some(line) = lines.next_line().await? {
                let answer = match line.as_str() {
                    line if line.starts_with(prefix) => reply,
                    "DATA" => "354 continue\r\n",
                    line if is_in_message && line != "." => continue,
                    _ => "250 accepted\r\n",
                };
                is_in_message = line == "DATA";
                writer.write_all(answer.as_bytes()).await?;
            }
            std::io::Result::Ok(())
        });
        let options = SmtpOptions::parse(&url.parse().unwrap(), "http://localhost").unwrap();
        let builder = lettre::Message::builder().from("shop@example.com".parse().unwrap());
        let message = builder.to("alice@example.com".parse().unwrap()).body(String::new()).unwrap();
        SmtpClient::new(options).send(&message).await.err()
    }

    #[tokio::test]
    async fn only_a_refusal_of_the_recipient_is_permanent() {
        for (prefix, reply, is_permanent) in [
            ("RCPT", "550 5.1.1 <alice@example.com> is unknown\r\n", true),
            ("RCPT", "550-5.2.1 disabled\r\n550 5.2.1 account\r\n", true),
            ("RCPT", "450 try again\r\n", false),
            ("MAIL", "530 authentication required\r\n", false),
            ("MAIL", "553 5.1.1 the sender is not verified\r\n", false),
            ("RCPT", "554 5.7.1 relay access denied\r\n", false),
            ("RCPT", "550 5.1.0 Sender address rejected\r\n", false),
            ("RCPT", "550 relay not permitted\r\n", false),
            (".", "554 the daily quota is exceeded\r\n", false),
        ] {
            let failure = send_message("", prefix, reply).await.unwrap();
            assert_eq!(failure.is_permanent, is_permanent, "{reply}");
            let message = format!("{:#}", failure.error);
            assert!(message.contains(&reply[..3]) && !message.contains("alice"), "{message}");
        }
    }

    #[tokio::test]
    async fn silent_server_times_out() {
        let failure = send_message("socketTimeout=100", "MAIL", "").await.unwrap();
        assert!(failure.error.to_string().contains("did not answer MAIL FROM"));
    }

    #[tokio::test]
    async fn server_without_starttls_gets_no_message_if_tls_is_required() {
        assert!(
            send_message("localAddress=127.0.0.1&connectionTimeout=0", "-", "").await.is_none()
        );
        let failure = send_message("requireTLS=true", "-", "").await.unwrap();
        assert!(failure.error.to_string().contains("STARTTLS"));
    }
}
