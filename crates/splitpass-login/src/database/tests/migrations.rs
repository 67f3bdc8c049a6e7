//! `apps/login/test/upgrade.test.ts` opens the databases that the releases wrote.

use itertools::Itertools as _;

use super::*;

fn create_location() -> (tempfile::TempDir, DatabaseLocation) {
    let directory = tempfile::tempdir().unwrap();
    let location = DatabaseLocation::Sqlite(directory.path().join("login.sqlite"));
    (directory, location)
}

/// Returns the tables' columns with their types and defaults, and the indexes' columns.
async fn describe_schema(database: &Database) -> Vec<String> {
    let sql = "SELECT tbl_name || ' ' || info.name || ' ' || lower(info.type) || ' ' ||
            info.\"notnull\" || ' ' || coalesce(dflt_value, '') || ' ' || pk
        FROM sqlite_schema, pragma_table_info(sqlite_schema.name) AS info
        WHERE sqlite_schema.type = 'table' AND tbl_name NOT LIKE 'kysely%'
        UNION ALL SELECT sqlite_schema.name || ' ' || seqno || ' ' || info.name
        FROM sqlite_schema, pragma_index_info(sqlite_schema.name) AS info
        WHERE sqlite_schema.type = 'index' AND tbl_name NOT LIKE 'kysely%'";
    let rows = database.query(sql, params![]).await.unwrap();
    rows.iter().map(|row| row.get(0).unwrap()).sorted().collect()
}

#[tokio::test]
async fn released_migrations_create_the_schemas_of_their_releases() {
    for (version, count) in [(2, 1), (3, 3), (4, 4)] {
        let [(directory, fixture), (_directory, location)] = [(); 2].map(|()| create_location());
        let path = format!("../../apps/login/test/fixtures/version-{version}/login.sqlite");
        std::fs::copy(path, directory.path().join("login.sqlite")).unwrap();
        let expected = describe_schema(&Database::connect_for_migration(&fixture).unwrap()).await;
        assert_eq!(
            describe_schema(&migrate(&location, Some(count)).await.unwrap()).await,
            expected
        );
    }
}

#[tokio::test]
async fn failed_upgrade_keeps_nothing() {
    let (_directory, location) = create_location();
    let database = migrate(&location, Some(1)).await.unwrap();
    // Migration 005 needs this name.
    database.execute("CREATE INDEX new_grants ON items (counter)", params![]).await.unwrap();
    let expected = describe_schema(&database).await;
    assert!(Database::open_location(&location, POOL_SIZE).await.is_err());
    assert_eq!(describe_schema(&database).await, expected);
    database.execute("DROP INDEX new_grants", params![]).await.unwrap();
    Database::open_location(&location, POOL_SIZE).await.unwrap();
}

#[tokio::test]
async fn migration_that_an_earlier_release_did_not_record_is_completed() {
    let (_directory, location) = create_location();
    let expected = describe_schema(&create_database(&location).await).await;
    for count in 1..=3 {
        let (_directory, location) = create_location();
        let database = migrate(&location, Some(count)).await.unwrap();
        let name = super::super::migrations::NAMES[count - 1];
        database
            .execute("DELETE FROM kysely_migration WHERE name = $1", params![name])
            .await
            .unwrap();
        assert_eq!(describe_schema(&create_database(&location).await).await, expected, "{name}");
    }
}

#[tokio::test]
async fn database_of_a_later_release_is_refused() {
    let (_directory, location) = create_location();
    let sql = "INSERT INTO kysely_migration VALUES ('999-later', '')";
    create_database(&location).await.execute(sql, params![]).await.unwrap();
    let error = Database::open_location(&location, POOL_SIZE).await.err().unwrap();
    assert!(error.to_string().contains("999-later, which is of a later release"), "{error}");
}

#[requires_program("postgres")]
#[tokio::test]
async fn instances_that_start_together_migrate_once() {
    let server = TestServer::start("default_transaction_isolation = serializable").await;
    let location = server.get_url().into();
    migrate(&location, Some(4)).await.unwrap();
    let starts = [(); 4].map(|()| Database::open_location(&location, POOL_SIZE));
    futures::future::try_join_all(starts).await.unwrap();
    assert_eq!(server.count_rows("SELECT FROM kysely_migration").await, 6);
}
