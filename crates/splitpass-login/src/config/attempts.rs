//! The key `attempts` of `login.json`. `docs/guide/attacks.md` describes it.

use std::num::{NonZeroU16, NonZeroU32};

use anyhow::ensure;
use serde::Deserialize;
use url::Url;

use crate::config::{RateLimitConfig, is_loopback};

const MIN_DEFAULT_ALLOWANCE: u32 = 200;
/// The requests of a login that count against `rateLimits.requestsPerMinute`.
const REQUESTS_PER_LOGIN: u32 = 3;
const DEFAULT_TIMEOUT_SECONDS: u16 = 30;

#[derive(Clone, Default, Deserialize, PartialEq)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct AttemptConfig {
    allowance: Option<NonZeroU32>,
    timeout_seconds: Option<NonZeroU16>,
    pub hook: Option<HookConfig>,
}

#[derive(Clone, Deserialize, PartialEq)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct HookConfig {
    pub url: Url,
    pub secret: String,
    /// The hook is asked about a source with at least this many unfinished logins.
    #[serde(default = "get_default_threshold")]
    pub threshold: u32,
    /// Whether a failure of the hook refuses the login.
    #[serde(default)]
    pub is_required: bool,
}

impl AttemptConfig {
    pub fn check(&self) -> anyhow::Result<()> {
        let Some(HookConfig { url, secret, .. }) = &self.hook else { return Ok(()) };
        ensure!(is_secure(url), "attempts.hook.url: expected an https: URL, or http: on loopback");
        ensure!(
            secret.len() >= 16 && secret.bytes().all(|byte| byte.is_ascii_graphic()),
            "attempts.hook.secret: expected at least 16 visible ASCII characters"
        );
        Ok(())
    }

    /// By default, all logins that `limits` admits from one source at once fit in it.
    pub fn get_allowance(&self, limits: &RateLimitConfig) -> u64 {
        let burst_count = limits.requests_per_minute.get() / REQUESTS_PER_LOGIN;
        self.allowance.map_or(burst_count.max(MIN_DEFAULT_ALLOWANCE), NonZeroU32::get).into()
    }

    pub fn get_timeout_ms(&self) -> i64 {
        i64::from(self.timeout_seconds.map_or(DEFAULT_TIMEOUT_SECONDS, NonZeroU16::get)) * 1000
    }
}

pub fn is_secure(url: &Url) -> bool {
    url.scheme() == "https" || (url.scheme() == "http" && is_loopback(url))
}

fn get_default_threshold() -> u32 {
    20
}
