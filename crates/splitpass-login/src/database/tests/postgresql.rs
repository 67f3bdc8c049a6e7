//! PostgreSQL as administrators configure it, and its faults.

use std::time::{Duration, Instant};

use futures::future::join_all;
use itertools::Itertools as _;
use rustix::process::Signal;

use super::*;

const WAITING_COMMITS: &str = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

async fn start_database(settings: &str) -> (TestServer, Database) {
    let server = TestServer::start(settings).await;
    let database = create_database(&server.get_url().into()).await;
    (server, database)
}

async fn set_item(database: &Database, key: &str) -> Result<()> {
    Store::new(database, "test").set(key, &(), 3_600_000, None).await
}

/// A pooler in transaction mode keeps no setting of a connection.
#[requires_program("postgres")]
#[tokio::test]
async fn each_statement_has_its_timeouts_and_isolation_level() {
    let (_server, database) = start_database("default_transaction_isolation = serializable").await;
    let sql = "SELECT concat_ws(' ', current_setting('statement_timeout'),
        current_setting('idle_in_transaction_session_timeout'), current_setting('transaction_isolation'))";
    for _ in 0..2 {
        let transaction = database.begin().await.unwrap();
        for database in [&database, &transaction] {
            let rows = database.query(sql, params![]).await.unwrap();
            assert_eq!(rows[0].get::<String>(0).unwrap(), "5s 5s read committed");
            database.execute("RESET ALL", params![]).await.unwrap();
        }
        transaction.commit().await.unwrap();
    }
}

#[requires_program("postgres")]
#[tokio::test]
async fn direct_connection_gives_only_a_shared_statement_the_lock_timeout() {
    const SETTINGS: &str = "SELECT concat_ws(' ', current_setting('statement_timeout'),
        current_setting('transaction_isolation'), current_setting('lock_timeout'))";
    let server = TestServer::start("default_transaction_isolation = serializable").await;
    let database = create_database(&(server.get_url() + "?direct=true").into()).await;
    let postgresql = const_format::concatcp!(SETTINGS, ", index FROM unnest($1) AS index");
    let query = BatchQuery { postgresql, sqlite: "" };
    let read_settings = |row: &Option<Row>| row.as_ref().unwrap().get::<String>(0).unwrap();
    let rows = database.run_batch(query, &[params![1_i64], params![2_i64]]).await.unwrap();
    assert_eq!(read_settings(&rows[0]), "5s read committed 500ms");
    let rows = database.run_batch(query, &[params![1_i64]]).await.unwrap();
    assert_eq!(read_settings(&rows[0]), "5s read committed 0");
    let row = database.query_optional(SETTINGS, params![]).await.unwrap();
    assert_eq!(read_settings(&row), "5s read committed 0");
}

#[requires_program("postgres")]
#[tokio::test]
async fn concurrent_calls_share_commits_and_an_invalid_one_fails_alone() {
    let (_server, database) = start_database("").await;
    let batcher = Batcher::new(&database, INSERT_ITEM);
    let insert_items = |range: std::ops::Range<i32>| {
        let run =
            |index| batcher.run(params![format!("{index}"), if index == 150 { "\0" } else { "" }]);
        join_all(range.map(run))
    };
    let rows = insert_items(0..100).await.into_iter().map(|row| row.unwrap().unwrap());
    assert_eq!(rows.map(|row| row.get::<i64>(1).unwrap()).unique().count(), 1);
    assert_eq!(insert_items(100..200).await.iter().positions(Result::is_err).collect_vec(), [50]);
    assert_eq!(count_items(&database).await, 199);
}

#[requires_program("postgres")]
#[tokio::test]
async fn failed_or_cancelled_statement_leaves_no_transaction_in_the_pool() {
    let (_server, database) = start_database("").await;
    for _ in 0..2 * POOL_SIZE {
        let transaction = database.begin().await.unwrap();
        set_item(&transaction, "lost").await.unwrap();
        transaction.execute("SELECT 1 / 0", params![]).await.unwrap_err();
        transaction.commit().await.unwrap_err();
        let slow_query = database.query("SELECT 1 FROM pg_sleep(0.1)", params![]);
        assert!(tokio::time::timeout(Duration::from_millis(10), slow_query).await.is_err());
        assert_eq!(count_items(&database).await, 0);
    }
}

