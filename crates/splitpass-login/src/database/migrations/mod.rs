//! The history of the schema. What a released migration creates never changes.

mod items;

use anyhow::ensure;
use const_format::{concatcp, str_replace};

use super::{Result, Transaction, params};

pub(super) const NAMES: [&str; 6] = [
    "001-create-tables",
    "002-add-sessions-grants-and-events",
    "003-require-links-and-replace-deleted-ids",
    "004-add-outbox-and-browser-ids",
    "005-derive-sessions-from-challenges",
    "006-add-factors-and-administration",
];

/// Replaces the column types `identifier` and `bytes` in `$script` with those of a database.
macro_rules! specialize {
    (sqlite, $script:expr) => {
        specialize!(" text", " blob", $script)
    };
    // Comparisons in a language's collation are slow, and would not order ids by their time.
    (postgresql, $script:expr) => {
        specialize!(" text COLLATE \"C\"", " bytea", $script)
    };
    ($identifier:literal, $bytes:literal, $script:expr) => {
        str_replace!(str_replace!($script, " identifier", $identifier), " bytes", $bytes)
    };
}

const SCRIPT_005: &str = include_str!("005.sql");
const SQLITE_005: &str =
    str_replace!(specialize!(sqlite, SCRIPT_005), "TOKEN_BYTES", "CAST(token AS blob)");
const POSTGRESQL_005: &str = concatcp!(
    str_replace!(specialize!(postgresql, SCRIPT_005), "TOKEN_BYTES", "convert_to(token, 'UTF8')"),
    r#"ALTER TABLE accounts ALTER id TYPE text COLLATE "C", ALTER email TYPE text COLLATE "C",
        ALTER username TYPE text COLLATE "C";
    ALTER INDEX new_sessions_pkey RENAME TO sessions_pkey;
    ALTER INDEX new_grants_pkey RENAME TO grants_pkey;
    ANALYZE accounts, sessions, grants"#
);

/// Each statement ends with a semicolon, and each file with a line break.
const SCRIPT_006: &str = concat!(
    include_str!("006/factors.sql"),
    include_str!("006/grants.sql"),
    include_str!("006/administration.sql"),
    include_str!("006/languages.sql"),
);
const SQLITE_006: &str = specialize!(sqlite, SCRIPT_006);
const POSTGRESQL_006: &str = specialize!(postgresql, SCRIPT_006);

/// Applies the migration with `number`, which counts from 1.
pub(super) async fn apply_migration(
    transaction: &Transaction,
    number: usize,
) -> anyhow::Result<()> {
    // In SQLite, earlier releases recorded a migration in a second transaction, which a crash
    // could prevent.
    let is_applied = async |column| has_sqlite_column(transaction, "accounts", column).await;
    match number {
        1 => {
            drop_unrecorded_tables(transaction).await?;
            transaction.run_script(include_str!("001.sql")).await?;
        }
        2 if is_applied("is_suspended").await? => {}
        2 => {
            transaction.run_script(include_str!("002.sql")).await?;
            items::convert_for_002(transaction).await?;
        }
        3 if is_applied("is_link_required").await? => {}
        3 => transaction.run_script(include_str!("003.sql")).await?,
        4 => {
            transaction.run_script(include_str!("004.sql")).await?;
            items::convert_for_004(transaction).await?;
        }
        5 if transaction.is_postgresql() => transaction.run_script(POSTGRESQL_005).await?,
        5 => transaction.run_script(SQLITE_005).await?,
        6 if transaction.is_postgresql() => transaction.run_script(POSTGRESQL_006).await?,
        6 => transaction.run_script(SQLITE_006).await?,
        _ => unreachable!("`NAMES` has no migration {number}"),
    }
    Ok(())
}

/// Earlier releases ran the first migration without a transaction in SQLite, where a crash left
/// empty tables.
async fn drop_unrecorded_tables(transaction: &Transaction) -> anyhow::Result<()> {
    for (table, column, selection, deletion) in [
        ("accounts", "id", "SELECT 1 FROM accounts LIMIT 1", "DROP TABLE accounts"),
        ("items", "key", "SELECT 1 FROM items LIMIT 1", "DROP TABLE items"),
    ] {
        if has_sqlite_column(transaction, table, column).await? {
            ensure!(
                transaction.query_optional(selection, params![]).await?.is_none(),
                "the database has a table {table}, but no record of its migrations"
            );
            transaction.run_script(deletion).await?;
        }
    }
    Ok(())
}

async fn has_sqlite_column(transaction: &Transaction, table: &str, column: &str) -> Result<bool> {
    let sql = "SELECT 1 FROM pragma_table_info($1) WHERE name = $2";
    Ok(!transaction.is_postgresql()
        && transaction.query_optional(sql, params![table, column]).await?.is_some())
}
