//! A request beside a transaction that has not committed yet. In SQLite, none can be.

use serde_json::json;
use splitpass_prerequisites::requires_program;

use super::support::{Fixture, PASSWORD, create_browser, post};
use crate::accounts::Account;
use crate::database::params;
use crate::jobs::cleanup::clean_up_accounts;

#[requires_program("postgres")]
#[tokio::test]
async fn login_beside_the_end_of_all_sessions_ends_too_and_its_application_is_notified() {
    let (_server, fixture) = Fixture::start_with_postgresql().await;
    let (service, store) = (&fixture.service, &fixture.service.accounts.store);
    for ending in ["logout", "suspension", "new password", "deletion"] {
        let (account, mut browser) = (fixture.create_account().await, create_browser());
        clean_up_accounts(service).await.unwrap();
        let proof = fixture.prove_password(&account).await;
        let transaction = store.begin("test").await.unwrap();
        let mut account = transaction.lock_by_id(&account.id).await.unwrap().unwrap();
        let change = |account: &mut Account| match ending {
            "new password" => {
                account.generation += 1;
                account.session_epoch += 1;
            }
            _ => {
                account.is_suspended = ending == "suspension";
                account.log_out_everywhere();
            }
        };
        match ending {
            "deletion" => transaction.delete(&account, 0).await.unwrap(),
            _ => transaction.update(&mut account, change).await.unwrap(),
        }
        post(service, &mut browser, "login", &proof).await;
        fixture.add_grant(&fixture.find_session(&browser).await.unwrap()).await;
        transaction.commit().await.unwrap();

        assert!(fixture.find_session(&browser).await.is_none(), "{ending}");
        clean_up_accounts(service).await.unwrap();
        assert_eq!(fixture.count("SELECT count(session_id) FROM grants").await, 0, "{ending}");
    }
    let sql = "SELECT count(*) FROM events WHERE account_id NOT IN (SELECT id FROM accounts)";
    assert_eq!(fixture.count(sql).await, 0);
}

#[requires_program("postgres")]
#[tokio::test]
async fn logout_ends_a_login_of_its_browser_that_is_about_to_commit() {
    let (server, fixture) = Fixture::start_with_postgresql().await;
    let (account, mut browser) = (fixture.create_account().await, create_browser());
    let transaction = fixture.service.database.begin().await.unwrap();
    let sql = "INSERT INTO sessions (id, browser_id, account_id, epoch, login_time, expiry_time)
        VALUES ('racing', $1, $2, $3, 0, 9e15)";
    transaction
        .execute(sql, params![browser.get_id(), account.id, account.session_epoch])
        .await
        .unwrap();
    let commit = async {
        server.wait_for_lock_waiter().await;
        transaction.commit().await.unwrap();
    };
    tokio::join!(fixture.log_out(&mut browser, false), commit);
    assert_eq!(fixture.count("SELECT count(account_id) FROM sessions").await, 0);
}

#[requires_program("postgres")]
#[tokio::test]
async fn report_beside_a_deletion_leaves_no_event() {
    let (server, fixture) = Fixture::start_with_postgresql().await;
    let (account, mut browser) = (fixture.create_account().await, create_browser());
    let report = json!({ "email": account.email, "failure": "throttled" });
    let transaction = fixture.service.accounts.store.begin("test").await.unwrap();
    transaction.lock_by_id(&account.id).await.unwrap();
    // Anyone can send a report, so it must not wait for the account's lock.
    post(&fixture.service, &mut browser, "report", &report).await;
    assert_eq!(
        fixture.count("SELECT count(*) FROM events WHERE type = 'reported_throttled'").await,
        1
    );
    transaction.delete(&account, 0).await.unwrap();
    let commit = async {
        server.wait_for_lock_waiter().await;
        transaction.commit().await.unwrap();
    };
    tokio::join!(post(&fixture.service, &mut browser, "report", &report), commit);
    assert_eq!(fixture.count("SELECT count(*) FROM events").await, 0);
}

/// The service learns of this change only from the operators.
#[tokio::test]
async fn login_and_session_of_a_password_end_with_the_acknowledgement_of_its_change() {
    let fixture = Fixture::start("../login.sqlite").await;
    let (account, mut browser) = (fixture.create_account().await, create_browser());
    let held_proof = fixture.prove_password(&account).await;
    fixture.log_in(&mut browser, &account).await;
    let client = &fixture.service.accounts.cluster.client;
    let change = client.change_password(
        &account.username,
        PASSWORD,
        "tulip anchor nine",
        Default::default(),
    );
    change.await.unwrap();
    assert!(fixture.find_session(&browser).await.is_none());
    let reply = post(&fixture.service, &mut create_browser(), "login", &held_proof).await;
    assert_eq!(reply["code"], "invalid_credentials");
}
