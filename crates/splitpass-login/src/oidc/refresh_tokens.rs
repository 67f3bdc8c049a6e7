//! Refresh tokens: their encoding, and their rotation in the row of their grant.

use borsh::BorshDeserialize;
use const_format::concatcp;

use super::rules::clients::Client;
use super::rules::tokens::{Grant, RefreshToken};
use crate::database::{Value, params};
use crate::error::ApiError;
use crate::provider::rules::scopes::Scopes;
use crate::provider::{IS_USABLE, ROTATE_TOKEN};
use crate::sealing::SealingKeys;
use crate::service::Service;

const PURPOSE: &str = "refresh token 2";
const FIRST_PURPOSE: &str = "refresh token";

/// A token from before migration 006.
#[derive(BorshDeserialize)]
struct FirstFormat {
    secret: String,
    client_id: String,
    scopes: Scopes,
    login_time: Option<i64>,
    key_thumbprint: Option<String>,
    id: i64,
    parent_id: i64,
}

pub fn seal_token(service: &Service, token: &RefreshToken) -> String {
    service.oidc.refresh_keys.seal(PURPOSE, token)
}

pub async fn open_token(service: &Service, text: &str) -> Result<Option<RefreshToken>, ApiError> {
    match unseal_token(&service.oidc.refresh_keys, text) {
        None => service.oidc.stored_tokens.find_refresh_token(text).await,
        token => Ok(token),
    }
}

/// Records the use of a rotating token, and returns whether that is valid.
pub async fn use_token(
    service: &Service,
    token: &RefreshToken,
    client: &Client,
    now: i64,
) -> Result<bool, ApiError> {
    let values = [list_values(token, client, now), params![now]].concat();
    // A batch updates a row once, so it may have skipped a valid repetition.
    Ok(service.oidc.queries.rotate_token.run(values.clone()).await?.is_some()
        || service.database.query_optional(ROTATE_TOKEN.sqlite, values).await?.is_some())
}

/// Returns whether a refresh with `token` would be valid, unless its grant has ended.
pub async fn is_usable(
    service: &Service,
    token: &RefreshToken,
    client: &Client,
    now: i64,
) -> Result<bool, ApiError> {
    let sql = concatcp!("SELECT 1 FROM grants WHERE ", IS_USABLE);
    let find_row = service.database.query_optional(sql, list_values(token, client, now));
    Ok(token.grant.check_client(client).is_ok()
        && (!token.is_rotating(client) || find_row.await?.is_some()))
}

fn unseal_token(keys: &SealingKeys, text: &str) -> Option<RefreshToken> {
    let open_first_format = || keys.unseal::<FirstFormat>(FIRST_PURPOSE, text).map(Into::into);
    keys.unseal(PURPOSE, text).or_else(open_first_format)
}

fn list_values(token: &RefreshToken, client: &Client, now: i64) -> Vec<Value> {
    let min_time = client.get_refresh_grace_ms().map_or(-1, |grace_ms| now - grace_ms);
    params![token.grant.derive_id(), token.id, token.parent_id, min_time]
}

impl From<FirstFormat> for RefreshToken {
    fn from(token: FirstFormat) -> Self {
        let FirstFormat { secret, client_id, scopes, login_time, key_thumbprint, id, parent_id } =
            token;
        let grant =
            Grant { secret, client_id, scopes, login_time, key_thumbprint, ..Grant::default() };
        Self { grant, id, parent_id }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Applications keep refresh tokens across upgrades, so neither text may ever change.
    const FIRST_TEXT: &str = "AWntJmgWE1MV6LcVlBwuHFedbBmMTjm1XTFqJRq71UtafKbuMRAoFFyr9qHQzx7o\
        LDCAtBLjSiPgRH7yLo6etVyKvqKxyzQXjAGATu1MLg";
    const SECOND_TEXT: &str = "ATybk6SDUgYNUuLwgrQ-11VidHkjN9VXfoHpDSgixkPn9F_nHdVJx45kRvJuLR3_\
        WbMlPvh63HbMMwKtFzQYmAYcmoZYWAh6faL_O11ixSmfcYmpg2CB2173aOCQfR24BPaqrVE3lPgZ2a3XF1wHt6K7FpPtwZfu";

    #[test]
    fn opens_the_tokens_of_each_format() {
        let keys = SealingKeys::new(&["key".to_owned()]);
        let [first, second] = [FIRST_TEXT, SECOND_TEXT].map(|it| unseal_token(&keys, it).unwrap());
        for RefreshToken { grant, id, parent_id } in [&first, &second] {
            assert_eq!((&*grant.secret, &*grant.client_id), ("1:a", "app"));
            assert_eq!((grant.login_time, grant.key_thumbprint.as_deref()), (Some(3), Some("k")));
            assert_eq!((*id, *parent_id), (2, 1));
        }
        let format_scope = |grant: &Grant| grant.apis.format_scope(grant.scopes);
        assert_eq!(format_scope(&first.grant), "openid offline_access");
        assert_eq!(format_scope(&second.grant), "openid offline_access read");
        assert_eq!(first.grant.derive_id() + "+", second.grant.derive_id());
        assert_eq!(second.grant.offline.map(|terms| terms.expiry_time), Some(4));
    }
}
