//! The key `factors` of `login.json`.

use std::num::NonZeroU16;

use anyhow::ensure;
use serde::Deserialize;

use crate::assurance::Level;

#[derive(Clone, Deserialize, PartialEq)]
#[serde(default, deny_unknown_fields, rename_all = "camelCase")]
pub struct FactorConfig {
    /// Of every authorization.
    pub minimum_acr: Level,
    /// The domain that passkeys belong to. By default it is the origin's host.
    pub relying_party_id: Option<String>,
    /// Per account, for authenticator apps.
    pub wrong_codes_per_day: NonZeroU16,
}

impl FactorConfig {
    /// `host` is that of the origin.
    pub fn check(&self, host: &str) -> anyhow::Result<()> {
        let is_parent = |id: &str| id.contains('.') && host.ends_with(&format!(".{id}"));
        ensure!(
            self.relying_party_id.as_deref().is_none_or(|id| id == host || is_parent(id)),
            "factors.relyingPartyId: expected {host} or one of its parent domains"
        );
        Ok(())
    }
}

impl Default for FactorConfig {
    fn default() -> Self {
        Self {
            minimum_acr: Level::Password,
            relying_party_id: None,
            wrong_codes_per_day: const { NonZeroU16::new(12).expect("the constant is positive") },
        }
    }
}
