//! Writes whose operators vanish after the authorization.

use super::*;

/// Changes the password, while no connection for the write is accepted but that of `reached_operator`.
/// Nobody replies to the write.
fn change_without_connections(udp: Udp, reached_operator: Option<u8>) -> (ClientError, bool) {
    let fixture = Fixture::new(1);
    let client = fixture.create_routed_client(udp, None);
    fixture.intercept_packets(move |network, transmission| {
        let is_reached = transmission.carrier == Carrier::Datagram
            || Some(transmission.destination.operator.get()) == reached_operator;
        if !is_write(&transmission) {
            network.transmit_packet(transmission)
        } else if is_reached {
            let error = CarrierError("connection reset".to_owned());
            network.transmit_packet(transmission).map(|_| Err(error)).boxed()
        } else {
            ready(Err(CarrierError::from_connect_failure("connection refused"))).boxed()
        }
    });
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let error = fixture.block_on(change).unwrap_err();
    fixture.network.set_packet_interceptor(Network::transmit_packet);
    fixture.advance_time(2 * TIMEOUT);
    (error, fixture.log_in(NEW_PASSWORD).0.is_ok())
}

#[test]
fn write_whose_connections_all_fail_is_unavailable_and_changes_nothing() {
    let result = change_without_connections(Udp::Absent, None);
    assert!(matches!(result, (ClientError::Unavailable(_), false)), "{result:?}");
}

#[test]
fn write_that_has_left_by_one_connection_or_by_datagram_has_an_unknown_outcome() {
    for (udp, reached_operator) in [(Udp::Absent, Some(3)), (Udp::Open, None)] {
        let result = change_without_connections(udp, reached_operator);
        assert!(matches!(result, (ClientError::OutcomeUnknown { .. }, true)), "{result:?}");
    }
}

#[test]
#[should_panic(expected = "a lost datagram makes the outcome unknown")]
fn known_issue_write_whose_datagrams_are_all_lost_is_unavailable() {
    let (error, has_committed) = change_without_connections(Udp::Blocked, None);
    assert!(!has_committed);
    assert!(
        matches!(error, ClientError::Unavailable(_)),
        "a lost datagram makes the outcome unknown"
    );
}
