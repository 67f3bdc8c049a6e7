//! Whole downloads of `cluster.json` over slow links, and from operators that never complete them.

use std::sync::Weak;
use std::sync::atomic::{AtomicU32, Ordering};

use splitpass_client_core::{Carriers, PlatformFuture};
use splitpass_protocol::cluster::OperatorChange;
use splitpass_protocol::transport::MAX_DATAGRAM_BYTES;

use super::*;

const TIME_SLICE: Duration = Duration::from_millis(10);

pub(super) fn is_document(reply: &ReplyPacket) -> bool {
    reply.encode().len() > MAX_DATAGRAM_BYTES
}

/// Makes concurrent downloads share a link on which one alone takes `transfer_duration`. Returns the
/// number of downloads that have begun.
fn limit_bandwidth(fixture: &Fixture, transfer_duration: Duration) -> Arc<AtomicU32> {
    share_link(fixture, Arc::default(), move |_| transfer_duration)
}

/// As [`limit_bandwidth`], with a duration for each operator. Each running download holds a clone of `link`.
pub(super) fn share_link(
    fixture: &Fixture,
    link: Arc<()>,
    get_duration: impl Fn(OperatorIndex) -> Duration + Send + Sync + 'static,
) -> Arc<AtomicU32> {
    let scheduler = Arc::clone(&fixture.scheduler);
    let download_count = Arc::new(AtomicU32::new(0));
    let counter = Arc::clone(&download_count);
    fixture.intercept_packets(move |network, transmission| {
        let (scheduler, counter) = (Arc::clone(&scheduler), Arc::clone(&counter));
        let transfer_duration = get_duration(transmission.destination.operator);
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

/// Reports the downloads on a link of [`share_link`] as arriving.
struct LinkMonitor(Weak<()>);

struct MonitoredCarriers(Box<dyn Carriers>, Weak<()>);

impl PlatformHooks for LinkMonitor {
    fn wrap_carriers(&self, carriers: Box<dyn Carriers>) -> Box<dyn Carriers> {
        Box::new(MonitoredCarriers(carriers, self.0.clone()))
    }
}

impl Carriers for MonitoredCarriers {
    fn has_datagrams(&self) -> bool {
        self.0.has_datagrams()
    }

    fn send_datagram(&self, address: &str, datagram: &[u8]) {
        self.0.send_datagram(address, datagram);
    }

    fn receive_datagram(&self) -> PlatformFuture<Vec<u8>> {
        self.0.receive_datagram()
    }

    fn post(&self, url: &str, body: Vec<u8>) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        self.0.post(url, body)
    }

    fn is_receiving(&self) -> bool {
        self.1.strong_count() > 1
    }
}

pub(super) fn create_monitored_client(fixture: &Fixture, udp: Udp) -> (Client, Arc<()>) {
    let (inner, link) = (fixture.create_client_driver_with(udp), Arc::new(()));
    let platform = HookedPlatform { inner, hooks: LinkMonitor(Arc::downgrade(&link)) };
    let config = Simulation::build_client_config(&OperatorIndex::ALL);
    (Client::new(fixture.get_cluster(), Arc::new(platform), config), link)
}

#[test]
fn login_and_update_succeed_if_one_download_takes_half_of_the_timeout() {
    let mut failures = Vec::new();
    for (is_retired, udp, is_login) in
        itertools::iproduct!([true, false], [Udp::Open, Udp::Absent], [true, false])
    {
        let fixture = Fixture::without_pages(9);
        let (client, link) = create_monitored_client(&fixture, udp);
        if is_retired {
            fixture.rotate_keys()
        } else {
            activate_keys(&fixture)
        }
        share_link(&fixture, link, |_| TIMEOUT / 2);
        let result = match is_login {
            true => fixture.log_in_with(&client, PASSWORD, None).0.map(drop),
            false => fixture.block_on(client.update_cluster()).map(drop),
        };
        if result.is_err() || client.get_cluster().get_key_epochs() != [1; 5] {
            failures.push((is_retired, udp, is_login));
        }
    }
    assert_eq!(failures, []);
}

/// Logs in with retired keys, on a link where one download takes `transfer_duration`.
fn log_in_with_slow_download(transfer_duration: Duration) {
    let fixture = Fixture::without_pages(9);
    let (client, link) = create_monitored_client(&fixture, Udp::Open);
    fixture.rotate_keys();
    let download_count = share_link(&fixture, link, move |_| transfer_duration);
    let result = fixture.log_in_with(&client, PASSWORD, None).0;
    assert_ne!(download_count.load(Ordering::Relaxed), 0);
    let is_unavailable = matches!(result, Err(ClientError::Unavailable(_)));
    assert!(!is_unavailable, "the login timed out during a download");
    result.unwrap();
}

#[test]
#[should_panic(expected = "the login timed out during a download")]
fn known_issue_login_succeeds_if_one_download_takes_three_quarters_of_the_timeout() {
    log_in_with_slow_download(TIMEOUT * 3 / 4);
}

#[test]
#[should_panic(expected = "the login timed out during a download")]
fn known_issue_login_succeeds_if_one_download_outlasts_the_timeout() {
    log_in_with_slow_download(TIMEOUT * 5 / 4);
}

#[test]
fn two_fast_operators_that_never_complete_their_downloads_stop_no_login() {
    for is_retired in [true, false] {
        let fixture = Fixture::without_pages(10);
        let (client, link) = create_monitored_client(&fixture, Udp::Open);
        if is_retired {
            fixture.rotate_keys()
        } else {
            activate_keys(&fixture)
        }
        fixture.set_round_trips([10, 10, 100, 100, 100]);
        share_link(&fixture, link, |it| if it.get() <= 2 { 10 * TIMEOUT } else { TIME_SLICE });
        assert!(fixture.measure_login(&client) < TIMEOUT * 3 / 4);
    }
}

#[test]
fn update_cluster_downloads_nothing_if_the_document_is_current() {
    for fixture in [Fixture::new(11), Fixture::without_pages(11)] {
        let client = fixture.create_routed_client(Udp::Open, None);
        let download_count = limit_bandwidth(&fixture, TIME_SLICE);
        fixture.block_on(client.update_cluster()).unwrap();
        fixture.block_on(client.wait_until_idle());
        assert_eq!(download_count.load(Ordering::Relaxed), 0);
        assert_eq!(fixture.list_receivers(is_download), [0; 0]);
    }
}

#[test]
fn update_cluster_uses_its_whole_timeout() {
    for fixture in [Fixture::new(1), Fixture::without_pages(1)] {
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
}

#[test]
fn update_cluster_does_not_repeat_a_slow_download() {
    let fixture = Fixture::without_pages(2);
    let client = fixture.create_routed_client(Udp::Open, None);
    fixture.publish_cluster(fixture.prepare_rotation(OperatorIndex::ALL[0])[0].clone());
    let download_count = limit_bandwidth(&fixture, 900 * MILLISECOND);
    let cluster = fixture.block_on(client.update_cluster()).unwrap();
    assert_eq!(cluster.get_digest(), fixture.get_cluster().get_digest());
    assert_eq!(download_count.load(Ordering::Relaxed), 1);
}

#[test]
fn login_with_retired_keys_succeeds_if_one_download_takes_a_quarter_of_the_timeout() {
    for (seed, udp) in (3..).zip([Udp::Open, Udp::Absent]) {
        let fixture = Fixture::without_pages(seed);
        let client = fixture.create_routed_client(udp, None);
        fixture.rotate_keys();
        limit_bandwidth(&fixture, TIMEOUT / 4);
        fixture.measure_login(&client);
        assert_eq!(client.get_cluster().get_key_epochs(), [1; 5]);
    }
}

#[test]
fn login_with_retired_keys_downloads_one_copy_on_a_fast_link() {
    let fixture = Fixture::without_pages(5);
    let client = fixture.create_routed_client(Udp::Open, None);
    fixture.rotate_keys();
    let download_count = limit_bandwidth(&fixture, 100 * MILLISECOND);
    fixture.measure_login(&client);
    assert_eq!(download_count.load(Ordering::Relaxed), 1);
}

#[test]
fn two_fast_operators_that_stall_their_downloads_stop_no_login() {
    let fixture = Fixture::without_pages(6);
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
pub(super) fn activate_keys(fixture: &Fixture) {
    for operator in OperatorIndex::ALL {
        let [added, activated, _] = fixture.prepare_rotation(operator);
        fixture.publish_cluster(added);
        fixture.publish_cluster(activated);
    }
}

/// A node ignores a request that four later ones on its channel have overtaken.
#[test]
fn login_retries_do_not_invalidate_a_download_whose_connection_is_slow() {
    let fixture = Fixture::without_pages(7);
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
    let fixture = Fixture::without_pages(8);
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
