//! SQLite and PostgreSQL behind one interface.
//!
//! Queries are written once, in PostgreSQL's dialect. For SQLite, whose transactions exclude each
//! other, row locks are removed and `= ANY($1)` is rewritten. Times are milliseconds since 1970 on
//! the service's clock, and Booleans are the integers 0 and 1.

mod batcher;
mod concurrency_limit;
mod migrations;
mod migrator;
mod postgresql;
mod postgresql_url;
mod sqlite;
mod store;
#[cfg(test)]
pub mod tests;
mod tls;
mod value;

use std::ops::Deref;
use std::sync::Arc;

use anyhow::ensure;

pub use self::batcher::{BatchQuery, Batcher};
pub use self::store::{PERMANENT_LIFETIME_MS, Store};
pub(crate) use self::value::params;
pub use self::value::{FromValue, Row, Value};
use crate::config::{Config, DatabaseLocation};
use crate::threads::PacingExemption;

/// Either a pool, in which each statement commits by itself, or the inside of a [`Transaction`].
#[derive(Clone)]
pub struct Database(Backend);

/// Rolls back unless it is committed.
///
/// Until it ends, write only through it: SQLite has one connection for writes.
pub struct Transaction {
    database: Database,
    /// Otherwise each statement would extend the transaction's locks by a wake interval.
    _exemption: PacingExemption,
}

/// Why a statement failed. No variant holds a row or a parameter.
#[derive(Clone, Debug, thiserror::Error)]
pub enum DatabaseError {
    /// The database rejected the statement, which therefore had no effect.
    #[error("the database reports {code}: {message}")]
    Rejected {
        /// The SQLSTATE.
        code: String,
        /// The primary message. The detail, which can quote a row, is dropped.
        message: String,
    },
    /// A [`Batcher`] has too many waiting calls. The statement was not sent.
    #[error("the database is overloaded")]
    Overloaded,
    /// Any other failure. A write may or may not have been committed.
    #[error("{0}")]
    Failed(String),
}

const UNIQUE_VIOLATION: &str = "23505";

type Result<T, E = DatabaseError> = std::result::Result<T, E>;

#[derive(Clone)]
enum Backend {
    Sqlite(Arc<sqlite::Connections>),
    SqliteTransaction(Arc<sqlite::Transaction>),
    Postgresql(Arc<postgresql::Pool>),
    PostgresqlTransaction(Arc<postgresql::Lease>),
}

#[derive(Default)]
struct Output {
    rows: Vec<Row>,
    changed_count: u64,
}

impl Database {
    /// Opens the configured database, and applies missing migrations.
    ///
    /// It refuses an empty one, in which users would sign up again under new subjects and without
    /// their suspensions.
    pub async fn open(config: &Config) -> anyhow::Result<Self> {
        Self::open_location(&config.database, config.database_pool_size.get()).await
    }

    /// Creates or updates the tables, and a SQLite file.
    pub async fn create(config: &Config) -> anyhow::Result<()> {
        migrator::apply_migrations(&Self::connect_for_migration(&config.database)?, None).await
    }

    /// Fails unless the database answers, and in PostgreSQL accepts writes.
    pub async fn check(&self) -> Result<()> {
        let sql = match self.is_postgresql() {
            true => "DELETE FROM items WHERE false",
            false => "SELECT key FROM items LIMIT 1",
        };
        self.execute(sql, params![]).await.map(drop)
    }

    /// Returns the rows of `sql`.
    pub async fn query(&self, sql: &'static str, parameters: Vec<Value>) -> Result<Vec<Row>> {
        Ok(self.run(sql, parameters).await?.rows)
    }

    /// Returns the first row of `sql`.
    pub async fn query_optional(
        &self,
        sql: &'static str,
        parameters: Vec<Value>,
    ) -> Result<Option<Row>> {
        Ok(self.query(sql, parameters).await?.into_iter().next())
    }

    /// Returns how many rows `sql` has inserted, updated or deleted.
    pub async fn execute(&self, sql: &'static str, parameters: Vec<Value>) -> Result<u64> {
        Ok(self.run(sql, parameters).await?.changed_count)
    }

    /// Returns the row of `query` for each of `inputs`, which must not be empty. It is atomic.
    pub async fn run_batch(
        &self,
        query: BatchQuery,
        inputs: &[Vec<Value>],
    ) -> Result<Vec<Option<Row>>> {
        let BatchQuery { postgresql, sqlite } = query;
        match &self.0 {
            Backend::Sqlite(connections) => connections.run_batch(sqlite, inputs.to_vec()).await,
            Backend::SqliteTransaction(it) => it.run_batch(sqlite, inputs.to_vec()).await,
            Backend::Postgresql(pool) => pool.run_batch(postgresql, inputs).await,
            Backend::PostgresqlTransaction(lease) => lease.run_batch(postgresql, inputs).await,
        }
    }

