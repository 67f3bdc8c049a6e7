//! The key `webhooks` of `login.json`.

use anyhow::ensure;
use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use itertools::Itertools as _;
use serde::Deserialize;
use url::Url;

use crate::event_types::EventType;

/// Standard Webhooks asks for 24 to 64.
const MIN_KEY_BYTES: usize = 24;

#[derive(Clone, Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
pub struct WebhookConfig {
    /// The key of its cursor, so a new `url` gets the undelivered events.
    pub name: String,
    pub url: Url,
    /// Each signs every message.
    pub secrets: Vec<SigningKey>,
    /// Without it, all types.
    pub events: Option<Vec<EventType>>,
}

#[derive(Clone, Deserialize, PartialEq)]
#[serde(try_from = "String")]
pub struct SigningKey(pub Vec<u8>);

pub fn check_webhooks(webhooks: &[WebhookConfig]) -> anyhow::Result<()> {
    ensure!(webhooks.iter().map(|it| &it.name).all_unique(), "webhooks: two have the same name");
    for (index, WebhookConfig { url, secrets, .. }) in webhooks.iter().enumerate() {
        ensure!(
            matches!(url.scheme(), "http" | "https") && url.authority().find('@').is_none(),
            "webhooks[{index}].url: expected an http: or https: URL without a user"
        );
        ensure!(!secrets.is_empty(), "webhooks[{index}].secrets: expected one or more secrets");
    }
    Ok(())
}

impl TryFrom<String> for SigningKey {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let key = text.strip_prefix("whsec_").and_then(|text| BASE64_STANDARD.decode(text).ok());
        (key.filter(|key| key.len() >= MIN_KEY_BYTES).map(Self))
            .ok_or_else(|| format!("expected whsec_ and {MIN_KEY_BYTES} or more bytes in base64"))
    }
}
