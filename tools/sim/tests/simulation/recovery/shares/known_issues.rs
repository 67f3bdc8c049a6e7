//! Expected failures: breaches at different times add up, and erasures destroy an undecided write.

use splitpass_node::paxos;

use super::*;

/// Returns the OPRF key to which the shares of operators 1, 2 and 3 interpolate.
fn interpolate_key(shares: [ShareBytes; 3]) -> Scalar {
    let [first, second, third] = shares.map(|it| {
        Scalar::from_bytes_mod_order(*it.first_chunk().expect("a share has two scalars"))
    });
    Scalar::from(3_u8) * (first - second) + third
}

#[test]
#[should_panic(expected = "shares from before and after the replacements give the OPRF key")]
fn shares_of_two_former_operators_do_not_combine_with_a_later_breach() {
    let fixture = Fixture::new(0, 1);
    let account = fixture.records[0].account;
    let dealt_shares = [0, 1, 2].map(|offset| fixture.dealt_shares[offset][&account]);
    (1..=2).for_each(|operator| fixture.replace_and_wait(operator));
    fixture.rotate_and_erase_keys();
    fixture.advance_time(10 * MINUTE);
    let current_shares = [1, 2, 3].map(|operator| fixture.read_shares(operator)[&account]);
    let key = interpolate_key(dealt_shares);
    assert_eq!(interpolate_key(current_shares), key);
    assert!(
        interpolate_key([dealt_shares[0], dealt_shares[1], current_shares[2]]) != key,
        "shares from before and after the replacements give the OPRF key"
    );
}

/// Seed 470027390. Operators 1, 2 and 4 pass the checks of `rotate erase` while a change is undecided.
#[test]
#[should_panic(expected = "a write that commits after three erasures destroys the password")]
fn password_survives_three_erasures_during_an_undecided_write() {
    let fixture = Fixture::with_commitments(0, 1, Commitments::All);
    drop_peer_requests(&fixture, |_, _, request| {
        matches!(request, PeerRequest::Write(paxos::PeerRequest::Accept { .. }))
    });
    let client = fixture.create_client();
    let change = client.change_password("user-0", OLD_PASSWORD, NEW_PASSWORD, Default::default());
    let result = fixture.block_on(change);
    assert!(matches!(result, Err(ClientError::OutcomeUnknown { .. })), "{result:?}");
    for operator in [1, 2, 4].map(get_operator) {
        fixture.prepare_rotation(operator).into_iter().for_each(|it| fixture.publish_cluster(it));
        let node = fixture.get_node(operator.into());
        assert_eq!(fixture.block_on(node.catch_up()), Ok(()));
        assert_eq!(fixture.block_on(node.replicate_shares()), Ok(()));
        fixture.wait_for_recovery();
        fixture.erase_retired_keys(operator);
    }
    fixture.network.clear_interceptor();
    fixture.advance_time(3 * MINUTE);
    let (client, request) = (fixture.create_client(), SessionRequest::default());
    let results = [OLD_PASSWORD, NEW_PASSWORD].map(|password| {
        fixture.block_on(client.login("user-0", password, &request, Default::default())).map(drop)
    });
    assert!(
        results.iter().any(Result::is_ok),
        "a write that commits after three erasures destroys the password: {results:?}"
    );
}
