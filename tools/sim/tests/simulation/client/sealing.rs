//! Credentials that are sealed to retired keys.

use splitpass_client_core::build_registration;

use super::*;

/// Rotates all operators' keys, and erases the old ones at the first three.
fn erase_first_epoch(fixture: &Fixture) {
    fixture.rotate_keys();
    for operator in &OperatorIndex::ALL[..3] {
        let mut keys =
            fixture.get_keys(*operator).without_retired_keys(&fixture.get_cluster()).unwrap();
        keys.erase_retired_sealing_keys();
        fixture.set_keys(&Arc::new(keys));
    }
}

fn assert_shares_open(fixture: &Fixture) {
    let (client, request) = (fixture.create_client_through(&[1, 2, 3]), Default::default());
    let session = fixture.block_on(client.login("bob", PASSWORD, &request, Default::default()));
    assert_eq!(session.unwrap().certified.statement.version, 1);
}

#[test]
fn prepared_registration_is_dealt_again_after_a_rotation() {
    let fixture = Fixture::new(1);
    let cluster = fixture.get_cluster();
    let registration =
        fixture.scheduler.sample(|rng| build_registration(&cluster, "bob", PASSWORD, rng)).unwrap();
    let code = registration.recovery_code.clone();
    erase_first_epoch(&fixture);
    fixture.block_on(fixture.client.submit_registration(registration, Default::default())).unwrap();
    assert_shares_open(&fixture);
    fixture.block_on(fixture.client.reset("bob", &code, NEW_PASSWORD, Default::default())).unwrap();
}
