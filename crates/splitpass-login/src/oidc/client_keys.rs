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
pub struct KeySetCache(HashMap<String, Mutex<Option<Entry>>>);

struct Entry {
    /// `None` after a failure.
    keys: Option<Arc<KeySet>>,
    fetch_time: Instant,
    attempt_time: Instant,
}

impl KeySetCache {
    pub fn new(clients: &Clients) -> Self {
        let clients = clients.iter().filter(|client| client.jwks_uri.is_some());
        Self(clients.map(|client| (client.id.clone(), Mutex::default())).collect())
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
        let mut entry = entry.lock().await;
        let mut keys = entry.as_ref().and_then(Entry::get_unexpired_keys);
        let has_key = keys.as_ref().is_some_and(|it| it.list_candidates(key_id).next().is_some());
        if !has_key
            && entry.as_ref().is_none_or(|it| it.attempt_time.elapsed() > MIN_FETCH_INTERVAL)
        {
            let mut fetch_time = entry.as_ref().map_or_else(Instant::now, |it| it.fetch_time);
            match fetch_keys(http_client, url).await {
                Ok(new_keys) => (keys, fetch_time) = (Some(Arc::new(new_keys)), Instant::now()),
                Err(error) => {
                    let error = format!("{error:#}");
                    tracing::warn!(client = client.id, error, "cannot fetch jwks_uri");
                }
            }
            *entry = Some(Entry { keys: keys.clone(), fetch_time, attempt_time: Instant::now() });
        }
        let code = OAuthCode::TemporarilyUnavailable;
        keys.map(Some).ok_or_else(|| code.describe("the client's jwks_uri does not answer"))
    }
}

impl Entry {
    fn get_unexpired_keys(&self) -> Option<Arc<KeySet>> {
        self.keys.clone().filter(|_| self.fetch_time.elapsed() < KEY_SET_LIFETIME)
    }
}

async fn fetch_keys(http_client: &HttpClient, url: &Url) -> anyhow::Result<KeySet> {
    let request = http::Request::get(url.as_str()).header("accept", "application/json");
    let (status, body) = http_client.send(request.body(Default::default())?, FETCH_TIMEOUT).await?;
    ensure!(status.is_success(), "the status is {status}");
    Ok(serde_json::from_slice(&body)?)
}
