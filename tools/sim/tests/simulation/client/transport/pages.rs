//! A client with an outdated `cluster.json` fetches only the missing updates, without a connection.

use itertools::iproduct;
use splitpass_protocol::message::Refusal;

use super::downloads::activate_keys;
use super::*;
use crate::client::login::outages::OUTAGE_DURATION;

fn is_whole_download(request: &Request) -> bool {
    *request == Request::GetCluster
}

fn publish_updates(fixture: &Fixture, count: usize) {
    for _ in 0..count {
        super::update_waits::publish_update(fixture);
    }
}

#[test]
fn login_after_any_change_opens_no_connection_and_adopts_the_document() {
    let changes: [fn(&Fixture); 4] = [
        |it| publish_updates(it, 1),
        |it| publish_updates(it, 40),
        activate_keys,
        |it| it.rotate_keys(),
    ];
    for ((index, change), has_relay, is_paused) in
        iproduct!(changes.into_iter().enumerate(), [false, true], [false, true])
    {
        // Unlike the real relay, the simulated one withholds hints while it waits for a paused operator.
        if index == 3 && has_relay && is_paused {
            continue;
        }
        let fixture = Fixture::new(0);
        let relay = has_relay.then_some(RelayBehavior::Honest);
        let client =
            fixture.create_routed_client(if has_relay { Udp::Absent } else { Udp::Open }, relay);
        change(&fixture);
        if is_paused {
            fixture.pause(get_name(1));
            fixture.advance_time(OUTAGE_DURATION);
        }
        fixture.set_round_trips([10, 20, 35, 50, 100]);
        let capture = fixture.capture_packets();
        let duration = fixture.measure_login(&client);
        let case = format!("change {index}, has_relay {has_relay}, is_paused {is_paused}");
        assert!(duration < 500 * MILLISECOND, "{case}: {duration:?}");
        assert_eq!(capture.list_receivers(Carrier::Https), [0; 0], "{case}");
        assert_eq!(fixture.list_receivers(is_whole_download), [0; 0], "{case}");
        assert_eq!(client.get_cluster().get_digest(), fixture.get_cluster().get_digest(), "{case}");
    }
}

#[test]
fn wrong_password_after_a_retirement_opens_no_connection_beside_a_paused_operator() {
    for (operator, round_trips) in iproduct!(2..=5, [[1; 5], [10, 20, 35, 50, 100]]) {
        let fixture = Fixture::new(3);
        let client = fixture.create_routed_client(Udp::Open, None);
        let documents = fixture.prepare_rotation(get_name(operator).operator);
        documents.into_iter().for_each(|it| fixture.publish_cluster(it));
        fixture.pause(get_name(1));
        fixture.advance_time(OUTAGE_DURATION);
        fixture.set_round_trips(round_trips);
        let capture = fixture.capture_packets();
        let (result, duration) = fixture.log_in_with(&client, "wrong", None);
        assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
        let case = format!("operator {operator}, {round_trips:?}: {duration:?}");
        assert_eq!(capture.list_receivers(Carrier::Https), [0; 0], "{case}");
        assert!(duration < SECOND, "{case}");
    }
}

#[test]
fn updates_that_exceed_the_pages_or_that_a_node_refuses_arrive_as_the_whole_document() {
    for (update_count, is_refused) in [(200, false), (1, true)] {
        let fixture = Fixture::new(1);
        publish_updates(&fixture, update_count);
        fixture.edit_replies(move |_, reply| {
            if is_refused && matches!(reply.result, Ok(Response::ClusterUpdates(_))) {
                reply.result = Err(Refusal::InvalidRequest("unknown variant".to_owned()));
            }
        });
        assert!(fixture.measure_login(&fixture.client) < 5 * ROUND_TRIP);
        assert!(!fixture.list_receivers(is_whole_download).is_empty());
        assert_eq!(fixture.client.get_cluster().get_digest(), fixture.get_cluster().get_digest());
    }
}

#[test]
fn unsealed_page_that_is_dropped_or_forged_leads_to_the_whole_document() {
    for is_forged in [false, true] {
        let fixture = Fixture::new(2);
        let old_cluster = fixture.get_cluster();
        fixture.rotate_keys();
        fixture.intercept_packets(move |network, it| match it.packet.body {
            RequestBody::GetClusterUpdates(id, _) => {
                let body = it.packet.body.answer_unsealed(&old_cluster).filter(|_| is_forged);
                ready(Ok(body.map(|body| ReplyPacket { id, body }))).boxed()
            }
            _ => network.transmit_packet(it),
        });
        assert!(fixture.measure_login(&fixture.client) < SECOND);
    }
}

#[test]
fn two_fast_operators_that_withhold_or_falsify_their_pages_stop_no_login() {
    for (page_count, has_relay) in iproduct!([None, Some(0), Some(16), Some(255)], [false, true]) {
        let fixture = Fixture::new(3);
        let udp = if has_relay { Udp::Absent } else { Udp::Open };
        let client = fixture.create_routed_client(udp, has_relay.then_some(RelayBehavior::Honest));
        activate_keys(&fixture);
        fixture.set_round_trips([10, 10, 100, 100, 100]);
        fixture.intercept(
            move |operator, request| {
                let is_withheld = page_count.is_none() || is_whole_download(request);
                delay_if(operator <= 2 && is_download(request) && is_withheld, NEVER)
            },
            move |operator, reply| {
                if let (..=2, Ok(Response::ClusterUpdates(Some(page)))) =
                    (operator, &mut reply.result)
                {
                    (page.page_count, page.digest.0) = (page_count.unwrap(), [0; 32]);
                }
            },
        );
        let duration = fixture.measure_login(&client);
        assert!(duration < TIMEOUT / 2, "{page_count:?}, {has_relay}: {duration:?}");
    }
}
