//! The tokens that releases up to 0.4.1 stored in `items`, by their hashes.

use serde::Deserialize;

use super::rules::tokens::{AccessToken, Grant, RefreshToken, Scopes};
use crate::database::{Database, DatabaseError, Item, Store};
use crate::secrets::compute_mac;

const ACCESS_TOKEN_KIND: &str = "oidc-AccessToken";
const REFRESH_TOKEN_KIND: &str = "oidc-RefreshToken";
/// Every sealed token is longer.
const TOKEN_LENGTH: usize = 43;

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

pub async fn find_access_token(
    database: &Database,
    text: &str,
) -> Result<Option<AccessToken>, DatabaseError> {
    let item = find_item(database, ACCESS_TOKEN_KIND, text).await?;
    Ok(item.map(|it| AccessToken { expiry_time: it.value.exp * 1000, grant: it.value.into() }))
}

pub async fn find_refresh_token(
    database: &Database,
    text: &str,
) -> Result<Option<RefreshToken>, DatabaseError> {
    let hash = compute_mac(text, "refresh token ID");
    let id = i64::from_be_bytes(*hash.first_chunk().expect("the hash has 32 bytes"));
    Ok(find_item(database, REFRESH_TOKEN_KIND, text).await?.map(|Item { value, counter }| {
        // A token that an earlier release has rotated continues no chain.
        RefreshToken { grant: value.into(), id, parent_id: if counter == 0 { 0 } else { id } }
    }))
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

async fn find_item(
    database: &Database,
    kind: &str,
    text: &str,
) -> Result<Option<Item<StoredToken>>, DatabaseError> {
    if text.len() == TOKEN_LENGTH { Store::new(database, kind).find(text).await } else { Ok(None) }
}

impl From<StoredToken> for Grant {
    fn from(token: StoredToken) -> Self {
        Self {
            secret: token.grant_id,
            client_id: token.client_id,
            scopes: Scopes::parse(&token.scope),
            login_time: token.auth_time.map(|time| time * 1000),
            key_thumbprint: token.jkt,
        }
    }
}