    /// Starts a transaction, in which each statement sees all earlier commits.
    pub async fn begin(&self) -> Result<Transaction> {
        let _exemption = PacingExemption::acquire();
        let database = Self(match &self.0 {
            Backend::Sqlite(connections) => {
                Backend::SqliteTransaction(Arc::new(connections.begin().await?))
            }
            Backend::Postgresql(pool) => {
                Backend::PostgresqlTransaction(Arc::new(pool.begin().await?))
            }
            _ => return Err(DatabaseError::Failed("transactions cannot be nested".to_owned())),
        });
        Ok(Transaction { database, _exemption })
    }

    async fn open_location(location: &DatabaseLocation, pool_size: usize) -> anyhow::Result<Self> {
        const ADVICE: &str = "Mount or restore it. For a new deployment only, run create-database.";
        let database = Self(match location {
            DatabaseLocation::Sqlite(path) => {
                ensure!(path.exists(), "{} does not exist. {ADVICE}", path.display());
                Backend::Sqlite(Arc::new(sqlite::Connections::open(path)?))
            }
            DatabaseLocation::Postgresql(url) => {
                Backend::Postgresql(Arc::new(postgresql::Pool::new(url, pool_size)?))
            }
        });
        let applied_count = migrator::count_applied_migrations(&database).await?;
        ensure!(applied_count > 0, "the database has no tables. {ADVICE}");
        if applied_count < migrations::NAMES.len() {
            migrator::apply_migrations(&Self::connect_for_migration(location)?, None).await?;
        }
        Ok(database)
    }

    /// A migration can outlast any request's timeout.
    fn connect_for_migration(location: &DatabaseLocation) -> anyhow::Result<Self> {
        Ok(Self(match location {
            DatabaseLocation::Sqlite(path) => {
                Backend::Sqlite(Arc::new(sqlite::Connections::open(path)?))
            }
            DatabaseLocation::Postgresql(url) => {
                Backend::Postgresql(Arc::new(postgresql::Pool::new_for_migration(url)?))
            }
        }))
    }

    pub fn is_postgresql(&self) -> bool {
        matches!(self.0, Backend::Postgresql(_) | Backend::PostgresqlTransaction(_))
    }

    async fn run(&self, sql: &'static str, parameters: Vec<Value>) -> Result<Output> {
        match &self.0 {
            Backend::Sqlite(connections) => connections.run(sql, parameters).await,
            Backend::SqliteTransaction(transaction) => transaction.run(sql, parameters).await,
            Backend::Postgresql(pool) => pool.run(sql, &parameters).await,
            Backend::PostgresqlTransaction(lease) => lease.run(sql, &parameters).await,
        }
    }
}

impl Transaction {
    /// Returns once the changes are durable. Never call it after a statement has failed.
    pub async fn commit(self) -> Result<()> {
        match &self.database.0 {
            Backend::PostgresqlTransaction(lease) => lease.commit().await,
            _ => self.run_script("COMMIT").await,
        }
    }

    /// Excludes all other transactions that lock `name`, until this one ends.
    pub async fn acquire_lock(&self, name: &str) -> Result<()> {
        self.lock_name("SELECT FROM pg_advisory_xact_lock(hashtextextended($1, 0))", name).await
    }

    /// Excludes only [`Self::acquire_lock`], which it cannot starve. A shared lock on a row could.
    pub async fn acquire_shared_lock(&self, name: &str) -> Result<()> {
        let sql = "SELECT FROM pg_advisory_xact_lock_shared(hashtextextended($1, 0))";
        self.lock_name(sql, name).await
    }

    async fn lock_name(&self, sql: &'static str, name: &str) -> Result<()> {
        if self.is_postgresql() {
            self.execute(sql, params![name]).await?;
        }
        Ok(())
    }

    /// Runs statements that have no parameters.
    async fn run_script(&self, script: &'static str) -> Result<()> {
        match &self.database.0 {
            Backend::SqliteTransaction(transaction) => transaction.run_script(script).await,
            Backend::PostgresqlTransaction(lease) => lease.run_script(script).await,
            _ => unreachable!("`begin` creates every transaction"),
        }
    }
}

impl DatabaseError {
    pub fn is_unique_violation(&self) -> bool {
        matches!(self, Self::Rejected { code, .. } if code == UNIQUE_VIOLATION)
    }
}

impl Deref for Transaction {
    type Target = Database;

    fn deref(&self) -> &Database {
        &self.database
    }
}
