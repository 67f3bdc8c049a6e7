//! Where `factors` stores an account's data, which a deletion or a logout must also delete.

use crate::database::{Database, DatabaseError, Store, params};

pub fn get_pending_login_store(database: &Database) -> Store<'_> {
    Store::new(database, "pending-login")
}

pub fn get_wrong_code_store(database: &Database) -> Store<'_> {
    Store::new(database, "wrong-codes")
}

/// Deletes all that `factors` stores about an account, and returns the number of its factors.
pub async fn delete_factors(database: &Database, account_id: &str) -> Result<u64, DatabaseError> {
    get_pending_login_store(database).delete_by_tags(&[account_id]).await?;
    get_wrong_code_store(database).delete_by_tags(&[account_id]).await?;
    database.execute("DELETE FROM factors WHERE account_id = $1", params![account_id]).await
}

pub async fn delete_pending_login(
    database: &Database,
    browser_id: &str,
) -> Result<(), DatabaseError> {
    get_pending_login_store(database).delete(browser_id).await.map(drop)
}
