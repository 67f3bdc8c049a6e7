//! SQLite: one connection that writes and one that reads, each on its own thread.

use std::path::Path;
use std::sync::{Arc, LazyLock, mpsc};

use anyhow::Context as _;
use regex::Regex;
use rusqlite::types::{Value as SqliteValue, ValueRef};
use rusqlite::{Connection, params_from_iter};
use tokio::sync::{Mutex, OwnedMutexGuard, oneshot};

use super::{DatabaseError, Output, Result, Row, UNIQUE_VIOLATION, Value};

const SETTINGS: &str = "PRAGMA busy_timeout = 5000; PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL; PRAGMA foreign_keys = ON; PRAGMA secure_delete = ON;
    PRAGMA cache_size = -65536";
const STATEMENT_CACHE_SIZE: usize = 256;

pub(super) struct Connections {
    writer: Arc<Mutex<Worker>>,
    /// All writers but batches take it first, so that a batch waits for at most two of them.
    unbatched_lock: Mutex<()>,
    /// Its queries do not wait for a commit's `fsync`.
    reader: Worker,
}

/// Holds SQLite's write lock from before its first read, so it needs no other lock.
pub(super) struct Transaction(OwnedMutexGuard<Worker>);

/// Runs jobs in the order of their submission, also those whose callers have been cancelled.
struct Worker(mpsc::Sender<Job>);

type Job = Box<dyn FnOnce(&mut Session) + Send>;

struct Session {
    connection: Connection,
    translations: std::collections::HashMap<&'static str, String>,
}

impl Connections {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let start_worker =
            || Worker::start(path).with_context(|| format!("cannot open {}", path.display()));
        Ok(Self {
            writer: Arc::new(Mutex::new(start_worker()?)),
            unbatched_lock: Mutex::default(),
            reader: start_worker()?,
        })
    }

    pub async fn run(&self, sql: &'static str, parameters: Vec<Value>) -> Result<Output> {
        let job = move |session: &mut Session| session.run(sql, parameters);
        if sql.trim_start().starts_with("SELECT") {
            self.reader.call(job).await
        } else {
            self.lock_writer().await.call(job).await
        }
    }

    /// Runs `sql` for each of `inputs`, in one transaction.
    pub async fn run_batch(
        &self,
        sql: &'static str,
        inputs: Vec<Vec<Value>>,
    ) -> Result<Vec<Option<Row>>> {
        if sql.trim_start().starts_with("SELECT") {
            return self.reader.call(move |session| session.run_each(sql, inputs)).await;
        }
        let transaction = Transaction::begin(Arc::clone(&self.writer).lock_owned().await).await?;
        let rows = transaction.run_batch(sql, inputs).await?;
        transaction.run_script("COMMIT").await?;
        Ok(rows)
    }

    pub async fn begin(&self) -> Result<Transaction> {
        Transaction::begin(self.lock_writer().await).await
    }

    async fn lock_writer(&self) -> OwnedMutexGuard<Worker> {
        let _guard = self.unbatched_lock.lock().await;
        Arc::clone(&self.writer).lock_owned().await
    }
}

impl Transaction {
    async fn begin(writer: OwnedMutexGuard<Worker>) -> Result<Self> {
        let transaction = Self(writer);
        transaction.run_script("BEGIN IMMEDIATE").await?;
        Ok(transaction)
    }

    pub async fn run(&self, sql: &'static str, parameters: Vec<Value>) -> Result<Output> {
        self.0.call(move |session| session.run(sql, parameters)).await
    }

    pub async fn run_batch(
        &self,
        sql: &'static str,
        inputs: Vec<Vec<Value>>,
    ) -> Result<Vec<Option<Row>>> {
        self.0.call(move |session| session.run_each(sql, inputs)).await
    }

    pub async fn run_script(&self, script: &'static str) -> Result<()> {
        self.0.call(move |session| session.connection.execute_batch(script)).await
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.0.submit(|Session { connection, .. }| {
            if !connection.is_autocommit()
                && let Err(error) = connection.execute_batch("ROLLBACK")
            {
                tracing::error!(%error, "cannot roll back a transaction");
            }
        });
    }
}

