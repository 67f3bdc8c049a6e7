//! PostgreSQL: a bounded pool of connections to the primary.
//!
//! By default nothing depends on a connection's state, so a pooler in transaction mode works: each
//! statement is unnamed, and runs in a transaction that sets its own isolation level and timeouts.

use std::collections::HashMap;
use std::error::Error as _;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use const_format::{concatcp, str_replace};
use futures::TryStreamExt as _;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{AsyncMessage, Client, RowStream, Statement};
use tokio_util::task::AbortOnDropHandle;

use super::postgresql_url::{ConnectionOptions, parse_url};
use super::{DatabaseError, FromValue, Output, Result, Row, Value};

/// The longest wait for a connection.
const ACQUISITION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one of several hosts may take to accept a connection.
const HOST_TIMEOUT: Duration = Duration::from_secs(2);
/// Closes a connection whose server has not even reported the statement's timeout.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
/// A firewall or a failover can make an idle connection silent.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(5);

/// The second timeout releases the locks of an instance that is paused or cut off. Each query has
/// an index, which the planner would skip with outdated statistics or a plan for an empty table.
const BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL statement_timeout = 5000;
    SET LOCAL idle_in_transaction_session_timeout = 5000; SET LOCAL client_min_messages = warning;
    SET LOCAL jit = off; SET LOCAL enable_seqscan = off";
const BEGIN_CALL: &str = concatcp!(BEGIN, "; SET LOCAL plan_cache_mode = force_generic_plan");
/// One locked row must not hold back the other calls of a batch.
const BEGIN_BATCH: &str = concatcp!(BEGIN_CALL, "; SET LOCAL lock_timeout = 500");
/// With `direct=true`, a connection has the settings of a batch, which then needs no `BEGIN`.
const SET_UP_DIRECT: &str = str_replace!(
    str_replace!(BEGIN_BATCH, "BEGIN", "SET SESSION CHARACTERISTICS AS TRANSACTION"),
    "SET LOCAL",
    "SET"
);
const BEGIN_DIRECT_CALL: &str = "BEGIN; SET LOCAL lock_timeout TO DEFAULT";
const BEGIN_DIRECT: &str = concatcp!(BEGIN_DIRECT_CALL, "; SET LOCAL plan_cache_mode TO DEFAULT");
const BEGIN_MIGRATION: &str = "BEGIN ISOLATION LEVEL READ COMMITTED;
    SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = 0; SET LOCAL tcp_user_timeout = 10000;
    SET LOCAL idle_in_transaction_session_timeout = 5000";

/// A standby accepts no login, and may still have sessions that have ended.
///
/// A commit that waits for a synchronous standby has no timeout, and its process outlives its
/// connection. Replacing such connections would fill the server's `max_connections`.
const SERVER_CHECK: &str = "SELECT pg_is_in_recovery(), EXISTS (
    SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = current_user
        AND datname = current_database() AND state_change < now() - interval '5 s'),
    current_setting('synchronous_commit') = 'off',
    current_setting('default_transaction_read_only') = 'on'";

pub(super) struct Pool {
    options: ConnectionOptions,
    /// Runs the connections. On a paced thread, each response would wait for its next wake-up.
    runtime: Handle,
    begin_sql: &'static str,
    response_timeout: Duration,
    permits: Arc<Semaphore>,
    /// All but batches take one first, so that a flood of other requests delays no login or token.
    unbatched_permits: Arc<Semaphore>,
    idle_connections: Mutex<Vec<(Connection, Instant)>>,
    /// Held while a connection opens, so that at most one has not passed [`SERVER_CHECK`].
    /// It has the index of the host to try first.
    opening_lock: tokio::sync::Mutex<usize>,
}

/// A connection in use. When it is dropped, its transaction is rolled back.
pub(super) struct Lease {
    pool: Arc<Pool>,
    slot: Option<(Connection, [Option<OwnedSemaphorePermit>; 2])>,
    is_in_transaction: AtomicBool,
    is_broken: AtomicBool,
}

