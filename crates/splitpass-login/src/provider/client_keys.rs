//! The key sets of clients that have a `jwks_uri`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use tokio::sync::Mutex;
use url::Url;

use super::rules::clients::{Client, Clients, KeySet};
use super::rules::error::{OAuthCode, Result};
use crate::http::HttpClient;

/// A key that its client has removed is accepted for at most this long.
const KEY_SET_LIFETIME: Duration = Duration::from_secs(60);
/// Anyone can name an unknown `kid`, and so cause a request to the client.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_millis(2500);

/// By client ID.
pub struct KeySetCache(HashMap<String, Entry>);

#[derive(Default)]
struct Entry {
    /// With the time of their fetch.
    keys: parking_lot::Mutex<Option<(Arc<KeySet>, Instant)>>,
    /// When the last fetch ended. Only requests without a cached key wait for it.
    attempt_time: Mutex<Option<Instant>>,
}

impl KeySetCache {
    pub fn new(clients: &Clients) -> Self {
        let clients = clients.iter().filter(|client| client.jwks_uri.is_some());
        Self(clients.map(|client| (client.id.clone(), Entry::default())).collect())
    }

    /// Returns `None` if `client` has no `jwks_uri`.
    pub async fn find_keys(
        &self,
        http_client: &HttpClient,
        client: &Client,
        key_id: Option<&str>,
    ) -> Result<Option<Arc<KeySet>>> {
        let Some((url, entry)) = client.jwks_uri.as_ref().zip(self.0.get(&client.id)) else {
            return Ok(None);
        };
        let has_key = |keys: &Arc<KeySet>| keys.list_candidates(key_id).next().is_some();
        if let Some(keys) = entry.get_unexpired_keys().filter(has_key) {
            return Ok(Some(keys));
        }
        let mut attempt_time = entry.attempt_time.lock().await;
        if attempt_time.is_none_or(|time| time.elapsed() > MIN_FETCH_INTERVAL) {
            match fetch_keys(http_client, url).await {
                Ok(keys) => *entry.keys.lock() = Some((Arc::new(keys), Instant::now())),
                Err(error) => {
                    let error = format!("{error:#}");
                    tracing::warn!(client = client.id, error, "cannot fetch jwks_uri");
                }
            }
            *attempt_time = Some(Instant::now());
        }
        let (keys, code) = (entry.get_unexpired_keys(), OAuthCode::TemporarilyUnavailable);
        keys.map(Some).ok_or_else(|| code.describe("the client's jwks_uri does not answer"))
    }
}

impl Entry {
    fn get_unexpired_keys(&self) -> Option<Arc<KeySet>> {
        let (keys, fetch_time) = self.keys.lock().clone()?;
        (fetch_time.elapsed() < KEY_SET_LIFETIME).then_some(keys)
    }
}

async fn fetch_keys(http_client: &HttpClient, url: &Url) -> anyhow::Result<KeySet> {
    let request = http::Request::get(url.as_str()).header("accept", "application/json");
    let (status, body) = http_client.send(request.body(Default::default())?, FETCH_TIMEOUT).await?;
    ensure!(status.is_success(), "the status is {status}");
    Ok(serde_json::from_slice(&body)?)
}
