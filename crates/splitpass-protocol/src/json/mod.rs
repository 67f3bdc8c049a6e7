//! JSON parsing: `serde_json`, or in WebAssembly the JavaScript engine's parser.

#[cfg(target_family = "wasm")]
mod engine;

#[cfg(not(target_family = "wasm"))]
pub use serde_json::{Error, from_str};

#[cfg(target_family = "wasm")]
pub use self::engine::{Error, from_str};
