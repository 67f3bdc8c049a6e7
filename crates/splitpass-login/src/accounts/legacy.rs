//! Imported accounts, whose hashes get a bounded share of the processors.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use parking_lot::Mutex;
use splitpass_client_core::RowKey;
use splitpass_import::{DeletionKey, Error, LegacyAccounts, MigrationKey};
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use zeroize::Zeroizing;

use super::cluster::{ClusterClient, convert_code};
use super::decoys::lower_decoy_fraction;
use crate::config::{LegacyConfig, read_text_file};
use crate::database::{Database, params};
use crate::error::{ApiError, ErrorCode};
use crate::secrets::create_uuid;

/// With this niceness, a hash gets a tenth of a processor that a request also needs.
const HASH_NICENESS: i32 = 10;
/// A check also waits for the operators, so several keep a thread busy.
const CHECKS_PER_THREAD: usize = 8;
/// A check that has not begun by then is refused, since the page gives up after 30 s.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(20);
/// At one batch a second, a pass over 40 million accounts takes a day.
const SALT_BATCH_SIZE: usize = 500;

pub struct Legacy {
    /// Without it, the database has the fraction.
    pub decoy_fraction: Option<f64>,
    key: MigrationKey,
    reader: LegacyAccounts,
    /// Has its own connection to the table, which a thread of low priority can hold for long.
    checker: LegacyAccounts,
    /// Has its own connection too, because an erasure can wait for seconds.
    writer: LegacyAccounts,
    /// Its threads for blocking work compute the hashes. Only `drop` empties it.
    hash_runtime: Option<Runtime>,
    check_permits: Arc<Semaphore>,
    /// The last account that [`Self::erase_salts`] has visited.
    salt_cursor: Mutex<String>,
}

pub fn read_migration_key(config: &LegacyConfig) -> anyhow::Result<MigrationKey> {
    let path = &config.migration_key_file;
    MigrationKey::parse(&Zeroizing::new(read_text_file(path)?))
        .with_context(|| format!("{} is invalid", path.display()))
}

impl Legacy {
    pub async fn open(
        config: &LegacyConfig,
        database: &Database,
        cluster: &ClusterClient,
    ) -> anyhow::Result<Self> {
        let is_valid = config.decoy_fraction.is_none_or(|it| (0.0..=1.0).contains(&it));
        ensure!(is_valid, "legacy.decoyFraction must be a number from 0 to 1");
        let key = read_migration_key(config)?;
        let open_table = || {
            LegacyAccounts::open(&cluster.client, key.clone(), &config.table)
                .with_context(|| format!("cannot open {}", config.table.display()))
        };
        let (reader, checker) = (open_table()?, open_table()?);
        let writer = open_table()?.with_registrar_key(cluster.registrar_key.clone());
        lower_decoy_fraction(database, config.decoy_fraction).await?;
        // With a random start, frequent restarts leave out no account.
        let sql = "SELECT id FROM accounts WHERE username > $1 ORDER BY username LIMIT 1";
        let start = database.query_optional(sql, params![create_uuid()]).await?;
        let start_id = start.map(|row| row.get(0)).transpose()?.unwrap_or_default();

        let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let thread_count = thread_count.div_ceil(2);
        let hash_runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(thread_count)
            .thread_name("legacy-hash")
            .on_thread_start(lower_thread_priority)
            .enable_all()
            .build()?;
        Ok(Self {
            decoy_fraction: config.decoy_fraction,
            key,
            reader,
            checker,
            writer,
            hash_runtime: Some(hash_runtime),
            check_permits: Arc::new(Semaphore::new(CHECKS_PER_THREAD * thread_count)),
            salt_cursor: Mutex::new(start_id),
        })
    }

    pub async fn is_pending(&self, id: String, decoy_fraction: f64) -> Result<bool, ApiError> {
        let reader = self.reader.clone().with_decoy_fraction(decoy_fraction);
        let result = spawn_blocking(move || reader.is_pending(&id)).await;
        result.map_err(anyhow::Error::from)?.map_err(convert_error)
    }

    pub async fn check_password(
        &self,
        id: String,
        password: Zeroizing<String>,
    ) -> Result<DeletionKey, ApiError> {
        let permit = Arc::clone(&self.check_permits).acquire_owned();
        let permit = tokio::time::timeout(QUEUE_TIMEOUT, permit).await;
        let (permit, checker) = (permit.map_err(|_| ErrorCode::Unavailable)?, self.checker.clone());
        let runtime = self.hash_runtime.as_ref().expect("only `drop` empties it");
        let check = runtime.spawn(async move {
            let _permit = permit;
            checker.check_password(&id, password.as_bytes()).await
        });
        check.await.map_err(anyhow::Error::from)?.map_err(convert_error)
    }

    /// Ends the legacy password of `id`, and records that in its account.
    pub async fn finish_migration(
        &self,
        database: &Database,
        id: &str,
        deletion_key: Option<&DeletionKey>,
    ) -> anyhow::Result<()> {
        self.writer.delete_account(id, deletion_key).await?;
        let sql = "UPDATE accounts SET has_legacy_account = 0 WHERE id = $1";
        database.execute(sql, params![id]).await?;
        Ok(())
    }

    pub fn derive_row_key(&self, id: &str) -> anyhow::Result<RowKey> {
        Ok(self.key.derive_row_key(id)?)
    }

    /// Visits the next accounts, in a cycle, and erases the salts that no account needs. A table has
    /// those if it is a restored backup, or if the users moved at another instance.
    pub async fn erase_salts(&self, database: &Database) -> anyhow::Result<()> {
        let sql = "SELECT id, has_legacy_account, legacy_row_key FROM accounts WHERE id > $1
            ORDER BY id LIMIT $2";
        let last_id = self.salt_cursor.lock().clone();
        let rows = database.query(sql, params![last_id, SALT_BATCH_SIZE as i64]).await?;
        let mut row_keys = Vec::new();
        for row in &rows {
            if !row.get::<bool>("has_legacy_account")? {
                row_keys.push(match row.get::<Option<String>>("legacy_row_key")? {
                    Some(text) => hex::FromHex::from_hex(text)?,
                    None => self.derive_row_key(&row.get::<String>("id")?)?,
                });
            }
        }
        let writer = self.writer.clone();
        spawn_blocking(move || writer.erase_salts(&row_keys)).await??;
        let last_id = rows.get(SALT_BATCH_SIZE - 1).map(|row| row.get("id")).transpose()?;
        *self.salt_cursor.lock() = last_id.unwrap_or_default();
        Ok(())
    }
}

impl Drop for Legacy {
    fn drop(&mut self) {
        self.hash_runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Only Linux has a niceness for each thread. A thread inherits it, so an increment would add up.
fn lower_thread_priority() {
    if cfg!(target_os = "linux") {
        let _ = rustix::process::setpriority_process(None, HASH_NICENESS);
    }
}

fn convert_error(error: Error) -> ApiError {
    match error {
        Error::Client(error) => convert_code(error.classify()).into(),
        Error::PasswordTooLong => ErrorCode::InvalidRequest.into(),
        error => ApiError { cause: Some(error.into()), ..ErrorCode::Unavailable.into() },
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn inherited_niceness_does_not_add_up() {
        let get_niceness = || rustix::process::getpriority_process(None).unwrap();
        let run_twice = move || {
            (0..2).for_each(|_| lower_thread_priority());
            get_niceness()
        };
        let niceness = std::thread::spawn(run_twice).join().unwrap();
        assert!((HASH_NICENESS..=get_niceness().max(HASH_NICENESS)).contains(&niceness));
    }
}
