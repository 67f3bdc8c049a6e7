//! A write or a login that waits for the operators' newer `cluster.json`.

use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::select;
use splitpass_crypto::Digest;
use splitpass_protocol::cluster::OperatorChange;

use super::downloads::{create_monitored_client, is_document, share_link};
use super::*;
use crate::support::get_operator;

/// Makes each authorization name a document that no download gives, until the result is set to false.
fn report_vanished_document(fixture: &Fixture) -> Arc<AtomicBool> {
    let is_active = Arc::new(AtomicBool::new(true));
    let is_reported = Arc::clone(&is_active);
    fixture.intercept(
        |_, request| delay_if(is_download(request), NEVER),
        move |_, reply| {
            if is_reported.load(Ordering::Relaxed)
                && matches!(reply.result, Ok(Response::Authorize { .. }))
            {
                reply.cluster_digest = Digest([1; 32]);
            }
        },
    );
    is_active
}

pub(super) fn publish_update(fixture: &Fixture) {
    let (operator, change) = (OperatorIndex::ALL[0], OperatorChange::PutNodes(Vec::new()));
    let cluster = fixture.get_cluster().change_own_entry(&fixture.get_keys(operator), change);
    fixture.publish_cluster(cluster.unwrap());
}

#[test]
fn write_stops_waiting_for_a_document_that_the_operators_no_longer_name() {
    let fixture = Fixture::new(1);
    report_vanished_document(&fixture);
    let (result, duration) =
        fixture.measure(fixture.client.register("bob", PASSWORD, Default::default()));
    result.unwrap();
    assert!((2 * SECOND..3 * SECOND).contains(&duration), "{duration:?}");
}

#[test]
fn write_takes_the_keys_of_a_rotation_during_its_wait() {
    let fixture = Fixture::new(2);
    let is_reported = report_vanished_document(&fixture);
    let mut registration = Box::pin(fixture.client.register("bob", PASSWORD, Default::default()));
    fixture.block_on(select(&mut registration, Box::pin(fixture.sleep(SECOND / 2))).map(drop));
    is_reported.store(false, Ordering::Relaxed);
    fixture.rotate_keys();
    fixture.block_on(registration).unwrap();
    assert_eq!(fixture.client.get_cluster().get_key_epochs(), [1; 5]);
}

/// A second download joins the first after 3 s, and shares the link with it.
#[test]
fn status_requests_of_a_waiting_write_do_not_restart_a_slow_download() {
    for udp in [Udp::Open, Udp::Absent] {
        let fixture = Fixture::without_pages(3);
        let (client, link) = create_monitored_client(&fixture, udp);
        publish_update(&fixture);
        share_link(&fixture, link, |_| 4 * SECOND);
        let (result, duration) =
            fixture.measure(client.register("bob", PASSWORD, Default::default()));
        assert!(result.is_ok() && duration < 8 * SECOND, "{udp:?}: {result:?}, {duration:?}");
    }
}

/// The round trip makes the delay before another route longer than the interval of the status requests.
#[test]
fn status_requests_of_a_waiting_write_do_not_keep_a_download_at_a_distant_relay_that_sheds_it() {
    let fixture = Fixture::new(4);
    let relay = Some(fixture.network.add_relay(RelayBehavior::Honest));
    let client = fixture.configure_client(|it| (it.relay, it.timeout) = (relay, 3 * TIMEOUT));
    publish_update(&fixture);
    let scheduler = Arc::clone(&fixture.scheduler);
    fixture.intercept_packets(move |network, transmission| {
        let is_relayed = transmission.carrier == Carrier::Relay;
        let edit_reply = move |reply: Option<ReplyPacket>| match reply {
            Some(reply) if is_relayed && is_document(&reply) => {
                Some(ReplyPacket { body: ReplyBody::Hint(Hint::RateLimited), ..reply })
            }
            _ => reply,
        };
        let delay = scheduler.sleep(1100 * MILLISECOND);
        let reply = network.transmit_packet(transmission).map_ok(edit_reply);
        delay.then(|()| reply).boxed()
    });
    let (result, duration) = fixture.measure(client.register("bob", PASSWORD, Default::default()));
    assert!(result.is_ok() && duration < TIMEOUT, "{result:?}, {duration:?}");
}

#[test]
fn status_requests_of_a_waiting_write_change_their_carrier_after_the_first_reply() {
    let fixture = Fixture::new(5);
    // The wait is for the first three, so the reply of the last does not end it.
    fixture.set_round_trips([10, 10, 10, 50, 50]);
    report_vanished_document(&fixture);
    let mut registration = Box::pin(fixture.client.register("bob", PASSWORD, Default::default()));
    fixture.block_on(select(&mut registration, Box::pin(fixture.sleep(SECOND))).map(drop));
    fixture.intercept_packets(|network, transmission| {
        let is_blocked = transmission.carrier == Carrier::Datagram
            && transmission.destination.operator != OperatorIndex::ALL[4];
        if is_blocked { drop_packet() } else { network.transmit_packet(transmission) }
    });
    let (result, duration) = fixture.measure(registration);
    // The connections follow a third of the timeout after the status requests, so the write needs a second try.
    assert!(result.is_ok() && duration < TIMEOUT / 3 + 9 * SECOND / 2, "{result:?}, {duration:?}");
}

/// With retired keys the download is unsealed, and otherwise sealed.
#[test]
fn download_does_not_wait_for_a_relay_that_a_direct_carrier_has_overtaken() {
    for (is_retired, udp) in itertools::iproduct!([true, false], [Udp::Open, Udp::Absent]) {
        let fixture = Fixture::new(6);
        let mut config = Simulation::build_client_config(&OperatorIndex::ALL);
        config.relay = Some(fixture.network.add_relay(RelayBehavior::Paused));
        let client =
            Client::new(fixture.get_cluster(), fixture.create_client_driver_with(udp), config);
        if is_retired {
            fixture.rotate_keys()
        } else {
            publish_update(&fixture)
        }
        let (result, duration) =
            fixture.measure(client.register("bob", PASSWORD, Default::default()));
        assert!(
            result.is_ok() && duration < SECOND,
            "{is_retired}, {udp:?}: {result:?}, {duration:?}"
        );
    }
}

/// Seed 470009300. Operator 1 replaces its keys during the Argon2id run, so its finish needs a retry.
#[test]
#[should_panic(expected = "the retry under the new keys waits for a timeout")]
fn login_retries_at_once_after_its_third_operator_retires_its_keys() {
    let fixture = Fixture::new(0);
    fixture.set_round_trips([140, 2, 2, 2, 2]);
    let stretch_duration = 200 * MILLISECOND;
    let operators = [1, 2, 5].map(get_operator);
    let client = fixture
        .create_slow_client(Udp::Absent, None, stretch_duration)
        .with_config(Simulation::build_client_config(&operators));
    let updates = fixture.prepare_rotation(operators[0]);
    let rotate_keys = async {
        fixture.sleep(stretch_duration).await;
        updates.into_iter().for_each(|cluster| fixture.publish_cluster(cluster));
        fixture.erase_retired_keys(operators[0]);
    };
    let request = SessionRequest::default();
    let login = client.login(USERNAME, PASSWORD, &request, Default::default());
    let ((result, ()), duration) = fixture.measure(futures::future::join(login, rotate_keys));
    result.unwrap();
    assert!(duration < SECOND, "the retry under the new keys waits for a timeout: {duration:?}");
}
