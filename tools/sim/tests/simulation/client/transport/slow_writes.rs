//! Writes whose authorization must last for a slow link's round trip.

use splitpass_protocol::message::Refusal;

use super::*;

fn change_and_delete(round_trip_ms: u32, udp: Udp, timeout: Duration) {
    let fixture = Fixture::new(1);
    let config = ClientConfig { timeout, ..Simulation::build_client_config(&OperatorIndex::ALL) };
    let client = fixture.create_routed_client(udp, None).with_config(config);
    fixture.set_round_trips([round_trip_ms; 5]);
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let deletion = client.delete(USERNAME, NEW_PASSWORD, Default::default());
    let versions = [fixture.block_on(change), fixture.block_on(deletion)].map(|it| Ok(it?.version));
    assert_eq!(versions, [Ok::<_, ClientError>(2), Ok(3)], "{round_trip_ms} ms, {udp:?}");
}

#[test]
fn change_and_deletion_commit_within_the_default_timeout_at_a_round_trip_of_1600_ms() {
    [Udp::Open, Udp::Absent].into_iter().for_each(|udp| change_and_delete(1600, udp, TIMEOUT));
}

#[test]
fn change_and_deletion_commit_in_a_further_try_at_a_round_trip_of_2400_ms() {
    [Udp::Open, Udp::Absent].into_iter().for_each(|udp| change_and_delete(2400, udp, 4 * TIMEOUT));
}

/// The operators answer each start late, so the client overestimates the round trip. A change learns
/// the true one from its finish before it names an expiry, and a deletion does not.
#[test]
fn slow_first_round_gives_a_write_no_expiry_that_operators_refuse() {
    let fixture = Fixture::new(2);
    fixture.intercept(
        |_, request| {
            delay_if(!is_finish(request) && !matches!(request, Request::Write(_)), 2 * SECOND)
        },
        |_, reply| assert_ne!(reply.result, Err(Refusal::ClockSkew)),
    );
    let change =
        fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
    fixture.block_on(fixture.client.delete(USERNAME, NEW_PASSWORD, Default::default())).unwrap();
}

#[test]
#[should_panic(expected = "every authorization expires before its write arrives")]
fn known_issue_change_commits_at_a_round_trip_of_3200_ms() {
    let fixture = Fixture::new(3);
    let client = fixture.configure_client(|config| config.timeout = 6 * TIMEOUT);
    fixture.set_round_trips([3200; 5]);
    fixture.log_in_with(&client, PASSWORD, None).0.unwrap();
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    assert!(
        fixture.block_on(change).is_ok(),
        "every authorization expires before its write arrives"
    );
}
