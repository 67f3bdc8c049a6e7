//! The state between the two requests of an enrollment or a passkey's use. It travels sealed, and
//! works once, for one account in one browser.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::accounts::Account;
use crate::database::{Database, Store};
use crate::error::{ApiError, ErrorCode};
use crate::http::Browser;
use crate::secrets::create_secret;
use crate::service::Service;
use crate::time::get_time_ms;

/// Long enough to install an authenticator app.
pub(super) const CEREMONY_LIFETIME_MS: i64 = 600_000;

pub(super) struct Ceremonies<'a> {
    service: &'a Service,
    purpose: String,
}

impl<'a> Ceremonies<'a> {
    pub fn new(service: &'a Service, name: &str, browser: &Browser, account: &Account) -> Self {
        let purpose = serde_json::json!([name, browser.get_id(), account.id]).to_string();
        Self { service, purpose }
    }

    pub fn seal(&self, state: &impl Serialize) -> String {
        let json = serde_json::to_string(state).expect("every map has text keys");
        let expiry_time = get_time_ms() + CEREMONY_LIFETIME_MS;
        self.service.seal(&self.purpose, &(create_secret(), expiry_time, json))
    }

    /// The ceremony is used up if `transaction` commits.
    pub async fn open<T: DeserializeOwned>(
        &self,
        transaction: &Database,
        text: &str,
    ) -> Result<T, ApiError> {
        let sealed: Option<(String, i64, String)> = self.service.unseal(&self.purpose, text);
        let (id, _, json) =
            sealed.filter(|it| get_time_ms() < it.1).ok_or(ErrorCode::CeremonyExpired)?;
        // The second lifetime leaves room for unequal clocks.
        let used_ids = Store::new(transaction, "ceremony");
        let is_new = used_ids.add(&id, &(), 2 * CEREMONY_LIFETIME_MS, None).await?;
        let state = serde_json::from_str(&json).ok().filter(|_| is_new);
        Ok(state.ok_or(ErrorCode::CeremonyExpired)?)
    }
}
