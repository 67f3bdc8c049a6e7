//! Conversions of results and errors to JavaScript values.

use std::fmt::Display;

use js_sys::{Object, Reflect, Uint8Array};
use splitpass_client_core::{
    AccountKey, AccountKeyStatus, ClientError, ErrorCode, InputError, RecoveryCode,
};
use splitpass_crypto::{SymmetricKey, Zeroizing};
use wasm_bindgen::prelude::*;

#[wasm_bindgen(raw_module = "../error.js")]
extern "C" {
    /// The package's error class.
    #[wasm_bindgen(js_name = SplitpassError)]
    pub type Error;

    #[wasm_bindgen(constructor, js_class = SplitpassError)]
    pub fn new(code: &str, message: &str, details: JsValue) -> Error;
}

impl Error {
    /// Reports a rejected argument.
    pub fn from_input(error: impl Display) -> Self {
        Self::new(ErrorCode::InvalidInput.into(), &error.to_string(), JsValue::UNDEFINED)
    }

    /// Reports that the argument `name` was rejected.
    pub fn from_argument(name: &str, error: impl Display) -> Self {
        Self::from_input(format!("{name}: {error}"))
    }
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        let detail = match &error {
            ClientError::Throttled { retry_after_s } => {
                ("retryAfterSeconds", (*retry_after_s).into())
            }
            ClientError::OutcomeUnknown { recovery_code, .. } => {
                ("recoveryCode", export_recovery_code(recovery_code.as_ref()))
            }
            _ => ("subcode", error.get_subcode().map(<&str>::from).into()),
        };
        Self::new(error.get_code(), &error.to_string(), build_object(&[detail]))
    }
}

impl From<InputError> for Error {
    fn from(error: InputError) -> Self {
        ClientError::from(error).into()
    }
}

/// Returns a plain object without the `members` whose value is undefined.
pub fn build_object(members: &[(&str, JsValue)]) -> JsValue {
    let object = Object::new().into();
    for (name, value) in members.iter().filter(|(_, value)| !value.is_undefined()) {
        Reflect::set(&object, &(*name).into(), value).unwrap_throw();
    }
    object
}

/// Returns the value of `json`, which serde has produced.
pub fn export_json(json: serde_json::Result<String>) -> JsValue {
    js_sys::JSON::parse(&json.unwrap_throw()).unwrap_throw()
}

pub fn export_key(key: &SymmetricKey) -> JsValue {
    Uint8Array::from(&key.expose_secret()[..]).into()
}

/// Returns the package's `AccountKeyStatus`.
pub fn export_key_status(status: &AccountKeyStatus) -> JsValue {
    let export_account_key = |key: Option<&AccountKey>| {
        key.map_or(JsValue::UNDEFINED, |AccountKey { key, key_id }| {
            build_object(&[("key", export_key(key)), ("keyId", key_id.to_string().into())])
        })
    };
    let (name, lost_key_id, previous) = match status {
        AccountKeyStatus::Available { previous, .. } => ("available", None, previous.as_ref()),
        AccountKeyStatus::Absent => ("absent", None, None),
        AccountKeyStatus::Destroyed(key_id) => ("destroyed", Some(key_id), None),
        AccountKeyStatus::Unreadable(key_id) => ("unreadable", Some(key_id), None),
    };
    build_object(&[
        ("status", name.into()),
        ("current", export_account_key(status.get_key())),
        ("previous", export_account_key(previous)),
        ("keyId", lost_key_id.map(ToString::to_string).into()),
    ])
}

pub fn export_recovery_code(code: Option<&RecoveryCode>) -> JsValue {
    code.map_or(JsValue::UNDEFINED, |code| code.expose_text().as_str().into())
}

/// Copies `bytes`, which must have the length `N`, without leaving another copy on the heap.
pub fn read_secret<const N: usize>(bytes: &Uint8Array) -> Zeroizing<[u8; N]> {
    let mut secret = Zeroizing::new([0; N]);
    bytes.copy_to(&mut *secret);
    secret
}
