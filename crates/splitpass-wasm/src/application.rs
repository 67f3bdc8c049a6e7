//! The application's side, apart from verification: signing keys, tickets and legacy accounts.

use std::time::Duration;

use js_sys::{Array, Uint8Array};
use splitpass_client_core::{MigrationKey, Platform, PlatformRng, Ticket, Username};
use splitpass_crypto::{SigningKey, Zeroizing};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::{KeyPolicy, parse_registrar_key};
use wasm_bindgen::prelude::*;

use crate::client::Core;
use crate::values::{Error, build_object};

#[wasm_bindgen]
impl Core {
    /// Returns `{kid, publicKey}` for each active signing key.
    #[wasm_bindgen(js_name = listSigningKeys)]
    pub fn list_signing_keys(&self) -> Array {
        let (cluster, list) = (self.client.get_cluster(), Array::new());
        for operator in OperatorIndex::ALL {
            let entry = cluster.get_operator(operator);
            for epoch in entry.get_oldest_active_epoch()..=entry.get_newest_key_epoch() {
                if let Ok(keys) = entry.get_keys(epoch, KeyPolicy::Active) {
                    list.push(&build_object(&[
                        ("kid", format!("{operator}.{epoch}").into()),
                        ("publicKey", Uint8Array::from(&keys.signing_key.0[..]).into()),
                    ]));
                }
            }
        }
        list
    }

    /// Returns the actions of `registrar_key`, which is the text of a key file.
    #[wasm_bindgen(js_name = listActions)]
    pub fn list_actions(&self, registrar_key: String) -> Result<Array, Error> {
        let (cluster, key) = (self.client.get_cluster(), parse_key(registrar_key)?);
        let actions = cluster.get_settings().get_actions(&key.get_public_key());
        Ok(actions.iter().map(|action| JsValue::from_str((*action).into())).collect())
    }

    /// Returns whether every write by password or recovery code needs a ticket.
    #[wasm_bindgen(js_name = isChangeRequired)]
    pub fn is_change_required(&self) -> bool {
        self.client.get_cluster().get_settings().is_change_ticket_required()
    }

    /// Returns what the text of a migration key file derives for the user `id` with `digest`.
    #[wasm_bindgen(js_name = deriveLegacyAccount)]
    pub fn derive_legacy_account(
        &self,
        migration_key: String,
        id: &str,
        digest: Vec<u8>,
    ) -> Result<JsValue, Error> {
        let key = MigrationKey::parse(&Zeroizing::new(migration_key))
            .map_err(|error| Error::from_argument("migrationKey", error))?;
        let row_key = key.derive_row_key(id)?;
        let password = key.derive_password(&row_key, &Zeroizing::new(digest));
        let fingerprint = key.compute_fingerprint(self.client.get_cluster().get_id());
        Ok(build_object(&[
            ("rowKey", Uint8Array::from(&row_key[..]).into()),
            ("username", key.derive_username(&row_key).into()),
            ("password", password.expose_text().as_str().into()),
            ("fraction", key.derive_fraction(&row_key).into()),
            ("fingerprint", Uint8Array::from(&fingerprint[..]).into()),
        ]))
    }

    /// Returns the text of a ticket.
    #[wasm_bindgen(js_name = issueTicket)]
    pub fn issue_ticket(
        &self,
        registrar_key: String,
        username: &str,
        action: &str,
        lifetime_s: Option<u32>,
    ) -> Result<JsValue, Error> {
        let ticket = Ticket::issue(
            &self.client.get_cluster(),
            &Username::parse(username)?,
            action.parse().map_err(|error| Error::from_argument("action", error))?,
            &parse_key(registrar_key)?,
            self.platform.get_wall_time(),
            lifetime_s.map_or(Ticket::DEFAULT_LIFETIME, |it| Duration::from_secs(it.into())),
            &mut PlatformRng(&self.platform),
        );
        Ok(ticket?.expose_text().as_str().into())
    }
}

fn parse_key(text: String) -> Result<SigningKey, Error> {
    parse_registrar_key(&Zeroizing::new(text))
        .map_err(|error| Error::from_argument("registrarKey", error))
}
