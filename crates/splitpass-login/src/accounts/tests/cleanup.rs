use super::support::{Fixture, create_browser, test_both_databases};
use crate::accounts::decoys::{lower_decoy_fraction, raise_decoy_fraction};
use crate::database::params;
use crate::jobs::cleanup::{authorize_erasure, clean_up_accounts, delete_expired_rows};

test_both_databases!(
    expired_session_leaves_its_event_and_a_due_notice,
    paused_cleanup_erases_no_later_account_of_the_address,
    decoy_fraction_follows_the_pending_accounts_downwards_only,
);

async fn expired_session_leaves_its_event_and_a_due_notice(fixture: &Fixture) {
    let (service, account) = (&fixture.service, fixture.create_account().await);
    let mut browser = create_browser();
    fixture.log_in(&mut browser, &account).await;
    fixture.add_grant(&fixture.find_session(&browser).await.unwrap()).await;
    service.database.execute("UPDATE sessions SET expiry_time = 0", params![]).await.unwrap();
    assert!(!delete_expired_rows(service).await.unwrap());
    assert_eq!(fixture.count("SELECT count(*) FROM sessions").await, 0);
    assert_eq!(fixture.count("SELECT count(*) FROM grants WHERE session_id IS NULL").await, 1);
    assert_eq!(fixture.count("SELECT count(*) FROM events WHERE type = 'login'").await, 2);

    let sql = "UPDATE events SET time = time - $1 WHERE type = 'login'";
    service.database.execute(sql, params![91 * 86_400_000_i64]).await.unwrap();
    delete_expired_rows(service).await.unwrap();
    assert_eq!(fixture.count("SELECT count(*) FROM events WHERE type = 'login'").await, 0);
    assert_eq!(fixture.count("SELECT count(*) FROM events").await, 2);
}

async fn paused_cleanup_erases_no_later_account_of_the_address(fixture: &Fixture) {
    let (service, account) = (&fixture.service, fixture.create_account().await);
    let store = &service.accounts.store;
    let transaction = store.begin("test").await.unwrap();
    transaction.delete(&account, 0).await.unwrap();
    transaction.commit().await.unwrap();
    let ticket = authorize_erasure(service, &account.id, &account.username).await.unwrap().unwrap();
    clean_up_accounts(service).await.unwrap();
    let successor = fixture.create_account_for(&account.email).await;
    assert_eq!(successor.username, account.username);
    // The pause may have begun before the check, or after it.
    let pseudonym = store.derive_pseudonym(&account.id);
    assert!(authorize_erasure(service, &pseudonym, &account.username).await.unwrap().is_none());
    service.accounts.cluster.erase_account(&account.username, &ticket).await.unwrap_err();
    fixture.log_in(&mut create_browser(), &successor).await;
}

async fn decoy_fraction_follows_the_pending_accounts_downwards_only(fixture: &Fixture) {
    let database = &fixture.service.database;
    for id in 0..10 {
        let sql =
            "INSERT INTO accounts (id, email, username, has_legacy_account) VALUES ($1, $1, $1, 1)";
        database.execute(sql, params![id.to_string()]).await.unwrap();
    }
    let lower_fraction = async |first_moved_id: &str, configured| {
        let sql = "UPDATE accounts SET subject = CASE WHEN id >= $1 THEN id END";
        database.execute(sql, params![first_moved_id]).await.unwrap();
        lower_decoy_fraction(database, configured).await.unwrap()
    };
    // Release 0.2.0 has answered with 0.5 for a database that has logins.
    assert_eq!(lower_fraction("9", None).await, 0.5);
    assert_eq!(lower_fraction("2", None).await, 0.2);
    assert_eq!(lower_fraction("8", None).await, 0.2);
    let transaction = database.begin().await.unwrap();
    raise_decoy_fraction(&transaction).await.unwrap();
    transaction.commit().await.unwrap();
    assert_eq!(lower_fraction("9", None).await, 0.8);
    assert_eq!(lower_fraction("1", Some(0.7)).await, 0.7);
}
