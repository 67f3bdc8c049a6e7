//! The interface of `apps/login/src/server/parsers.ts`.

#![cfg(target_arch = "wasm32")]

use std::io::{self, Read};

use js_sys::{Function, Uint8Array};
use serde_json::json;
use splitpass_protocol::cluster::{Cluster, ClusterDocument};
use splitpass_protocol::encoding::decode;
use splitpass_rows::{Column, Row, RowReader};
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

/// Reads the columns `id`, `email`, `email_verified`, `disabled`, `enabled` and `lockout_end`.
#[wasm_bindgen]
pub struct UserReader(RowReader<CallbackInput>);

struct CallbackInput(Function);

#[wasm_bindgen]
impl UserReader {
    /// `read(maxByteCount)` returns the input's next bytes, and none at its end.
    #[wasm_bindgen(constructor)]
    pub fn new(read: Function) -> Result<Self, JsError> {
        let columns = &[
            Column::Id,
            Column::Email,
            Column::EmailVerified,
            Column::Disabled,
            Column::Enabled,
            Column::LockoutEnd,
        ];
        Ok(Self(RowReader::new(CallbackInput(read), columns)?))
    }

    /// Returns the JSON of `{line, fields}` or of `{line, error, id}`, and nothing at the end.
    #[wasm_bindgen(js_name = readRow)]
    pub fn read_row(&mut self) -> Result<Option<String>, JsError> {
        Ok(self.0.read_row()?.map(|Row { lines: [first, last], fields, id }| {
            let line = if first == last { first.to_string() } else { format!("{first}-{last}") };
            match fields {
                Ok(fields) => json!({ "line": line, "fields": fields }).to_string(),
                Err(error) => {
                    json!({ "line": line, "error": error.to_string(), "id": id }).to_string()
                }
            }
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
