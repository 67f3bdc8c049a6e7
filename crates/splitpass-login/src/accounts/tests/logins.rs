use futures::future::join_all;
use serde_json::json;

use super::support::{Fixture, create_browser, post, test_both_databases};
use crate::accounts::{can_end_session, list_events};
use crate::event_types::EventCategory;
use crate::http::Browser;
use crate::secrets::create_secret;

const ROW_COUNT: &str = "SELECT (SELECT count(*) FROM sessions) + (SELECT count(*) FROM items)
    + (SELECT count(*) FROM events) + (SELECT count(*) FROM messages)";

test_both_databases!(
    login_inserts_one_row_which_is_also_its_event,
    challenge_is_accepted_once,
    overlapping_logins_of_a_browser_share_one_session,
    login_that_began_before_a_logout_is_refused,
    later_login_does_not_hide_a_logout_from_an_earlier_one,
    application_cannot_end_a_session_with_its_sid,
);

async fn login_inserts_one_row_which_is_also_its_event(fixture: &Fixture) {
    let (account, mut browser) = (fixture.create_account().await, create_browser());
    let list_logins = async || {
        let (database, category) = (&fixture.service.database, EventCategory::Logins);
        let events = list_events(database, &account.id, category, (0, 20)).await.unwrap();
        events.iter().filter(|event| event.kind == "login").count()
    };
    let row_count = fixture.count(ROW_COUNT).await;
    post(&fixture.service, &mut browser, "lookup", &json!({ "email": account.email })).await;
    fixture.log_in(&mut browser, &account).await;
    assert_eq!((fixture.count(ROW_COUNT).await, list_logins().await), (row_count + 1, 2));
    fixture.log_in(&mut browser, &account).await;
    assert_eq!(list_logins().await, 3);
    fixture.log_out(&mut browser, true).await;
    assert_eq!(list_logins().await, 3);
}

async fn challenge_is_accepted_once(fixture: &Fixture) {
    let (service, account) = (&fixture.service, fixture.create_account().await);
    let challenge = service.accounts.cluster.create_challenge();
    let proofs = join_all([(); 2].map(|()| fixture.answer_challenge(&account, &challenge))).await;
    let mut browsers: Vec<_> = std::iter::repeat_with(create_browser).take(16).collect();
    let logins = browsers.iter_mut().zip(proofs.iter().cycle());
    let replies =
        join_all(logins.map(|(browser, proof)| post(service, browser, "login", proof))).await;
    assert_eq!(replies.iter().filter(|reply| reply["code"] == "invalid_credentials").count(), 15);

    let owner = browsers.iter_mut().find(|browser| browser.session_cookie.is_some()).unwrap();
    assert_eq!(
        post(service, owner, "account/delete", &proofs[0]).await["code"],
        "invalid_credentials"
    );
    fixture.log_out(owner, false).await;
    crate::jobs::cleanup::delete_expired_rows(service).await.unwrap();
    let reply = post(service, &mut create_browser(), "login", &proofs[0]).await;
    assert_eq!(reply["code"], "invalid_credentials");
}

async fn overlapping_logins_of_a_browser_share_one_session(fixture: &Fixture) {
    let (account, mut browsers) = (fixture.create_account().await, vec![create_browser(); 4]);
    join_all(browsers.iter_mut().map(|browser| fixture.log_in(browser, &account))).await;
    assert_eq!(fixture.count("SELECT count(account_id) FROM sessions").await, 1);
    let sessions = join_all(browsers.iter().map(|browser| fixture.find_session(browser))).await;
    assert_eq!(sessions.iter().flatten().count(), 1);
}

async fn login_that_began_before_a_logout_is_refused(fixture: &Fixture) {
    let account = fixture.create_account().await;
    for (has_session, is_everywhere) in [(false, false), (true, false), (true, true)] {
        let mut browser = create_browser();
        if has_session {
            fixture.log_in(&mut browser, &account).await;
        }
        let proof = fixture.prove_password(&account).await;
        fixture.log_out(&mut browser, is_everywhere).await;
        let mut sender = if is_everywhere { create_browser() } else { browser };
        assert_eq!(
            post(&fixture.service, &mut sender, "login", &proof).await["code"],
            "login_required"
        );
        fixture.log_in(&mut sender, &account).await;
        assert!(fixture.find_session(&sender).await.is_some());
    }
    // An instance whose clock was an hour ahead must not lock the user out.
    let sql = "UPDATE accounts SET logout_time = logout_time + 3600000";
    fixture.service.database.execute(sql, Vec::new()).await.unwrap();
    fixture.log_in(&mut create_browser(), &account).await;
}

async fn later_login_does_not_hide_a_logout_from_an_earlier_one(fixture: &Fixture) {
    let (first, second) = (fixture.create_account().await, fixture.create_account().await);
    for is_second_ended in [false, true] {
        let (proof, mut browser) = (fixture.prove_password(&first).await, create_browser());
        fixture.log_out(&mut browser, false).await;
        fixture.log_in(&mut browser, &second).await;
        if is_second_ended {
            let mut other_browser = create_browser();
            fixture.log_in(&mut other_browser, &second).await;
            fixture.log_out(&mut other_browser, true).await;
        }
        let reply = post(&fixture.service, &mut browser, "login", &proof).await;
        assert_eq!(reply["code"], "login_required");
        assert_eq!(fixture.find_session(&browser).await.is_none(), is_second_ended);
    }
}

async fn application_cannot_end_a_session_with_its_sid(fixture: &Fixture) {
    let (account, mut browser) = (fixture.create_account().await, create_browser());
    fixture.log_in(&mut browser, &account).await;
    let sid = fixture.find_session(&browser).await.unwrap().id;
    for handle in [sid.clone(), format!("{sid}~"), format!("{sid}~{}", &create_secret()[..22])] {
        let mut other = Browser { session_cookie: Some(format!("{handle}.x")), ..create_browser() };
        assert!(!can_end_session(&fixture.service.accounts, &other).await.unwrap());
        fixture.log_out(&mut other, false).await;
    }
    assert!(fixture.find_session(&browser).await.is_some());
}

#[tokio::test]
async fn challenge_outlasts_a_rotation_of_cookie_keys_but_not_their_removal() {
    let fixture = Fixture::start("../login.sqlite").await;
    let (account, cluster) = (fixture.create_account().await, &fixture.service.accounts.cluster);
    let [old_key, new_key] = [(); 2].map(|()| create_secret());
    for (keys, expected) in [
        (vec![new_key.clone(), old_key.clone()], json!(null)),
        (vec![new_key], json!("invalid_credentials")),
    ] {
        cluster.set_challenge_keys(std::slice::from_ref(&old_key));
        let proof = fixture.prove_password(&account).await;
        cluster.set_challenge_keys(&keys);
        assert_eq!(
            post(&fixture.service, &mut create_browser(), "login", &proof).await["code"],
            expected
        );
    }
}
