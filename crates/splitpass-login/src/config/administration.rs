//! The key `administration` of `login.json`.

use std::net::IpAddr;
use std::num::NonZeroU16;

use anyhow::ensure;
use aws_lc_rs::digest::{SHA256, digest};
use itertools::Itertools as _;
use serde::Deserialize;

use crate::config::get_default_host;

#[derive(Clone, Deserialize, PartialEq)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct AdministrationConfig {
    #[serde(default = "get_default_host")]
    pub host: String,
    pub port: NonZeroU16,
    /// Whether `host` may be a network's address although the service has no `tls`.
    #[serde(default)]
    pub allows_plain_http: bool,
    pub tokens: Vec<TokenConfig>,
}

#[derive(Clone, Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
pub struct TokenConfig {
    /// The actor in the audit entries.
    pub name: String,
    pub role: Role,
    /// The token's hash, in hexadecimal.
    sha256: String,
}

/// Each may do what those before it may.
#[derive(Clone, Copy, Deserialize, PartialEq, PartialOrd, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Role {
    Reader,
    Support,
    Administrator,
}

impl AdministrationConfig {
    pub fn check(&self, has_tls: bool) -> anyhow::Result<()> {
        let is_loopback = self.host == "localhost"
            || self.host.parse::<IpAddr>().is_ok_and(|it| it.is_loopback());
        ensure!(
            has_tls || is_loopback || self.allows_plain_http,
            "administration.host: without tls, tokens would cross the network unencrypted. If \
             something else encrypts them, set administration.allowsPlainHttp"
        );
        for (index, token) in self.tokens.iter().enumerate() {
            ensure!(
                hex::decode(&token.sha256).is_ok_and(|hash| hash.len() == SHA256.output_len()),
                "administration.tokens[{index}].sha256: expected the hash that create-token prints"
            );
        }
        ensure!(
            self.tokens.iter().map(|token| token.sha256.to_ascii_lowercase()).all_unique(),
            "administration.tokens: two tokens have the same sha256"
        );
        Ok(())
    }

    /// It compares hashes, so its duration reveals nothing about a token.
    pub fn find_token(&self, token: &str) -> Option<&TokenConfig> {
        let hash = hash_token(token);
        let mut tokens = self.tokens.iter().filter(|_| !token.is_empty());
        tokens.find(|candidate| candidate.sha256.eq_ignore_ascii_case(&hash))
    }
}

pub fn hash_token(token: &str) -> String {
    hex::encode(digest(&SHA256, token.as_bytes()))
}