struct Connection {
    client: Client,
    statements: Mutex<HashMap<&'static str, Statement>>,
    _task: AbortOnDropHandle<()>,
}

type Parameter<'a> = (&'a (dyn ToSql + Sync), Type);
type Array<'a> = (Box<dyn ToSql + Send + Sync + 'a>, Type);

impl Pool {
    /// Returns a pool that occupies at most `size` of the server's connections.
    pub fn new(url: &str, size: usize) -> anyhow::Result<Self> {
        anyhow::ensure!(size >= 2, "databasePoolSize must be at least 2");
        let options = parse_url(url)?;
        Ok(Self {
            begin_sql: if options.is_direct { BEGIN_DIRECT } else { BEGIN },
            options,
            runtime: Handle::current(),
            response_timeout: RESPONSE_TIMEOUT,
            // One is left for `SERVER_CHECK`, while the processes of all others still wait.
            permits: Arc::new(Semaphore::new(size - 1)),
            unbatched_permits: Arc::new(Semaphore::new((2 * (size - 1)).div_ceil(3))),
            idle_connections: Mutex::default(),
            opening_lock: Default::default(),
        })
    }

    /// Returns a pool whose statements may take any time.
    pub fn new_for_migration(url: &str) -> anyhow::Result<Self> {
        let mut pool = Self::new(url, 2)?;
        pool.options.is_direct = false;
        Ok(Self { begin_sql: BEGIN_MIGRATION, response_timeout: Duration::MAX, ..pool })
    }

    pub async fn begin(self: &Arc<Self>) -> Result<Lease> {
        let lease = self.acquire(Some(&self.unbatched_permits)).await?;
        lease.run_script(self.begin_sql).await?;
        Ok(lease)
    }

    pub async fn run(self: &Arc<Self>, sql: &str, parameters: &[Value]) -> Result<Output> {
        let lease = self.acquire(Some(&self.unbatched_permits)).await?;
        let query = lease.get_client().query_typed_raw(sql, encode_values(parameters));
        lease.run_pipelined(self.begin_sql, query).await
    }

    /// Runs `sql` once, with an array for each column of `inputs`. The last column of its result
    /// is the input's index, from 1.
    pub async fn run_batch(
        self: &Arc<Self>,
        sql: &'static str,
        inputs: &[Vec<Value>],
    ) -> Result<Vec<Option<Row>>> {
        let (arrays, lease) = (collect_arrays(inputs), self.acquire(None).await?);
        let (client, parameters) = (lease.get_client(), encode_arrays(&arrays));
        let output = if self.options.is_direct {
            let (values, types): (Vec<_>, Vec<_>) = parameters.into_iter().unzip();
            let statement = lease.prepare(sql, &types).await?;
            let query = client.query_raw(&statement, values);
            match inputs.len() {
                1 => lease.run_pipelined(BEGIN_DIRECT_CALL, query).await,
                _ => lease.run_alone(query).await,
            }
        } else {
            let begin_sql = if inputs.len() > 1 { BEGIN_BATCH } else { BEGIN_CALL };
            lease.run_pipelined(begin_sql, client.query_typed_raw(sql, parameters)).await
        };
        assign_rows(output?, inputs.len())
    }

    async fn acquire(self: &Arc<Self>, share: Option<&Arc<Semaphore>>) -> Result<Lease> {
        let acquisition = async {
            let mut permits = [None, None];
            for (permit, semaphore) in
                permits.iter_mut().zip(share.into_iter().chain([&self.permits]))
            {
                *permit =
                    Some(Arc::clone(semaphore).acquire_owned().await.expect("it is never closed"));
            }
            if let Some(connection) = self.take_idle_connection() {
                return Ok((connection, permits));
            }
            let mut host_index = self.opening_lock.lock().await;
            match self.take_idle_connection() {
                Some(connection) => Ok((connection, permits)),
                None => Ok((self.find_primary(&mut host_index).await?, permits)),
            }
        };
        let slot: Result<_> = (timeout(ACQUISITION_TIMEOUT, acquisition).await)
            .map_err(|_| fail("no PostgreSQL connection was available within 5 s"))?;
        Ok(Lease {
            pool: Arc::clone(self),
            slot: Some(slot?),
            is_in_transaction: AtomicBool::new(true),
            is_broken: AtomicBool::new(false),
        })
    }

