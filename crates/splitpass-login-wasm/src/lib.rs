//! The interface of `apps/login/src/server/parsers.ts`.

#![cfg(target_arch = "wasm32")]

use std::io::{self, Read};
use std::time::Duration;

use js_sys::{Date, Function, Uint8Array};
use serde_json::json;
use splitpass_protocol::cluster::{Cluster, ClusterDocument};
use splitpass_protocol::encoding::decode;
use splitpass_rows::{AccessRules, User, UserRow};
use wasm_bindgen::prelude::*;

/// Returns the text of a `cluster.json` that is given in its binary encoding.
#[wasm_bindgen(js_name = formatCluster)]
pub fn format_cluster(bytes: &[u8]) -> Result<String, JsError> {
    Ok(decode::<ClusterDocument>(bytes)?.to_json())
}

/// Returns the `cluster.json` in `pinned` with the updates of `untrusted` whose signatures are valid.
#[wasm_bindgen(js_name = mergeCluster)]
pub fn merge_cluster(pinned: &str, untrusted: &str) -> Result<String, JsError> {
    let pinned = Cluster::from_json(pinned)?;
    let merged = pinned.merge(&ClusterDocument::from_json(untrusted)?)?;
    Ok(merged.unwrap_or(pinned).get_document().to_json())
}

/// The rows of `import-users`.
#[wasm_bindgen]
pub struct UserReader(splitpass_rows::UserReader<CallbackInput>);

struct CallbackInput(Function);

#[wasm_bindgen]
impl UserReader {
    /// `read(maxByteCount)` returns the input's next bytes, and none at its end.
    #[wasm_bindgen(constructor)]
    pub fn new(read: Function, ignored_columns: Vec<String>) -> Result<Self, JsError> {
        let unix_time = Duration::from_secs_f64(Date::now() / 1000.0);
        let rules = AccessRules { ignored_columns, unix_time };
        Ok(Self(splitpass_rows::UserReader::new(CallbackInput(read), rules)?))
    }

    /// Returns the JSON of `{line, id}` with `user` or `error`, and nothing at the end.
    #[wasm_bindgen(js_name = readRow)]
    pub fn read_row(&mut self) -> Result<Option<String>, JsError> {
        Ok(self.0.read_row()?.map(|UserRow { lines: [first, last], id, user }| {
            let line = if first == last { first.to_string() } else { format!("{first}-{last}") };
            let mut row = json!({ "line": line, "id": id.unwrap_or_default() });
            match user {
                Ok(User { email, is_email_verified, is_suspended, .. }) => {
                    row["user"] = json!({
                        "email": email,
                        "is_email_verified": u8::from(is_email_verified),
                        "is_suspended": u8::from(is_suspended),
                    });
                }
                Err(error) => row["error"] = error.to_string().into(),
            }
            row.to_string()
        }))
    }
}

impl Read for CallbackInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let result = self.0.call1(&JsValue::UNDEFINED, &buffer.len().into());
        let bytes: Uint8Array = result
            .map_err(|error| io::Error::other(String::from(js_sys::Error::from(error).message())))?
            .unchecked_into();
        bytes.to_vec().as_slice().read(buffer)
    }
}
