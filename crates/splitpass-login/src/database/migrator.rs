//! Applies migrations, and records them in the table `kysely_migration`, as all releases have.

use anyhow::bail;

use super::migrations::{NAMES, apply_migration};
use super::{Database, params};
use crate::time::get_time_ms;

/// Every release takes this lock for its migrations.
const LOCK: &str = "SELECT pg_advisory_xact_lock(3853314791062309107)";
const CREATE_TABLE: &str = "CREATE TABLE IF NOT EXISTS kysely_migration (
    name varchar(255) NOT NULL PRIMARY KEY, timestamp varchar(255) NOT NULL)";

/// Takes no lock. Fails if the database has a migration that this release lacks.
///
/// In PostgreSQL, a table is ignored if it is outside `search_path` or belongs to another program.
pub(super) async fn count_applied_migrations(database: &Database) -> anyhow::Result<usize> {
    let sql = match database.is_postgresql() {
        true => "SELECT WHERE has_table_privilege(to_regclass('kysely_migration'), 'SELECT')",
        false => "SELECT 1 FROM sqlite_schema WHERE name = 'kysely_migration'",
    };
    if database.query_optional(sql, params![]).await?.is_none() {
        return Ok(0);
    }
    let rows = database.query("SELECT name FROM kysely_migration", params![]).await?;
    let names: Vec<String> = rows.iter().map(|row| row.get(0)).collect::<Result<_, _>>()?;
    let (known, unknown): (Vec<_>, Vec<_>) =
        names.iter().partition(|name| NAMES.contains(&name.as_str()));
    if let (Some(_), Some(name)) = (known.first(), unknown.first()) {
        bail!("the database has the migration {name}, which is of a later release");
    }
    Ok(known.len())
}

/// Applies the missing ones of the first `count` migrations, by default of all, in one transaction.
pub(super) async fn apply_migrations(
    database: &Database,
    count: Option<usize>,
) -> anyhow::Result<()> {
    let transaction = database.begin().await?;
    if transaction.is_postgresql() {
        transaction.run_script(LOCK).await?;
    }
    let applied_count = count_applied_migrations(&transaction).await?;
    if applied_count == 0 {
        transaction.run_script(CREATE_TABLE).await?;
    }
    for (index, name) in NAMES.iter().enumerate().take(count.unwrap_or(NAMES.len())) {
        if index >= applied_count {
            apply_migration(&transaction, index + 1).await?;
            let time = jiff::Timestamp::from_millisecond(get_time_ms())?;
            let sql = "INSERT INTO kysely_migration VALUES ($1, $2)";
            transaction.execute(sql, params![*name, format!("{time:.3}")]).await?;
        }
    }
    Ok(transaction.commit().await?)
}
