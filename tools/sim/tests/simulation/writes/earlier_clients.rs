//! Writes by the clients of releases before 0.3.0.

use std::sync::Arc;

use splitpass_protocol::account::WriteValue;
use splitpass_protocol::message::WriteOutcome;
use splitpass_sim::dealing::build_uncommitted_registration;

use super::fixture::{ALL_OPERATORS, Fixture, NEW_PASSWORD, OTHER_PASSWORD, USERNAME};
use crate::support::MemoryStorage;

/// Such a client draws a random envelope nonce and device key, so it passes no key on.
#[test]
#[should_panic(expected = "the unconfirmed code is lost")]
fn known_issue_unconfirmed_code_outlasts_a_change_by_an_earlier_client() {
    let fixture = Fixture::new(1);
    let client = fixture.create_client().with_storage(Some(Arc::new(MemoryStorage::default())));
    let get_code_at_login = |password| {
        let request = Default::default();
        let login = client.login(USERNAME, password, &request, Default::default());
        fixture.block_on(login).expect("the password is current").recovery_code
    };
    let reset = client.reset(USERNAME, &fixture.recovery_code, NEW_PASSWORD, Default::default());
    let code = fixture.block_on(reset).expect("the code is current").recovery_code;
    assert!(code.is_some() && get_code_at_login(NEW_PASSWORD) == code);

    let cluster = fixture.get_cluster();
    let registration = (fixture.scheduler)
        .sample(|rng| build_uncommitted_registration(&cluster, USERNAME, OTHER_PASSWORD, rng));
    let credential = registration.value.get_credential().expect("it is a registration").clone();
    let change = fixture.authorize(WriteValue::Change(credential));
    assert_eq!(fixture.submit(&ALL_OPERATORS, &change), vec![Ok(WriteOutcome::Committed); 5]);
    assert_eq!(get_code_at_login(OTHER_PASSWORD), code, "the unconfirmed code is lost");
}
