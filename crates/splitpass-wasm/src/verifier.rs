//! [`Verifier`] over a JavaScript store.

use std::sync::Arc;
use std::time::Duration;

use js_sys::Promise;
use splitpass_crypto::Zeroizing;
use splitpass_verifier::{
    CheckOptions, ExpiringStore, LoginRequest, StoreError, StoreFuture, Token, Verifier,
    VerifierConfig, VerifyError, parse_application_key,
};
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::{JsFuture, future_to_promise};

use crate::client::Core;
use crate::values::{Error, build_object, export_json, export_key};

// `sdk/src/node/expiring-store.ts` defines this interface. Its promises reject with a string.
#[wasm_bindgen]
extern "C" {
    /// The application's store.
    pub type AsyncStore;
    #[wasm_bindgen(method, js_name = add)]
    fn add_entry(this: &AsyncStore, key: &str, value: &str, lifetime_ms: f64) -> Promise;
    #[wasm_bindgen(method, js_name = get)]
    fn get_entry(this: &AsyncStore, key: &str) -> Promise;
    #[wasm_bindgen(method, js_name = delete)]
    fn delete_entry(this: &AsyncStore, key: &str) -> Promise;
}

/// The verifier of one application.
#[wasm_bindgen]
pub struct VerifierCore(Verifier);

#[wasm_bindgen]
impl VerifierCore {
    /// `application_key` is the text of a key file. An absent option takes the default of
    /// [`VerifierConfig`].
    #[wasm_bindgen(constructor)]
    pub fn new(
        core: &Core,
        audience: Option<String>,
        application_key: Option<String>,
        store: Option<AsyncStore>,
        clock_tolerance_ms: Option<u32>,
        max_clock_skew_ms: Option<u32>,
    ) -> Result<Self, Error> {
        let default = VerifierConfig::default();
        let application_key = (Zeroizing::new(application_key).as_deref())
            .map(parse_application_key)
            .transpose()
            .map_err(|error| Error::from_argument("applicationKey", error))?;
        let config = VerifierConfig {
            audience: audience.unwrap_or(default.audience),
            application_key,
            store: store.map(|store| Arc::new(store) as _),
            clock_tolerance: clock_tolerance_ms.map_or(default.clock_tolerance, to_duration),
            max_clock_skew: max_clock_skew_ms.map_or(default.max_clock_skew, to_duration),
        };
        config.check_store().map_err(|error| Error::from_argument("store", error.0))?;
        Ok(Self(Verifier::new(core.client.clone(), config)))
    }

    /// Resolves to `{audience, nonce, publicKey}`.
    #[wasm_bindgen(js_name = createChallenge)]
    pub fn create_challenge(&self) -> Promise {
        let verifier = self.0.clone();
        future_to_promise(async move {
            let challenge = verifier.create_challenge().await.map_err(Error::from)?;
            Ok(build_object(&[
                ("audience", challenge.audience.into()),
                ("nonce", challenge.nonce.to_string().into()),
                ("publicKey", challenge.public_key.to_string().into()),
            ]))
        })
    }

    /// Resolves to `{sessionKey, claims}`.
    pub fn verify(
        &self,
        token_json: &str,
        proof: &str,
        username: Option<String>,
    ) -> Result<Promise, Error> {
        let token = parse_token(token_json)?;
        let proof = proof.parse().map_err(|_| build_rejection("the proof is malformed"))?;
        let (verifier, mut request) = (self.0.clone(), LoginRequest::new(token, proof));
        request.username = username;
        Ok(future_to_promise(async move {
            let session = verifier.verify(&request).await.map_err(Error::from)?;
            Ok(build_object(&[
                ("sessionKey", export_key(&session.session_key)),
                ("claims", export_json(serde_json::to_string(&session.claims))),
            ]))
        }))
    }

    /// Resolves to the result of [`Verifier::is_current`].
    #[wasm_bindgen(js_name = isCurrent)]
    pub fn is_current(&self, token_json: &str, max_age_ms: u32) -> Result<Promise, Error> {
        let (verifier, token) = (self.0.clone(), parse_token(token_json)?);
        let options = CheckOptions { max_age: to_duration(max_age_ms) };
        Ok(future_to_promise(async move {
            Ok(verifier.is_current(&token, &options).await.map_err(Error::from)?.into())
        }))
    }
}

impl ExpiringStore for AsyncStore {
    fn add(&self, key: &str, value: &str, lifetime: Duration) -> StoreFuture<bool> {
        let lifetime_ms = lifetime.as_millis().max(1) as f64;
        read_result(self.add_entry(key, value, lifetime_ms), JsValue::is_truthy)
    }

    fn get(&self, key: &str) -> StoreFuture<Option<String>> {
        read_result(self.get_entry(key), JsValue::as_string)
    }

    fn delete(&self, key: &str) -> StoreFuture<bool> {
        read_result(self.delete_entry(key), JsValue::is_truthy)
    }
}

impl From<VerifyError> for Error {
    fn from(error: VerifyError) -> Self {
        Self::new(error.get_code(), &error.to_string(), JsValue::UNDEFINED)
    }
}

fn read_result<T: 'static>(promise: Promise, convert: fn(&JsValue) -> T) -> StoreFuture<T> {
    Box::pin(async move {
        let result = JsFuture::from(promise).await;
        result.as_ref().map(convert).map_err(|it| StoreError(it.as_string().unwrap_or_default()))
    })
}

fn to_duration(milliseconds: u32) -> Duration {
    Duration::from_millis(milliseconds.into())
}

fn parse_token(json: &str) -> Result<Token, Error> {
    serde_json::from_str(json).map_err(|_| build_rejection("the token is malformed"))
}

fn build_rejection(reason: &str) -> Error {
    Error::new(splitpass_verifier::ErrorCode::InvalidCredentials.into(), reason, JsValue::UNDEFINED)
}