    fn take_idle_connection(&self) -> Option<Connection> {
        let mut connections = self.idle_connections.lock();
        connections.retain(|(connection, release_time)| {
            !connection.client.is_closed() && release_time.elapsed() < MAX_IDLE_DURATION
        });
        connections.pop().map(|(connection, _)| connection)
    }

    /// tokio-postgres would start at the first host each time, wait for a silent one without limit,
    /// and keep a former primary that can commit nothing.
    async fn find_primary(&self, host_index: &mut usize) -> Result<Connection> {
        let configs = self.options.configs.as_slice();
        if let [config] = configs {
            return self.open_connection(config).await;
        }
        let mut reasons = Vec::new();
        for _ in configs {
            let result = timeout(HOST_TIMEOUT, self.open_connection(&configs[*host_index])).await;
            match result.unwrap_or_else(|_| Err(fail("no response within 2 s"))) {
                Ok(connection) => return Ok(connection),
                Err(error) => reasons.push(format!("host {}: {error}", *host_index + 1)),
            }
            *host_index = (*host_index + 1) % configs.len();
        }
        Err(fail(&reasons.join("; ")))
    }

    async fn open_connection(&self, config: &tokio_postgres::Config) -> Result<Connection> {
        let (config, tls) = (config.clone(), self.options.tls.clone());
        let opening = self.runtime.spawn(async move { config.connect(tls).await });
        let result = AbortOnDropHandle::new(opening).await;
        let (client, mut driver) = result.map_err(|_| fail("the service is stopping"))??;
        let task = self.runtime.spawn(async move {
            while let Some(Ok(message)) = poll_fn(|context| driver.poll_message(context)).await {
                if is_unreplicated_commit(&message) {
                    return;
                }
            }
        });
        let connection = Connection {
            client,
            statements: Mutex::default(),
            _task: AbortOnDropHandle::new(task),
        };
        let row = connection.client.query_typed_one(SERVER_CHECK, &[]).await?;
        if row.try_get(0)? {
            Err(fail("the PostgreSQL server is a standby"))
        } else if row.try_get(1)? {
            Err(fail("PostgreSQL's commits are waiting for a synchronous standby"))
        } else if row.try_get(2)? {
            Err(fail(
                "PostgreSQL has synchronous_commit = off, with which a crash undoes acknowledged \
                 logouts. Run ALTER ROLE ... SET synchronous_commit = on.",
            ))
        } else if row.try_get(3)? {
            Err(fail("PostgreSQL has default_transaction_read_only = on"))
        } else {
            if self.options.is_direct {
                connection.client.batch_execute(SET_UP_DIRECT).await?;
            }
            Ok(connection)
        }
    }

    fn release(&self, connection: Connection) {
        self.idle_connections.lock().push((connection, Instant::now()));
    }
}

impl Lease {
    pub async fn run(&self, sql: &str, parameters: &[Value]) -> Result<Output> {
        let query = self.get_client().query_typed_raw(sql, encode_values(parameters));
        self.wait_for(fetch_output(query)).await
    }

    /// As [`Pool::run_batch`].
    pub async fn run_batch(&self, sql: &str, inputs: &[Vec<Value>]) -> Result<Vec<Option<Row>>> {
        let arrays = collect_arrays(inputs);
        let output = fetch_output(self.get_client().query_typed_raw(sql, encode_arrays(&arrays)));
        assign_rows(self.wait_for(output).await?, inputs.len())
    }

    pub async fn run_script(&self, script: &str) -> Result<()> {
        self.wait_for(self.get_client().batch_execute(script)).await
    }

