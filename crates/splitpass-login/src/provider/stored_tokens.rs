//! The tokens that releases up to 0.4.1 stored in `items`, by their hashes.

use anyhow::Context as _;
use serde::Deserialize;

use super::rules::scopes::Scopes;
use super::rules::tokens::{AccessToken, Grant, RefreshToken};
use crate::database::{BatchQuery, Batcher, Database, DatabaseError, Store, params};
use crate::error::ApiError;
use crate::secrets::{compute_mac, hash_secret};
use crate::time::get_time_ms;

const ACCESS_TOKEN_KIND: &str = "oidc-AccessToken";
const REFRESH_TOKEN_KIND: &str = "oidc-RefreshToken";
/// Every sealed token is longer.
const TOKEN_LENGTH: usize = 43;

const FIND_ITEM: BatchQuery = BatchQuery {
    postgresql:
        "SELECT item.*, index FROM unnest($1, $2) WITH ORDINALITY AS input (key, time, index)
        CROSS JOIN LATERAL (SELECT value, counter FROM items
            WHERE key = input.key AND expiry_time > input.time OFFSET 0) AS item",
    sqlite: "SELECT value, counter FROM items WHERE key = $1 AND expiry_time > $2",
};

/// Times are in seconds.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct StoredToken {
    grant_id: String,
    client_id: String,
    #[serde(default)]
    scope: String,
    auth_time: Option<i64>,
    exp: i64,
    jkt: Option<String>,
}

/// Anyone can cause a lookup, so they share statements and occupy few connections.
pub struct StoredTokens(Batcher);

impl StoredTokens {
    pub fn new(database: &Database) -> Self {
        Self(Batcher::new(database, FIND_ITEM))
    }

    pub async fn find_access_token(&self, text: &str) -> Result<Option<AccessToken>, ApiError> {
        let item = self.find_item(ACCESS_TOKEN_KIND, text).await?;
        Ok(item
            .map(|(token, _)| AccessToken { expiry_time: token.exp * 1000, grant: token.into() }))
    }

    pub async fn find_refresh_token(&self, text: &str) -> Result<Option<RefreshToken>, ApiError> {
        let hash = compute_mac(text, "refresh token ID");
        let id = i64::from_be_bytes(*hash.first_chunk().expect("the hash has 32 bytes"));
        Ok(self.find_item(REFRESH_TOKEN_KIND, text).await?.map(|(token, is_rotated)| {
            // A token that an earlier release has rotated continues no chain.
            RefreshToken { grant: token.into(), id, parent_id: if is_rotated { id } else { 0 } }
        }))
    }

    /// Returns the token, and whether it was used up.
    async fn find_item(
        &self,
        kind: &str,
        text: &str,
    ) -> Result<Option<(StoredToken, bool)>, ApiError> {
        if text.len() != TOKEN_LENGTH {
            return Ok(None);
        }
        let key = format!("{kind}:{}", hash_secret(text));
        let Some(row) = self.0.run(params![key, get_time_ms()]).await? else { return Ok(None) };
        // The parser's message can quote the value.
        let token = serde_json::from_str(&row.get::<String>("value")?).ok();
        let token = token.context("a stored token is malformed")?;
        Ok(Some((token, row.get("counter")?)))
    }
}

/// Deletes the codes and tokens of those of `grant_ids` that an earlier release created.
pub async fn delete_tokens(database: &Database, grant_ids: &[String]) -> Result<(), DatabaseError> {
    let ids: Vec<_> = grant_ids.iter().filter(|id| Grant::has_stored_tokens(id)).collect();
    if !ids.is_empty() {
        for kind in ["oidc-AuthorizationCode", ACCESS_TOKEN_KIND, REFRESH_TOKEN_KIND] {
            Store::new(database, kind).delete_by_tags(&ids).await?;
        }
    }
    Ok(())
}

impl From<StoredToken> for Grant {
    fn from(token: StoredToken) -> Self {
        Self {
            secret: token.grant_id,
            client_id: token.client_id,
            scopes: Scopes::parse(&token.scope),
            login_time: token.auth_time.map(|time| time * 1000),
            key_thumbprint: token.jkt,
            ..Self::default()
        }
    }
}
