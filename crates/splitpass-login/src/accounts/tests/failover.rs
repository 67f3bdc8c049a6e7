//! The primary crashes under load, and its synchronous standby is promoted.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustix::process::Signal;
use serde_json::json;
use splitpass_prerequisites::requires_program;

use super::support::{Fixture, create_browser, post};
use crate::accounts::{Account, find_unconfirmed_session};
use crate::database::params;
use crate::database::tests::{TestServer, wait_until};
use crate::http::Browser;
use crate::secrets::create_uuid;
use crate::service::Service;

const USER_COUNT: usize = 16;
/// Before the crash, and again after it.
const ROUND_COUNT: usize = 200;

/// What the service has acknowledged.
#[derive(Default)]
struct History {
    /// Each browser, and whether it is logged in.
    browsers: Vec<(Browser, bool)>,
    /// The addresses for which a link was requested.
    recipients: Vec<String>,
}

/// Logs in, logs out every other browser, and requests a link. Returns whether all succeeded.
async fn run_round(
    fixture: &Fixture,
    service: &Arc<Service>,
    account: &Account,
    history: &RefCell<History>,
) -> bool {
    let (proof, mut browser) = (fixture.prove_password(account).await, create_browser());
    if post(service, &mut browser, "login", &proof).await["email"] != account.email {
        return false;
    }
    let (is_kept, body) = (rand::random::<bool>(), json!({ "isEverywhere": false }));
    if !is_kept && post(service, &mut browser, "account/logout", &body).await != json!({}) {
        return false;
    }
    history.borrow_mut().browsers.push((browser.clone(), is_kept));
    let email = format!("{}@example.com", create_uuid());
    let body = json!({ "kind": "sign-up", "email": email });
    let is_stored = post(service, &mut browser, "mail", &body).await == json!({});
    history.borrow_mut().recipients.extend(is_stored.then_some(email));
    is_stored
}

#[requires_program("postgres")]
#[tokio::test(flavor = "multi_thread")]
async fn promotion_loses_no_acknowledged_session_logout_or_link() {
    let mut primary = TestServer::start("").await;
    let mut standby = primary.add_synchronous_standby().await;
    let addresses = format!("{},{}", standby.get_address(), primary.get_address());
    let fixture = Fixture::start(&format!("postgres://login@{addresses}/postgres")).await;
    let other_instance = Service::open(fixture.service.config.clone()).await.unwrap();
    let accounts = join_all((0..USER_COUNT).map(|_| fixture.create_account())).await;

    let (history, round_count, is_over) = (RefCell::default(), Cell::new(0), Cell::new(false));
    let services = [&fixture.service, &other_instance].into_iter().cycle();
    let load = join_all(accounts.iter().zip(services).map(async |(account, service)| {
        // Each user must see its instance return.
        let mut has_succeeded = false;
        while !is_over.get() || !has_succeeded {
            has_succeeded = run_round(&fixture, service, account, &history).await;
            round_count.set(round_count.get() + usize::from(has_succeeded));
            tokio::time::sleep(Duration::from_millis(if has_succeeded { 0 } else { 100 })).await;
        }
    }));
    let wait_for_rounds = async |count: usize| {
        let expected = round_count.get() + count;
        wait_until("the users are served", async || round_count.get() >= expected).await;
    };
    let faults = async {
        wait_for_rounds(ROUND_COUNT).await;
        // From here on, the standby lacks whatever the primary commits.
        standby.stop(Signal::QUIT);
        tokio::time::sleep(Duration::from_secs(1)).await;
        primary.stop(Signal::QUIT);
        standby.start_process("").await;
        standby.count_rows("SELECT pg_promote()").await;
        let promotion_time = Instant::now();
        wait_for_rounds(1).await;
        println!("the first login succeeded {:?} after the promotion", promotion_time.elapsed());
        wait_for_rounds(ROUND_COUNT).await;
        is_over.set(true);
    };
    tokio::join!(load, faults);

    let History { browsers, recipients } = history.into_inner();
    for (browser, expected) in browsers {
        let session = find_unconfirmed_session(&other_instance.accounts, &browser).await.unwrap();
        assert_eq!(session.is_some(), expected);
    }
    let rows = fixture.service.database.query("SELECT content FROM messages", params![]).await;
    let contents: String = rows.unwrap().iter().map(|row| row.get::<String>(0).unwrap()).collect();
    assert!(recipients.iter().all(|email| contents.contains(email)));
}