    pub async fn commit(&self) -> Result<()> {
        // After a failed statement, `COMMIT` alone would roll back and report success.
        self.run_script("SELECT; COMMIT").await?;
        self.is_in_transaction.store(false, Ordering::Relaxed);
        Ok(())
    }

    /// Runs `query` in its own transaction, in one round trip.
    async fn run_pipelined(
        &self,
        begin_sql: &str,
        query: impl Future<Output = Result<RowStream, tokio_postgres::Error>>,
    ) -> Result<Output> {
        let client = self.get_client();
        // Each future sends its request when it is first polled, and `join3` polls them in order.
        let requests = futures::future::join3(
            client.batch_execute(begin_sql),
            fetch_output(query),
            client.batch_execute("COMMIT"),
        );
        let result = async {
            let (begin_result, output, commit_result) = requests.await;
            self.is_in_transaction.store(commit_result.is_err(), Ordering::Relaxed);
            begin_result.and(output).and_then(|output| commit_result.map(|()| output))
        };
        self.wait_for(result).await
    }

    /// Runs `query` in an implicit transaction. Its rows end only after the commit.
    async fn run_alone(
        &self,
        query: impl Future<Output = Result<RowStream, tokio_postgres::Error>>,
    ) -> Result<Output> {
        let output = self.wait_for(fetch_output(query)).await?;
        self.is_in_transaction.store(false, Ordering::Relaxed);
        Ok(output)
    }

    async fn prepare(&self, sql: &'static str, types: &[Type]) -> Result<Statement> {
        let statements = &self.get_connection().statements;
        if let Some(statement) = statements.lock().get(sql) {
            return Ok(statement.clone());
        }
        let statement = self.wait_for(self.get_client().prepare_typed(sql, types)).await?;
        statements.lock().insert(sql, statement.clone());
        Ok(statement)
    }

    fn get_client(&self) -> &Client {
        &self.get_connection().client
    }

    fn get_connection(&self) -> &Connection {
        &self.slot.as_ref().expect("only `drop` empties it").0
    }

    async fn wait_for<T>(
        &self,
        response: impl Future<Output = Result<T, tokio_postgres::Error>>,
    ) -> Result<T> {
        let error = match timeout(self.pool.response_timeout, response).await {
            Ok(Ok(value)) => return Ok(value),
            Ok(Err(error)) if error.code() != Some(&SqlState::READ_ONLY_SQL_TRANSACTION) => {
                return Err(error.into());
            }
            Ok(Err(error)) => error.into(),
            Err(_) => fail("PostgreSQL sent no response within 10 s"),
        };
        // After a switchover, only new connections lead to the primary.
        self.is_broken.store(true, Ordering::Relaxed);
        self.pool.idle_connections.lock().clear();
        Err(error)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let Some((connection, permits)) = self.slot.take() else { return };
        if *self.is_broken.get_mut() {
            return;
        }
        if !*self.is_in_transaction.get_mut() {
            return self.pool.release(connection);
        }
        let pool = Arc::clone(&self.pool);
        // A cancelled call's statement may still be running, so the permits stay taken.
        let roll_back = async move {
            let rollback = connection.client.batch_execute("ROLLBACK");
            if matches!(timeout(RESPONSE_TIMEOUT, rollback).await, Ok(Ok(()))) {
                pool.release(connection);
            }
            drop(permits);
        };
        self.pool.runtime.spawn(roll_back);
    }
}

impl From<tokio_postgres::Error> for DatabaseError {
    fn from(error: tokio_postgres::Error) -> Self {
        match (error.as_db_error(), error.source()) {
            (Some(error), _) => Self::Rejected {
                code: error.code().code().to_owned(),
                message: error.message().to_owned(),
            },
            (None, Some(cause)) => Self::Failed(format!("PostgreSQL: {error}: {cause}")),
            (None, None) => Self::Failed(format!("PostgreSQL: {error}")),
        }
    }
}

