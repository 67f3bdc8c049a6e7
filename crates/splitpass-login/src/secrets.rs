//! `secrets.json`, and the random values, hashes and MACs that the service stores.

use std::path::Path;

use anyhow::{Context as _, ensure};
use aws_lc_rs::{digest, hmac};
use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

use crate::config::{parse_json, read_text_file};

/// That of [`create_secret`].
const MIN_SECRET_LENGTH: usize = 43;

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct Secrets {
    /// Derives usernames, pseudonyms and links. It never changes.
    pub lookup_key: String,
    /// The first seals state, and each unseals it.
    pub cookie_keys: Vec<String>,
    /// Private keys as JWKs. The first that fits an algorithm signs.
    pub signing_keys: Vec<serde_json::Value>,
}

impl Secrets {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = zeroize::Zeroizing::new(read_text_file(path)?);
        Self::parse(&text).with_context(|| format!("{} is invalid", path.display()))
    }

    fn parse(text: &str) -> anyhow::Result<Self> {
        let secrets: Self = parse_json(text)?;
        let is_long = |key: &String| key.len() >= MIN_SECRET_LENGTH;
        ensure!(is_long(&secrets.lookup_key), "lookupKey: expected {MIN_SECRET_LENGTH} characters");
        ensure!(
            !secrets.cookie_keys.is_empty() && secrets.cookie_keys.iter().all(is_long),
            "cookieKeys: expected one or more keys of {MIN_SECRET_LENGTH} characters"
        );
        ensure!(!secrets.signing_keys.is_empty(), "signingKeys: expected one or more keys");
        Ok(secrets)
    }
}

/// Returns 256 random bits in base64url.
pub fn create_secret() -> String {
    encode_base64url(rand::random::<[u8; 32]>())
}

/// Returns the SHA-256 of `secret` in base64url, which is what the database stores.
pub fn hash_secret(secret: &str) -> String {
    encode_base64url(digest::digest(&digest::SHA256, secret.as_bytes()))
}

/// Returns the HMAC-SHA-256 of `text` under the characters of `key`.
pub fn compute_mac(key: &str, text: &str) -> [u8; 32] {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes()), text.as_bytes());
    tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

pub fn encode_base64url(bytes: impl AsRef<[u8]>) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

pub fn decode_base64url(text: &str) -> Option<Vec<u8>> {
    BASE64_URL_SAFE_NO_PAD.decode(text).ok()
}

pub fn create_uuid() -> String {
    uuid::Builder::from_random_bytes(rand::random()).into_uuid().to_string()
}