impl Worker {
    fn start(path: &Path) -> anyhow::Result<Self> {
        let connection = Connection::open(path)?;
        connection.execute_batch(SETTINGS)?;
        connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_SIZE);
        let mut session = Session { connection, translations: Default::default() };
        let (sender, jobs) = mpsc::channel::<Job>();
        let run_jobs = move || jobs.into_iter().for_each(|job| job(&mut session));
        std::thread::Builder::new().name("sqlite".to_owned()).spawn(run_jobs)?;
        Ok(Self(sender))
    }

    fn submit(&self, job: impl FnOnce(&mut Session) + Send + 'static) {
        // If the thread has ended, `call` learns that from its dropped sender.
        let _ = self.0.send(Box::new(job));
    }

    async fn call<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Session) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        self.submit(|session| drop(sender.send(job(session))));
        let result = receiver.await.map_err(|_| "SQLite's thread has ended".to_owned());
        result.map_err(DatabaseError::Failed)?.map_err(|error| match error.sqlite_error() {
            Some(cause) if cause.extended_code.get() == rusqlite::ffi::SQLITE_CONSTRAINT_UNIQUE => {
                let code = UNIQUE_VIOLATION.to_owned();
                DatabaseError::Rejected { code, message: error.to_string() }
            }
            _ => DatabaseError::Failed(format!("SQLite failed: {error}")),
        })
    }
}

impl Session {
    fn run_each(
        &mut self,
        sql: &'static str,
        inputs: Vec<Vec<Value>>,
    ) -> rusqlite::Result<Vec<Option<Row>>> {
        inputs.into_iter().map(|input| Ok(self.run(sql, input)?.rows.into_iter().next())).collect()
    }

    fn run(&mut self, sql: &'static str, parameters: Vec<Value>) -> rusqlite::Result<Output> {
        let translation = self.translations.entry(sql).or_insert_with(|| translate_sql(sql));
        let mut statement = self.connection.prepare_cached(translation)?;
        let mut cursor = statement.query(params_from_iter(parameters.into_iter().map(encode)))?;
        let (mut rows, mut names) = (Vec::new(), None::<Arc<[String]>>);
        while let Some(row) = cursor.next()? {
            let list_names = || row.as_ref().column_names().map(Into::into).collect();
            let column_names = Arc::clone(names.get_or_insert_with(list_names));
            let values = (0..column_names.len()).map(|index| row.get_ref(index).map(decode));
            rows.push(Row { values: values.collect::<Result<_, _>>()?, column_names });
        }
        Ok(Output { rows, changed_count: self.connection.changes() })
    }
}

fn translate_sql(sql: &str) -> String {
    static RULES: LazyLock<[(Regex, &str); 3]> = LazyLock::new(|| {
        [
            (r"\bFOR (UPDATE|SHARE)( OF \w+)?( SKIP LOCKED)?", ""),
            (r"= ANY ?\((\$\d+)\)", "IN (SELECT value FROM json_each($1))"),
            (r"\$(\d+)", "?$1"),
        ]
        .map(|(pattern, replacement)| (Regex::new(pattern).expect("it is valid"), replacement))
    });
    RULES.iter().fold(sql.to_owned(), |sql, (pattern, replacement)| {
        pattern.replace_all(&sql, *replacement).into_owned()
    })
}

fn encode(value: Value) -> SqliteValue {
    match value {
        Value::Integer(integer) => integer.into(),
        Value::Text(text) => text.into(),
        Value::Bytes(bytes) => bytes.into(),
        Value::TextArray(texts) => serde_json::Value::from(texts).to_string().into(),
    }
}

fn decode(value: ValueRef<'_>) -> Value {
    match value {
        ValueRef::Null => Value::Text(None),
        ValueRef::Integer(integer) => integer.into(),
        ValueRef::Real(time) => (time as i64).into(),
        ValueRef::Text(text) => String::from_utf8_lossy(text).into_owned().into(),
        ValueRef::Blob(bytes) => bytes.into(),
    }
}
