//! Correct logins to a busy account while its quorum needs an overloaded node.

use std::collections::{BTreeMap, BTreeSet};
use std::future::{pending, ready};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt as _;
use splitpass_client_core::Carrier;
use splitpass_protocol::transport::{Hint, ReplyBody, ReplyPacket, RequestBody};
use splitpass_sim::Transmission;

use super::*;

const LOAD_DURATION: Duration = Duration::from_secs(60);
const LOGINS_PER_SECOND: u64 = 10;

/// How the nodes of operators 2 and 3 fail.
#[derive(Clone, Copy, Debug)]
struct Overload {
    /// The share of the shedding tags that they serve.
    served_share: f64,
    /// The probability that a full buffer drops a packet of any kind.
    loss_probability: f64,
    /// The longest wait in that buffer.
    max_delay: Duration,
}

fn install_overload(fixture: &Fixture, overload: Overload) {
    let (scheduler, channels) =
        (Arc::clone(&fixture.simulation.scheduler), Mutex::new(BTreeSet::new()));
    fixture.simulation.network.set_packet_interceptor(move |network, transmission| {
        let Transmission { carrier, destination, packet } = &transmission;
        let (RequestBody::Sealed(sealed), 2 | 3) = (&packet.body, destination.operator.get())
        else {
            return network.transmit_packet(transmission);
        };
        if *carrier == Carrier::Https || scheduler.sample_bool(overload.loss_probability) {
            return pending().boxed();
        }
        let delay = scheduler.sample_duration(overload.max_delay / 2, overload.max_delay);
        let (id, network) = (packet.get_id(), Arc::clone(network));
        if f64::from(sealed.shedding_tag) < overload.served_share * f64::from(u32::MAX) {
            channels.lock().insert(id.channel);
        }
        let is_served = channels.lock().contains(&id.channel);
        let hint = ReplyPacket { id, body: ReplyBody::Hint(Hint::Overloaded) };
        let answer = move |()| match is_served {
            true => network.transmit_packet(transmission),
            false => ready(Ok(Some(hint))).boxed(),
        };
        scheduler.sleep(delay).then(answer).boxed()
    });
}

/// Returns how often each result occurs, and the entries that stay at each operator.
fn run_overload(seed: u64, overload: Overload) -> (BTreeMap<&'static str, usize>, [usize; 5]) {
    let fixture = Fixture::new(seed);
    let simulation = &fixture.simulation;
    for (operator, delay_ms) in ALL.into_iter().zip([4, 10, 17, 25, 55]) {
        simulation.network.set_client_delay(operator, Duration::from_millis(delay_ms));
    }
    simulation.pause(ALL[0].into());
    install_overload(&fixture, overload);
    let run_login = async |_| {
        simulation.sleep(simulation.scheduler.sample_duration(Duration::ZERO, LOAD_DURATION)).await;
        let (client, request) = (simulation.create_client(), Default::default());
        match client.login(USERNAME, PASSWORD, &request, Default::default()).await {
            Ok(_) => "ok",
            Err(ClientError::Throttled { retry_after_s: 1 }) => "busy",
            Err(ClientError::Throttled { .. }) => "throttled",
            Err(ClientError::Unavailable(_)) => "unavailable",
            Err(error) => panic!("{error}"),
        }
    };
    let logins = (0..LOGINS_PER_SECOND * LOAD_DURATION.as_secs()).map(run_login);
    let mut result_counts = BTreeMap::new();
    for result in fixture.block_on(join_all(logins)) {
        *result_counts.entry(result).or_default() += 1;
    }
    simulation.network.clear_interceptor();
    simulation.resume(ALL[0].into());
    fixture.sleep(3 * CONTEXT_LIFETIME);
    (result_counts, fixture.count_attempts())
}

/// Up to three logins leave entries, because operators 4 and 5 evaluate them without a reservation.
#[track_caller]
fn assert_no_throttling(overload: Overload) {
    let (result_counts, entry_counts) = run_overload(1, overload);
    assert!(result_counts["ok"] >= 5 && result_counts["unavailable"] >= 20, "{result_counts:?}");
    assert!(entry_counts.iter().all(|count| *count <= 3), "{entry_counts:?} {result_counts:?}");
}

#[test]
fn claims_that_outlast_their_reservations_at_slow_nodes_leave_no_entry() {
    let max_delay = Duration::from_millis(900);
    assert_no_throttling(Overload { served_share: 0.3, loss_probability: 0.0, max_delay });
}

#[test]
fn claims_that_slow_nodes_lose_leave_no_entry_at_the_others() {
    for (served_share, loss_probability) in [(0.3, 0.6), (1.0, 0.85)] {
        let max_delay = Duration::from_millis(50);
        assert_no_throttling(Overload { served_share, loss_probability, max_delay });
    }
}

/// Operator 2 has answered promptly, so the client cannot know that it should get its claim first.
#[test]
fn claim_that_the_third_operator_loses_twenty_times_leaves_no_entry() {
    let fixture = Fixture::new(1);
    fixture.add_attempts(3);
    let loss_count = AtomicUsize::new(0);
    fixture.simulation.network.set_packet_interceptor(move |network, transmission| {
        let Transmission { carrier, destination, packet } = &transmission;
        let is_lost = match destination.operator.get() {
            2 if *carrier == Carrier::Datagram => {
                packet.get_id().counter > 0 && loss_count.fetch_add(1, Relaxed) < 20
            }
            operator => operator <= 3,
        };
        if is_lost { pending().boxed() } else { network.transmit_packet(transmission) }
    });
    let result = fixture.block_on(fixture.login(PASSWORD));
    fixture.sleep(3 * CONTEXT_LIFETIME);
    assert_eq!((result.map(drop), fixture.count_attempts()), (Ok(()), [3; 5]));
}

/// The operator that evaluates first does so after the timeout, and the others take 0.7 s.
#[test]
fn claims_that_follow_a_late_evaluation_leave_no_entry() {
    let fixture = Fixture::new(1);
    fixture.add_attempts(3);
    let scheduler = Arc::clone(&fixture.simulation.scheduler);
    let start_time = scheduler.get_elapsed_time();
    let evaluation_time = start_time + Duration::from_millis(12_800);
    fixture.simulation.network.set_packet_interceptor(move |network, transmission| {
        let now = scheduler.get_elapsed_time();
        let delay = match transmission.destination.operator.get() {
            1 | 3 => return pending().boxed(),
            2 if transmission.packet.get_id().counter == 0 => Duration::from_millis(900),
            2 => evaluation_time.saturating_sub(now),
            _ if now > evaluation_time => Duration::from_millis(700),
            _ => Duration::ZERO,
        };
        let network = Arc::clone(network);
        scheduler.sleep(delay).then(move |()| network.transmit_packet(transmission)).boxed()
    });
    let result = fixture.block_on(fixture.login(PASSWORD));
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{:?}", result.err());
    fixture.sleep(3 * CONTEXT_LIFETIME);
    assert_eq!(fixture.count_attempts(), [3; 5]);
}
