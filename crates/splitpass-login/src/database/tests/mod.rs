mod migrations;
mod postgresql;
mod server;

use splitpass_prerequisites::requires_program;

pub use self::server::{TestServer, wait_until};
use super::*;

const POOL_SIZE: usize = 4;

const INSERT_ITEM: BatchQuery = BatchQuery {
    postgresql: "WITH input AS (
            SELECT * FROM unnest($1, $2) WITH ORDINALITY AS input (key, value, index)
        ), inserted AS (INSERT INTO items (key, value, expiry_time) SELECT key, value, 0 FROM input)
        SELECT key, txid_current(), index FROM input",
    sqlite: "INSERT INTO items (key, value, expiry_time) VALUES ($1, $2, 0) RETURNING key",
};

async fn migrate(location: &DatabaseLocation, count: Option<usize>) -> anyhow::Result<Database> {
    let database = Database::connect_for_migration(location)?;
    migrator::apply_migrations(&database, count).await.map(|()| database)
}

pub async fn create_database(location: &DatabaseLocation) -> Database {
    migrate(location, None).await.unwrap();
    Database::open_location(location, POOL_SIZE).await.unwrap()
}

async fn count_items(database: &Database) -> i64 {
    database.query("SELECT count(*) FROM items", params![]).await.unwrap()[0].get(0).unwrap()
}

async fn check_transactions_and_batches(database: Database) {
    let transaction = database.begin().await.unwrap();
    Store::new(&transaction, "test").set("key", &1, 1000, None).await.unwrap();
    assert_eq!(count_items(&database).await, 0);
    drop(transaction);

    let batcher = Batcher::new(&database, INSERT_ITEM);
    let keys: Vec<_> = (0..1000).rev().map(|index| format!("'{index}'); --")).collect();
    let rows =
        futures::future::join_all(keys.iter().map(|key| batcher.run(params![key, ""]))).await;
    for (key, row) in keys.iter().zip(rows) {
        assert_eq!(row.unwrap().unwrap().get::<String>(0).unwrap(), *key);
    }
    assert_eq!(count_items(&database).await, 1000);

    // A batch overtakes the transactions that wait for a connection.
    let finished_count = std::cell::Cell::new(0);
    let flood = futures::future::join_all((0..100).map(async |_| {
        let _transaction = database.begin().await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        finished_count.set(finished_count.get() + 1);
    }));
    let call = async { batcher.run(params!["late", ""]).await.map(|_| finished_count.get()) };
    assert!(tokio::join!(flood, call).1.unwrap() < 90);
}

#[tokio::test]
async fn sqlite_rolls_back_and_gives_each_call_of_a_batch_its_row() {
    let directory = tempfile::tempdir().unwrap();
    let location = DatabaseLocation::Sqlite(directory.path().join("login.sqlite"));
    check_transactions_and_batches(create_database(&location).await).await;
}

#[requires_program("postgres")]
#[tokio::test]
async fn postgresql_rolls_back_and_gives_each_call_of_a_batch_its_row() {
    let server = TestServer::start("").await;
    for (query, expected_plans) in [("", false), ("?direct=true", true)] {
        let database = create_database(&(server.get_url() + query).into()).await;
        database.execute("DELETE FROM items", params![]).await.unwrap();
        check_transactions_and_batches(database.clone()).await;
        let sql = "SELECT 1 FROM pg_prepared_statements";
        assert_eq!(
            database.query_optional(sql, params![]).await.unwrap().is_some(),
            expected_plans
        );
    }
}
