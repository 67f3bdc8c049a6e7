//! What a stolen transport key opens of recorded packets.

use splitpass_crypto::{DecapsulationJob, decapsulate_batch};
use splitpass_protocol::transport::{NodeChannel, build_channel_info};

use super::*;

#[test]
#[should_panic(expected = "the transport key opens recorded requests")]
fn known_issue_transport_key_that_is_stolen_an_hour_after_a_login_opens_none_of_its_requests() {
    let fixture = Fixture::new(0);
    let capture = fixture.capture_packets();
    fixture.measure_login(&fixture.client);
    let mut transmissions = capture.list_transmissions();
    let operator = OperatorIndex::ALL[0];
    transmissions.retain(|it| it.destination.operator == operator);
    assert_eq!(transmissions.len(), 2);

    fixture.advance_time(Duration::from_secs(3600));
    let (cluster, stolen_keys) = (fixture.get_cluster(), fixture.get_keys(operator));
    let open_request = |transmission: &Transmission| {
        let RequestBody::Sealed(sealed) = &transmission.packet.body else { return None };
        let job = DecapsulationJob {
            key: Arc::clone(stolen_keys.get_transport_key(sealed.key_epoch)?),
            info: build_channel_info(cluster.get_id(), operator, sealed.key_epoch),
            encapsulated_key: sealed.encapsulated_key,
        };
        NodeChannel(decapsulate_batch(&[job]).remove(0)?)
            .open_request(transmission.destination.id, sealed)
    };
    let opened_count = transmissions.iter().filter_map(open_request).count();
    assert_eq!(opened_count, 0, "the transport key opens recorded requests");
}