#[requires_program("postgres")]
#[tokio::test]
async fn connection_that_cannot_write_is_closed() {
    let (_server, database) = start_database("").await;
    database.execute("SET default_transaction_read_only = on", params![]).await.unwrap();
    assert!(database.check().await.unwrap_err().to_string().contains("25006"));
    database.check().await.unwrap();
}

#[requires_program("postgres")]
#[tokio::test]
async fn setting_that_prevents_durable_writes_is_refused_by_name() {
    let (mut server, _) = start_database("").await;
    for (name, value, default) in
        [("synchronous_commit", "off", "on"), ("default_transaction_read_only", "on", "off")]
    {
        server.stop(Signal::INT);
        server.start_process(&format!("{name} = {value}")).await;
        let error =
            Database::open_location(&server.get_url().into(), POOL_SIZE).await.err().unwrap();
        assert!(error.to_string().contains(name), "{error}");
        server.stop(Signal::INT);
        server.start_process(&format!("{name} = {default}")).await;
    }
}

#[requires_program("postgres")]
#[tokio::test]
async fn absent_standby_confirms_no_write_and_occupies_at_most_the_pool() {
    let (mut server, database) = start_database("").await;
    let mut standby = server.add_synchronous_standby().await;
    standby.stop(Signal::QUIT);
    // The service replaces a connection that has been silent for 10 s.
    let end_time = Instant::now() + Duration::from_secs(22);
    let write_items = async |index: usize| {
        while Instant::now() < end_time {
            set_item(&database, &format!("{index} {:?}", Instant::now())).await.unwrap_err();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    join_all((0..4 * POOL_SIZE).map(write_items)).await;
    assert!((1..POOL_SIZE).contains(&server.count_rows(WAITING_COMMITS).await));
    standby.start_process("").await;
    wait_until("a write succeeds", async || set_item(&database, "key").await.is_ok()).await;
}

#[requires_program("postgres")]
#[tokio::test]
async fn commit_whose_wait_for_the_standby_is_cancelled_fails() {
    let (mut server, database) = start_database("client_min_messages = error").await;
    let direct_database = create_database(&(server.get_url() + "?direct=true").into()).await;
    server.add_synchronous_standby().await.stop(Signal::QUIT);
    let cancel_commit = async || {
        let sql = WAITING_COMMITS.replace("SELECT", "SELECT pg_cancel_backend(pid)");
        wait_until("the commit waits", async || server.count_rows(&sql).await == 1).await;
    };
    tokio::join!(set_item(&database, "key"), cancel_commit()).0.unwrap_err();
    let inputs = [params!["first", ""], params!["second", ""]];
    assert!(
        tokio::join!(direct_database.run_batch(INSERT_ITEM, &inputs), cancel_commit()).0.is_err()
    );
}

#[requires_program("postgres")]
#[tokio::test]
async fn writes_move_past_a_silent_host_and_a_former_primary_that_still_runs() {
    let mut primary = TestServer::start("").await;
    let standby = primary.add_synchronous_standby().await;
    migrate(&primary.get_url().into(), None).await.unwrap();
    let silent_host = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_address = silent_host.local_addr().unwrap();
    let hosts = format!("{},{silent_address},{}", primary.get_address(), standby.get_address());
    let location = format!("postgres://login:a,b@{hosts}/postgres").into();
    let database = Database::open_location(&location, POOL_SIZE).await.unwrap();
    set_item(&database, "before").await.unwrap();
    standby.count_rows("SELECT pg_promote()").await;
    wait_until("a write succeeds", async || set_item(&database, "after").await.is_ok()).await;
    assert_eq!(standby.count_rows("SELECT FROM items").await, 2);
}
