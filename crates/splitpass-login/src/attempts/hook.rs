//! The provider's endpoint that can demand a challenge before a login starts.

use std::time::Duration;

use anyhow::{Context as _, ensure};
use http::HeaderMap;
use http::header::{AUTHORIZATION, CONTENT_TYPE, USER_AGENT};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::Semaphore;
use url::Url;

use crate::config::{HookConfig, is_secure};
use crate::http::{Browser, HttpClient};

const TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CALL_COUNT: usize = 256;
const MAX_HEADER_BYTES: usize = 4096;
/// What the challenge's page has returned to the login page.
const ANSWER_HEADER: &str = "login-challenge-answer";

pub struct Hook {
    pub config: HookConfig,
    client: HttpClient,
    calls: Semaphore,
}

/// The hook's response. It is not told the account, so it can neither reveal nor lock one.
#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
pub enum Decision {
    /// The source's allowance decides.
    Continue,
    /// The login starts even if the source is slowed.
    Allow,
    Challenge {
        url: Url,
    },
}

impl Hook {
    pub fn new(config: HookConfig) -> Self {
        Self { config, client: HttpClient::default(), calls: Semaphore::new(MAX_CALL_COUNT) }
    }

    /// Returns `None` if too many calls are in progress.
    pub async fn request_decision(
        &self,
        browser: &Browser,
        headers: &HeaderMap,
        unfinished_count: u64,
    ) -> Option<anyhow::Result<Decision>> {
        let _permit = self.calls.try_acquire().ok()?;
        let find_header =
            |name: &str| headers.get(name)?.to_str().ok().filter(|it| it.len() <= MAX_HEADER_BYTES);
        let body = json!({
            "source": browser.source,
            "unfinishedCount": unfinished_count,
            "userAgent": find_header(USER_AGENT.as_str()),
            "answer": find_header(ANSWER_HEADER),
        });
        Some(self.send(body.to_string()).await)
    }

    async fn send(&self, body: String) -> anyhow::Result<Decision> {
        let request = http::Request::post(self.config.url.as_str())
            .header(AUTHORIZATION, format!("Bearer {}", self.config.secret))
            .header(CONTENT_TYPE, "application/json");
        let (status, body) = self.client.send(request.body(body.into())?, TIMEOUT).await?;
        ensure!(status.is_success(), "the response has the status {status}");
        let decision = serde_json::from_slice(&body).context("the response is no decision")?;
        if let Decision::Challenge { url } = &decision {
            // The page navigates to it, and `javascript:` would run in the page's origin.
            ensure!(is_secure(url), "the challenge's url must be https:, or http: on loopback");
        }
        Ok(decision)
    }
}
