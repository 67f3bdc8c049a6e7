//! The first request of a login, which finds the username of an address.

use const_format::concatcp;

use super::State;
use super::decoys::{STORED_KEY, convert_counter};
use crate::database::{BatchQuery, params};
use crate::error::ApiError;

const COLUMNS: &str = concatcp!(
    "accounts.username, CASE WHEN has_legacy_account = 1 THEN accounts.id END AS legacy_id,
    subject IS NOT NULL AS has_login, (SELECT counter FROM items WHERE key = '",
    STORED_KEY,
    "') AS decoy_counter"
);

/// Both probes always run, so a known and an unknown address take the same work.
pub(super) const LOOKUP_QUERY: BatchQuery = BatchQuery {
    postgresql: concatcp!(
        "SELECT ",
        COLUMNS,
        ", (SELECT true FROM accounts WHERE username = input.username) AS is_taken, index
        FROM unnest($1, $2) WITH ORDINALITY AS input (email, username, index)
        LEFT JOIN LATERAL (SELECT id, username, subject, has_legacy_account FROM accounts
            WHERE email = input.email OFFSET 0) AS accounts ON true"
    ),
    sqlite: concatcp!(
        "SELECT ",
        COLUMNS,
        ", (SELECT 1 FROM accounts WHERE username = $2) AS is_taken
        FROM (SELECT 1) LEFT JOIN accounts ON email = $1"
    ),
};

/// Returns the username of [`super::AccountStore::look_up`], and whether the login may need the
/// imported password. An unknown address may be a decoy.
pub async fn look_up_login(state: &State, email: &str) -> Result<(String, bool), ApiError> {
    let database = &state.store.database;
    let first_username = state.store.derive_username(email, 0);
    let row = state.account_finder.run(params![email, &first_username]).await?;
    let row = row.ok_or_else(|| anyhow::anyhow!("the lookup returned no row"))?;
    let username = match (row.get("username")?, row.get::<Option<bool>>("is_taken")?) {
        (Some(username), _) => username,
        (None, None) => first_username,
        (None, Some(_)) => state.store.look_up(database, email).await?.1,
    };
    let Some(legacy) = &state.legacy else { return Ok((username, false)) };
    let decoy_fraction = match legacy.decoy_fraction {
        Some(fraction) => fraction,
        None => convert_counter(database, row.get("decoy_counter")?).await?,
    };
    let has_login: bool = row.get("has_login")?;
    // Any other name gets an id that no table has, for which the same work is done.
    let id = row.get::<Option<String>>("legacy_id")?.filter(|_| !has_login);
    let is_pending = legacy.is_pending(id.unwrap_or_else(|| username.clone()), decoy_fraction);
    Ok((username, is_pending.await? && !has_login))
}
