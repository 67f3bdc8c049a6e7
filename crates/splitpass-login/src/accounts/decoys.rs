//! The fraction of unknown addresses that are reported as imported.
//!
//! It is in the database, so that all instances give the same answers. Only an import raises it,
//! because only then do real answers become `true`.

use crate::database::{Database, DatabaseError, PERMANENT_LIFETIME_MS, Store, Transaction, params};

/// The key in `items`, for a query that reads the fraction beside other things.
pub const STORED_KEY: &str = "decoys:rKT6XpnyDVuMrrQ6ZW8BlOuicbOpRpDf2F559dT8EqA";
const KEY: &str = "parts-per-million";
const MILLION: f64 = 1e6;
/// Usernames are pseudorandom, so the first ones in their index are a uniform sample.
const SAMPLE_SIZE: i64 = 10_000;
/// The fixed default of release 0.2.0, which may have answered for a database that has logins.
const PREVIOUS_FRACTION: f64 = 0.5;

struct Fractions {
    stored: Option<f64>,
    /// That of the sampled accounts that have not moved.
    pending: f64,
    has_logins: bool,
}

/// Returns the fraction for the counter of [`STORED_KEY`].
pub async fn convert_counter(
    database: &Database,
    counter: Option<i64>,
) -> Result<f64, DatabaseError> {
    match counter.map(|counter| counter as f64 / MILLION) {
        // With a fraction of 1, `false` would prove an account as soon as one user has moved.
        Some(1.0) => lower_decoy_fraction(database, None).await,
        fraction => Ok(fraction.unwrap_or(PREVIOUS_FRACTION)),
    }
}

/// Lowers the stored fraction to `configured`, or else to that of the pending accounts.
pub async fn lower_decoy_fraction(
    database: &Database,
    configured: Option<f64>,
) -> Result<f64, DatabaseError> {
    let transaction = database.begin().await?;
    let choose_fraction = |Fractions { stored, pending, has_logins }| match configured {
        Some(configured) => stored.unwrap_or(1.0).min(configured),
        None => stored.unwrap_or(if has_logins { PREVIOUS_FRACTION } else { 1.0 }).min(pending),
    };
    let fraction = update_fraction(&transaction, choose_fraction).await?;
    transaction.commit().await.map(|()| fraction)
}

/// Must end the transaction that adds pending accounts, so that their decoys appear with them.
pub async fn raise_decoy_fraction(transaction: &Transaction) -> Result<(), DatabaseError> {
    update_fraction(transaction, |it| it.stored.unwrap_or(0.0).max(it.pending)).await.map(drop)
}

async fn update_fraction(
    transaction: &Transaction,
    choose_fraction: impl FnOnce(Fractions) -> f64,
) -> Result<f64, DatabaseError> {
    let store = Store::new(transaction, "decoys");
    // This also locks an existing item, so no import commits between the sample and the update.
    let is_new = store.add(KEY, &(), PERMANENT_LIFETIME_MS, None).await?;
    let sql = "SELECT count(*), count(subject),
            count(*) FILTER (WHERE has_legacy_account = 1 AND subject IS NULL)
        FROM (SELECT has_legacy_account, subject FROM accounts WHERE email IS NOT NULL
            ORDER BY username LIMIT $1) AS sample";
    let row = transaction.query(sql, params![SAMPLE_SIZE]).await?.remove(0);
    let (row_count, login_count, pending_count): (i64, i64, i64) =
        (row.get(0)?, row.get(1)?, row.get(2)?);
    // Accounts outside a full sample may have moved. With a fraction of 1, `false` would prove one.
    let account_count = row_count + i64::from(row_count == SAMPLE_SIZE);
    let item = if is_new { None } else { store.find::<()>(KEY).await? };
    let fraction = choose_fraction(Fractions {
        stored: item.map(|item| item.counter as f64 / MILLION),
        pending: if account_count == 0 { 1.0 } else { pending_count as f64 / account_count as f64 },
        has_logins: login_count > 0,
    });
    let counter = (fraction * MILLION).round();
    store.set_counter(KEY, counter as i64).await.map(|()| counter / MILLION)
}

#[cfg(test)]
mod tests {
    #[test]
    fn stored_key_is_that_of_the_store() {
        let expected = format!("decoys:{}", crate::secrets::hash_secret(super::KEY));
        assert_eq!(super::STORED_KEY, expected);
    }
}
