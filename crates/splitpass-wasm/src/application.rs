//! The application's side: challenges, verification, revocation checks and registration grants.

use std::time::Duration;

use js_sys::{Array, Promise, Uint8Array};
use splitpass_crypto::{ExchangeKey, Zeroizing};
use splitpass_protocol::client::{Grant, Platform, PlatformRng, Username};
use splitpass_protocol::cluster::{
    KeyPolicy, encode_application_key, parse_application_key, parse_registrar_key,
};
use splitpass_protocol::{Nonce, OperatorIndex};
use splitpass_verifier::{OfflineVerifier, Token};
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::future_to_promise;

use crate::client::Core;
use crate::values::{Error, build_object, export_json, export_key};

#[wasm_bindgen]
impl Core {
    /// Returns a new `{nonce, publicKey, privateKey}`. The last is the text of a key file.
    #[wasm_bindgen(js_name = generateChallenge)]
    pub fn generate_challenge(&self) -> JsValue {
        let platform: &dyn Platform = &self.platform;
        let key = ExchangeKey::generate(&mut PlatformRng(platform));
        build_object(&[
            ("nonce", Nonce(platform.generate_bytes()).to_string().into()),
            ("publicKey", key.get_public_key().to_string().into()),
            ("privateKey", encode_application_key(&key).as_str().into()),
        ])
    }

    /// Returns `{sessionKey, expiryMs}`, or `{reason, mayNeedClusterUpdate}` for a rejected login.
    pub fn verify(
        &self,
        token_json: &str,
        proof: &str,
        private_key: String,
        audience: &str,
        clock_tolerance_ms: Option<u32>,
    ) -> Result<JsValue, Error> {
        let key = parse_private_key(private_key)?;
        let proof = proof.parse().map_err(|_| build_rejection("the proof is malformed"))?;
        let mut verifier = OfflineVerifier::new(self.client.get_cluster(), audience);
        if let Some(tolerance_ms) = clock_tolerance_ms {
            verifier = verifier.with_clock_tolerance(Duration::from_millis(tolerance_ms.into()));
        }
        let (token, now) = (parse_token(token_json)?, self.platform.get_wall_time());
        Ok(build_object(&match verifier.verify(&token, &proof, &key, None, now) {
            Ok(session) => [
                ("sessionKey", export_key(&session.session_key)),
                ("expiryMs", (session.get_expiry().0 as f64).into()),
            ],
            Err(error) => [
                ("reason", error.to_string().into()),
                ("mayNeedClusterUpdate", error.may_need_cluster_update().into()),
            ],
        }))
    }

    /// Resolves to whether three operators report that the token's password is still current.
    #[wasm_bindgen(js_name = checkSession)]
    pub fn check_session(&self, token_json: &str) -> Result<Promise, Error> {
        let token = parse_token(token_json)?.decode().map_err(build_rejection)?;
        let client = self.client.clone();
        Ok(future_to_promise(async move {
            Ok(client.check_session(&token).await.map_err(Error::from)?.into())
        }))
    }

    /// Fetches the operators' signed updates to `cluster.json`.
    #[wasm_bindgen(js_name = updateCluster)]
    pub fn update_cluster(&self) -> Promise {
        let client = self.client.clone();
        future_to_promise(async move {
            client.update_cluster().await;
            Ok(JsValue::UNDEFINED)
        })
    }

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

/// Returns the claims of a well-formed token. It verifies no signature.
#[wasm_bindgen(js_name = decodeClaims)]
pub fn decode_claims(token_json: &str) -> Result<JsValue, Error> {
    let token = parse_token(token_json)?.decode().map_err(build_rejection)?;
    Ok(export_json(serde_json::to_string(&token.statement)))
}

/// Fails unless `private_key` is the text of an application's key file.
#[wasm_bindgen(js_name = validateApplicationKey)]
pub fn validate_application_key(private_key: String) -> Result<(), Error> {
    parse_private_key(private_key).map(drop)
}

fn parse_private_key(text: String) -> Result<ExchangeKey, Error> {
    parse_application_key(&Zeroizing::new(text))
        .map_err(|error| Error::from_argument("applicationKey", error))
}

fn parse_token(json: &str) -> Result<Token, Error> {
    serde_json::from_str(json).map_err(|_| build_rejection("the token is malformed"))
}

fn build_rejection(reason: impl std::fmt::Display) -> Error {
    Error::new("invalid_credentials", &reason.to_string(), JsValue::UNDEFINED)
}
