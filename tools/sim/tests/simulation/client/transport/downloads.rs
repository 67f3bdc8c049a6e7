//! Downloads of `cluster.json` over slow links, and from operators that never complete them.

use std::sync::atomic::{AtomicU32, Ordering};

use splitpass_protocol::cluster::OperatorChange;
use splitpass_protocol::transport::MAX_DATAGRAM_BYTES;

use super::*;

const TIME_SLICE: Duration = Duration::from_millis(10);

fn is_document(reply: &ReplyPacket) -> bool {
    reply.encode().len() > MAX_DATAGRAM_BYTES
}

/// Makes concurrent downloads share a link on which one alone takes `transfer_duration`. Returns the
/// number of downloads that have begun.
fn limit_bandwidth(fixture: &Fixture, transfer_duration: Duration) -> Arc<AtomicU32> {
    let (scheduler, link) = (Arc::clone(&fixture.scheduler), Arc::new(()));
    let download_count = Arc::new(AtomicU32::new(0));
    let counter = Arc::clone(&download_count);
    fixture.intercept_packets(move |network, transmission| {
        let (scheduler, counter) = (Arc::clone(&scheduler), Arc::clone(&counter));
        let (link, reply) = (Arc::downgrade(&link), network.transmit_packet(transmission));
        let transfer = async move {
            let reply = reply.await?;
            if reply.as_ref().is_some_and(is_document) {
                counter.fetch_add(1, Ordering::Relaxed);
                let (_share, mut progress) = (link.upgrade(), Duration::ZERO);
                while progress < transfer_duration {
                    scheduler.sleep(TIME_SLICE).await;
                    progress += TIME_SLICE / (link.strong_count() as u32 - 1).max(1);
                }
            }
            Ok(reply)
        };
        transfer.boxed()
    });
    download_count
}

#[test]
fn update_cluster_uses_its_whole_timeout() {
    let fixture = Fixture::new(1);
    let client = fixture.create_client();
    fixture.rotate_keys();
    fixture.set_round_trips([1800; 5]);
    assert_eq!(fixture.block_on(client.update_cluster()).unwrap().get_key_epochs(), [1; 5]);

    fixture.set_round_trips([20; 5]);
    let (scheduler, end_time) =
        (Arc::clone(&fixture.scheduler), fixture.scheduler.get_elapsed_time() + 4 * SECOND);
    fixture.intercept_packets(move |network, transmission| {
        match scheduler.get_elapsed_time() < end_time {
            true => drop_packet(),
            false => network.transmit_packet(transmission),
        }
    });
    fixture.block_on(client.update_cluster()).unwrap();
}

#[test]
fn update_cluster_does_not_repeat_a_slow_download() {
    let fixture = Fixture::new(2);
    let client = fixture.create_routed_client(Udp::Open, None);
    fixture.publish_cluster(fixture.prepare_rotation(OperatorIndex::ALL[0])[0].clone());
    let download_count = limit_bandwidth(&fixture, 900 * MILLISECOND);
    let cluster = fixture.block_on(client.update_cluster()).unwrap();
    assert_eq!(cluster.get_digest(), fixture.get_cluster().get_digest());
    assert_eq!(download_count.load(Ordering::Relaxed), 5);
}

#[test]
fn login_with_retired_keys_succeeds_if_one_download_takes_a_quarter_of_the_timeout() {
    for (seed, udp) in (3..).zip([Udp::Open, Udp::Absent]) {
        let fixture = Fixture::new(seed);
        let client = fixture.create_routed_client(udp, None);
        fixture.rotate_keys();
        limit_bandwidth(&fixture, TIMEOUT / 4);
        fixture.measure_login(&client);
        assert_eq!(client.get_cluster().get_key_epochs(), [1; 5]);
    }
}

#[test]
fn login_with_retired_keys_downloads_one_copy_on_a_fast_link() {
    let fixture = Fixture::new(5);
    let client = fixture.create_routed_client(Udp::Open, None);
    fixture.rotate_keys();
    let download_count = limit_bandwidth(&fixture, 100 * MILLISECOND);
    fixture.measure_login(&client);
    assert_eq!(download_count.load(Ordering::Relaxed), 1);
}

#[test]
fn two_fast_operators_that_stall_their_downloads_stop_no_login() {
    let fixture = Fixture::new(6);
    let client = fixture.create_routed_client(Udp::Open, None);
    fixture.rotate_keys();
    fixture.set_round_trips([10, 10, 100, 100, 100]);
    fixture.intercept_packets(|network, transmission| {
        let is_faulty = transmission.destination.operator.get() <= 2;
        let reply = network.transmit_packet(transmission);
        reply.map_ok(move |reply| reply.filter(|it| !is_faulty || !is_document(it))).boxed()
    });
    assert!(fixture.measure_login(&client) < TIMEOUT / 2);
}

/// Activates new keys at every operator, and keeps the previous ones valid.
fn activate_keys(fixture: &Fixture) {
    for operator in OperatorIndex::ALL {
        let [added, activated, _] = fixture.prepare_rotation(operator);
        fixture.publish_cluster(added);
        fixture.publish_cluster(activated);
    }
}

/// A node ignores a request that four later ones on its channel have overtaken.
#[test]
fn login_retries_do_not_invalidate_a_download_whose_connection_is_slow() {
    let fixture = Fixture::new(7);
    let client = fixture.create_routed_client(Udp::Open, None);
    activate_keys(&fixture);
    let scheduler = Arc::clone(&fixture.scheduler);
    fixture.intercept_packets(move |network, transmission| {
        let delay = scheduler.sleep(delay_if(transmission.carrier == Carrier::Https, 2 * SECOND));
        let reply = network.transmit_packet(transmission);
        delay.then(|()| reply).boxed()
    });
    assert!(fixture.measure_login(&client) < 3 * SECOND);
}

#[test]
fn relay_that_sheds_only_downloads_delays_a_change_by_less_than_two_seconds() {
    let fixture = Fixture::new(8);
    let client = fixture.create_routed_client(Udp::Open, Some(RelayBehavior::Honest));
    let (operator, change) = (OperatorIndex::ALL[0], OperatorChange::PutNodes(Vec::new()));
    let cluster = fixture.get_cluster().change_own_entry(&fixture.get_keys(operator), change);
    fixture.publish_cluster(cluster.unwrap());
    fixture.intercept_packets(|network, transmission| {
        let is_relayed = transmission.carrier == Carrier::Relay;
        let edit_reply = move |reply: Option<ReplyPacket>| match reply {
            Some(reply) if is_relayed && is_document(&reply) => {
                Some(ReplyPacket { body: ReplyBody::Hint(Hint::RateLimited), ..reply })
            }
            _ => reply,
        };
        network.transmit_packet(transmission).map_ok(edit_reply).boxed()
    });
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    let (result, duration) = fixture.measure(change);
    result.unwrap();
    assert!(duration < 2 * SECOND, "{duration:?}");
}
