//! The application's side, apart from verification: signing keys and registration grants.

use std::time::Duration;

use js_sys::{Array, Uint8Array};
use splitpass_client_core::{Grant, Platform, PlatformRng, Username};
use splitpass_crypto::Zeroizing;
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

    /// Returns the text of a registration grant. `registrar_key` is the text of a key file.
    #[wasm_bindgen(js_name = issueGrant)]
    pub fn issue_grant(
        &self,
        registrar_key: String,
        username: &str,
        lifetime_s: u32,
    ) -> Result<JsValue, Error> {
        let key = parse_registrar_key(&Zeroizing::new(registrar_key))
            .map_err(|error| Error::from_argument("registrarKey", error))?;
        let (cluster, username) = (self.client.get_cluster(), Username::parse(username)?);
        if !cluster.get_settings().registrars.contains(&key.get_public_key()) {
            return Err(Error::from_input("cluster.json does not list registrarKey"));
        }
        let expiry = self.platform.get_wall_time() + Duration::from_secs(lifetime_s.into());
        let rng = &mut PlatformRng(&self.platform);
        Ok(Grant::issue(cluster.get_id(), &username, &key, expiry, rng)
            .expose_text()
            .as_str()
            .into())
    }
}