/// If its wait for the standby is cancelled, a commit warns and then reports success. Closing the
/// connection at the warning makes it fail.
fn is_unreplicated_commit(message: &AsyncMessage) -> bool {
    matches!(message, AsyncMessage::Notice(notice) if notice.routine() == Some("SyncRepWaitForLSN"))
}

fn fail(message: &str) -> DatabaseError {
    DatabaseError::Failed(message.to_owned())
}

async fn fetch_output(
    query: impl Future<Output = Result<RowStream, tokio_postgres::Error>>,
) -> Result<Output, tokio_postgres::Error> {
    let mut stream = pin!(query.await?);
    let (mut rows, mut names) = (Vec::new(), None::<Arc<[String]>>);
    while let Some(row) = stream.try_next().await? {
        let list_names = || row.columns().iter().map(|column| column.name().to_owned()).collect();
        let column_names = Arc::clone(names.get_or_insert_with(list_names));
        let values = (0..row.len()).map(|index| decode(&row, index)).collect::<Result<_, _>>()?;
        rows.push(Row { column_names, values });
    }
    Ok(Output { rows, changed_count: stream.rows_affected().unwrap_or(0) })
}

fn encode_values(values: &[Value]) -> Vec<Parameter<'_>> {
    values.iter().map(encode).collect()
}

fn encode(value: &Value) -> Parameter<'_> {
    match value {
        Value::Integer(integer) => (integer, Type::INT8),
        Value::Text(text) => (text, Type::TEXT),
        Value::Bytes(bytes) => (bytes, Type::BYTEA),
        Value::TextArray(texts) => (texts, Type::TEXT_ARRAY),
    }
}

/// Returns each input's row, whose last column is the input's index from 1.
fn assign_rows(output: Output, input_count: usize) -> Result<Vec<Option<Row>>> {
    let mut rows = vec![None; input_count];
    for row in output.rows {
        let number = row.values.last().and_then(i64::from_value).unwrap_or(0);
        let slot = rows.get_mut((number as usize).wrapping_sub(1));
        *slot.ok_or_else(|| fail("a batch's last column is no index of an input"))? = Some(row);
    }
    Ok(rows)
}

fn encode_arrays<'a>(arrays: &'a [Array<'_>]) -> Vec<Parameter<'a>> {
    arrays.iter().map(|(array, kind)| (&**array as _, kind.clone())).collect()
}

fn collect_arrays(inputs: &[Vec<Value>]) -> Vec<Array<'_>> {
    (0..inputs.first().map_or(0, Vec::len)).map(|index| collect_array(inputs, index)).collect()
}

/// Returns the column `index` of `inputs`, which all have the same types.
fn collect_array(inputs: &[Vec<Value>], index: usize) -> Array<'_> {
    macro_rules! collect {
        ($variant:ident) => {{
            let elements = inputs.iter().map(|input| match &input[index] {
                Value::$variant(element) => element.as_ref(),
                _ => None,
            });
            Box::new(elements.collect::<Vec<_>>())
        }};
    }
    match inputs[0][index] {
        Value::Integer(_) => (collect!(Integer), Type::INT8_ARRAY),
        Value::Bytes(_) => (collect!(Bytes), Type::BYTEA_ARRAY),
        Value::Text(_) | Value::TextArray(_) => (collect!(Text), Type::TEXT_ARRAY),
    }
}

fn decode(row: &tokio_postgres::Row, index: usize) -> Result<Value, tokio_postgres::Error> {
    Ok(match *row.columns()[index].type_() {
        Type::BOOL => row.try_get::<_, Option<bool>>(index)?.into(),
        Type::INT4 => row.try_get::<_, Option<i32>>(index)?.into(),
        Type::INT8 => row.try_get::<_, Option<i64>>(index)?.into(),
        Type::FLOAT8 => row.try_get::<_, Option<f64>>(index)?.map(|time| time as i64).into(),
        Type::BYTEA => row.try_get::<_, Option<Vec<u8>>>(index)?.into(),
        _ => row.try_get::<_, Option<String>>(index)?.into(),
    })
}
