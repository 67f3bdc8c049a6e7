//! A write travels as two packets, and whole to a node that refuses those.

use std::sync::atomic::{AtomicUsize, Ordering};

use itertools::{Itertools as _, iproduct};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::transport::MAX_DATAGRAM_BYTES;

use super::*;
use crate::client::login::outages::OUTAGE_DURATION;

fn create_client(fixture: &Fixture, has_relay: bool) -> Client {
    match has_relay {
        true => fixture.create_routed_client(Udp::Absent, Some(RelayBehavior::Honest)),
        false => fixture.create_routed_client(Udp::Open, None),
    }
}

fn measure_change(fixture: &Fixture, client: &Client) -> Duration {
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let (result, duration) = fixture.measure(change);
    assert_eq!(result.map(|receipt| receipt.version), Ok(2));
    fixture.block_on(client.wait_until_idle());
    duration
}

fn is_whole_write(transmission: &Transmission) -> bool {
    transmission.packet.encode(0).len() > MAX_DATAGRAM_BYTES
}

#[test]
fn change_opens_no_connection_and_sends_no_large_packet() {
    for (has_relay, paused) in iproduct!([false, true], [&[][..], &[1], &[2, 5]]) {
        let fixture = Fixture::new(0);
        paused.iter().for_each(|operator| fixture.pause(get_name(*operator)));
        fixture.advance_time(OUTAGE_DURATION);
        let capture = fixture.capture_packets();
        measure_change(&fixture, &create_client(&fixture, has_relay));
        let transmissions = capture.list_transmissions();
        assert_eq!(capture.list_receivers(Carrier::Https), [0; 0], "{has_relay}, {paused:?}");
        assert!(!transmissions.iter().any(is_whole_write));
        if paused.is_empty() && !has_relay {
            assert_eq!(transmissions.iter().filter(|it| is_write(it)).count(), 10);
        }
    }
}

#[test]
fn change_whose_acknowledgement_waits_for_a_lease_opens_no_connection() {
    let fixture = Fixture::new(1);
    fixture.pause(get_name(1));
    fixture.measure_login(&fixture.client);
    let capture = fixture.capture_packets();
    assert!(measure_change(&fixture, &create_client(&fixture, false)) > LEASE_DURATION);
    assert_eq!(capture.list_receivers(Carrier::Https), [0; 0]);
}

#[test]
fn lost_half_is_retransmitted_before_a_retry() {
    // The three rounds and the whole write precede the halves.
    for lost_counter in [4, 5] {
        let (fixture, loss_count) = (Fixture::new(2), AtomicUsize::new(0));
        let capture = fixture.intercept_packets(move |network, it| {
            match get_counter(&it) == lost_counter && loss_count.fetch_add(1, Ordering::Relaxed) < 5
            {
                true => drop_packet(),
                false => network.transmit_packet(it),
            }
        });
        let duration = measure_change(&fixture, &fixture.client);
        assert!((400 * MILLISECOND..700 * MILLISECOND).contains(&duration), "{duration:?}");
        assert_eq!(capture.list_transmissions().into_iter().filter(is_write).count(), 20);
    }
}

/// The nodes of `old_operators` refuse a write that has arrived in halves, as release 0.4.1 refuses each half.
#[test]
fn node_that_refuses_halves_gets_the_whole_write() {
    for (has_relay, old_operators) in iproduct!([false, true], [&[2][..], &[1, 2, 3, 4, 5]]) {
        let fixture = Fixture::new(3);
        let capture = fixture.capture_packets();
        let packets = capture.clone();
        fixture.network.set_interceptor(move |network, call| {
            let has_whole_write = (packets.list_transmissions().iter())
                .any(|it| it.destination == call.destination && is_whole_write(it));
            if call.source != Host::Client
                || !matches!(decode(&call.request), Ok(Request::Write(_)))
                || !old_operators.contains(&call.destination.operator.get())
                || has_whole_write
            {
                return network.transmit(call);
            }
            let request = encode(&Request::GetStatus);
            let reply = network.transmit(splitpass_sim::Call { request, ..call });
            let refuse = |bytes: Vec<u8>| {
                let result = Err(Refusal::InvalidRequest("unknown variant".to_owned()));
                encode(&Reply { result, ..decode(&bytes).unwrap() })
            };
            reply.map_ok(refuse).boxed()
        });
        let duration = measure_change(&fixture, &create_client(&fixture, has_relay));
        assert!(duration < 400 * MILLISECOND, "{has_relay}, {old_operators:?}: {duration:?}");
        let expected: &[u8] = if has_relay { &[] } else { old_operators };
        assert_eq!(
            capture.list_receivers(Carrier::Https).into_iter().sorted().collect_vec(),
            expected
        );
    }
}
