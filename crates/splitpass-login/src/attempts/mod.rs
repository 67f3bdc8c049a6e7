//! Logins that start through the service and never finish. `docs/guide/attacks.md` is its manual.
//!
//! Only the page learns that a password was wrong, and an attacker reports nothing. But a guess needs
//! the address's username from the service, and a correct one is of use only with a session.
//! Nothing here refuses a request because of its account, so it can neither reveal nor lock one.

mod buckets;
mod expiry;
mod hook;
mod pending;
mod sources;
#[cfg(test)]
mod tests;

use std::net::IpAddr;
use std::time::Instant;

use axum::Json;
use axum::response::{IntoResponse as _, Response};
use http::HeaderMap;
use http::header::RETRY_AFTER;
use serde_json::json;
use strum::VariantArray as _;

use self::buckets::Buckets;
pub use self::expiry::{Event, expire_attempts};
use self::hook::{Decision, Hook};
use self::pending::{Key, PendingStarts, Start};
use self::sources::Sources;
pub use self::sources::find_network;
use crate::config::Config;
use crate::error::ErrorCode;
use crate::http::Browser;
use crate::log::log_error;
use crate::metrics::{LabeledCounter, Metrics};
use crate::time::get_time_ms;

/// An account with more unfinished logins in [`buckets::REFILL_DURATION`] is reported.
const ACCOUNT_ALLOWANCE: u64 = 10;

pub struct Attempts {
    sources: Sources,
    pending: PendingStarts,
    accounts: Buckets,
    /// Limits the log to one warning per subject and [`buckets::REFILL_DURATION`].
    warnings: Buckets,
    hook: Option<Hook>,
    timeout_ms: i64,
    counter: LabeledCounter,
    start_time: Instant,
}

/// A browser that may start a login. Its extraction takes a token of its source.
pub struct AdmittedBrowser(pub Browser);

/// The label of the metric `attempts`.
#[derive(Clone, Copy, Hash, strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
enum Outcome {
    Started,
    Finished,
    Unfinished,
    /// Also counted as `Unfinished`.
    RepeatedForAccount,
    /// The table of pending starts was full.
    Untracked,
    Slowed,
    RelaySlowed,
    Challenged,
    HookFailed,
}

impl Attempts {
    pub fn new(config: &Config, metrics: &Metrics) -> Self {
        let (help, outcomes) = ("Starts of logins", Outcome::VARIANTS.iter().map(Into::into));
        Self {
            sources: Sources::new(config.attempts.get_allowance(&config.rate_limits)),
            pending: PendingStarts::new(),
            accounts: Buckets::new(ACCOUNT_ALLOWANCE),
            warnings: Buckets::new(1),
            hook: config.attempts.hook.clone().map(Hook::new),
            timeout_ms: config.attempts.get_timeout_ms(),
            counter: metrics.create_counter("attempts", help, "result", outcomes),
            start_time: Instant::now(),
        }
    }

    /// Call it before the response that tells `browser` the username of an address.
    pub fn record_start(&self, AdmittedBrowser(browser): AdmittedBrowser, username: &str) {
        let start = Start { time: get_time_ms(), client_id: browser.client_id };
        self.count(Outcome::Started);
        if !self.pending.add_start((browser.source, username.to_owned()), start) {
            self.count(Outcome::Untracked);
        }
    }

    /// Call it after the commit of a session, or of a request for a second factor or a new password.
    pub fn record_login(&self, source: IpAddr, username: &str) {
        let is_pending =
            self.pending.finish_start(&(source, username.to_owned()), get_time_ms(), 0);
        self.credit_login((source, username), is_pending);
    }

    /// Whoever has a username can guess through the relay without another start.
    pub fn admit_relay_request(&self, source: IpAddr) -> bool {
        let is_admitted = self.sources.admit_relay_request(source, self.start_time.elapsed());
        if !is_admitted {
            self.report_slowed_source(source, Outcome::RelaySlowed);
        }
        is_admitted
    }

    /// Returns the response to a refused start.
    pub async fn admit_start(&self, browser: &Browser, headers: &HeaderMap) -> Option<Response> {
        let is_allowed = match self.ask_hook(browser, headers).await {
            Ok(Decision::Continue) => false,
            Ok(Decision::Allow) => true,
            Ok(Decision::Challenge { url }) => {
                self.count(Outcome::Challenged);
                let code = ErrorCode::ChallengeRequired;
                let body = Json(json!({ "code": code, "challengeUrl": url }));
                return Some((code.get_status(), body).into_response());
            }
            Err(code) => return Some(code.into_response()),
        };
        if self.sources.admit_start(browser.source, self.start_time.elapsed()) || is_allowed {
            return None;
        }
        self.report_slowed_source(browser.source, Outcome::Slowed);
        let delay_seconds = self.sources.get_retry_delay().as_secs_f64().ceil() as u64;
        Some(([(RETRY_AFTER, delay_seconds)], ErrorCode::RateLimited).into_response())
    }

    async fn ask_hook(
        &self,
        browser: &Browser,
        headers: &HeaderMap,
    ) -> Result<Decision, ErrorCode> {
        let Some(hook) = &self.hook else { return Ok(Decision::Continue) };
        let count = self.sources.count_unfinished(browser.source, self.start_time.elapsed());
        if count < hook.config.threshold.into() {
            return Ok(Decision::Continue);
        }
        let result = Box::pin(hook.request_decision(browser, headers, count)).await;
        if let Some(Ok(decision)) = result {
            return Ok(decision);
        }
        self.count(Outcome::HookFailed);
        // A flood that occupies all calls must not get past the hook.
        let Some(Err(error)) = result else { return Err(ErrorCode::Unavailable) };
        log_error("attempts.hook failed", &error);
        if hook.config.is_required { Err(ErrorCode::Unavailable) } else { Ok(Decision::Continue) }
    }

    fn apply_stored_login(&self, key: &Key, login_time: i64, skew_ms: i64) {
        if self.pending.finish_start(key, login_time, skew_ms) {
            self.credit_login((key.0, &key.1), true);
        }
    }

    fn credit_login(&self, login: (IpAddr, &str), has_started_here: bool) {
        self.sources.credit_login(login, has_started_here, self.start_time.elapsed());
        if has_started_here {
            self.count(Outcome::Finished);
        }
    }

    /// `find_pseudonym` returns `None` for an unknown address.
    fn count_unfinished(&self, username: &str, find_pseudonym: impl FnOnce() -> Option<String>) {
        let now = self.start_time.elapsed();
        self.count(Outcome::Unfinished);
        if !self.accounts.take_token(username, now) {
            self.count(Outcome::RepeatedForAccount);
            if self.warnings.take_token(username, now) {
                let pseudonym = find_pseudonym();
                tracing::warn!(pseudonym, "many logins of an account have not finished");
            }
        }
    }

    fn report_slowed_source(&self, source: IpAddr, outcome: Outcome) {
        self.count(outcome);
        let network = find_network(source);
        if self.warnings.take_token((network, outcome), self.start_time.elapsed()) {
            let (source, result): (_, &str) = (network.to_string(), outcome.into());
            tracing::warn!(source, result, "many logins of a source have not finished");
        }
    }

    fn count(&self, outcome: Outcome) {
        self.counter.increment(outcome.into());
    }
}
