//! Builds a message, and sends it through the SMTP client.

use anyhow::{Context as _, anyhow};
use lettre::address::Envelope;
use lettre::message::header::{ContentType, HeaderName, HeaderValue};
use lettre::message::{Mailbox, MessageBuilder, MultiPart};

use super::smtp::{Failure, SmtpClient};
use super::smtp_url::SmtpOptions;
use crate::branding::RenderedMail;
use crate::config::Config;
use crate::metrics::{LabeledCounter, Metrics};
use crate::secrets::create_uuid;

pub struct Mailer {
    pub client: SmtpClient,
    sender: Mailbox,
    pub counter: LabeledCounter,
}

impl Mailer {
    /// Opens no connection.
    pub fn new(config: &Config, metrics: &Metrics) -> anyhow::Result<Self> {
        let options = SmtpOptions::parse(&config.mail.url, &config.origin);
        let (help, results) = ("Attempts to send e-mail", ["sent", "deferred", "lost"]);
        Ok(Self {
            client: SmtpClient::new(options.context("mail.url is invalid")?),
            sender: (config.mail.from.parse())
                .context("mail.from must be an address, or a name and an address in < >")?,
            counter: metrics.create_counter("messages", help, "result", results),
        })
    }

    pub async fn send(&self, to: &str, mail: RenderedMail) -> Result<(), Failure> {
        let build_message = || {
            let recipient: lettre::Address = to.parse()?;
            let envelope = Envelope::new(Some(self.sender.email.clone()), vec![recipient.clone()])?;
            let automatic = HeaderName::new_from_ascii_str("Auto-Submitted");
            let builder = MessageBuilder::new()
                .from(self.sender.clone())
                .to(recipient.into())
                .envelope(envelope)
                .subject(mail.subject)
                .message_id(Some(format!("<{}@{}>", create_uuid(), self.sender.email.domain())))
                .raw_header(HeaderValue::new(automatic, "auto-generated".to_owned()))
                .header(lettre::message::header::MIME_VERSION_1_0);
            anyhow::Ok(match mail.html {
                Some(html) => {
                    builder.multipart(MultiPart::alternative_plain_html(mail.text, html))?
                }
                None => builder.header(ContentType::TEXT_PLAIN).body(mail.text)?,
            })
        };
        // The library's error could quote the address.
        let error = |_| Failure { error: anyhow!("the recipient is invalid"), is_permanent: true };
        self.client.send(&build_message().map_err(error)?).await
    }
}
