//! Slow and paused nodes get no connections and few copies, and blocked UDP still fails no login.

use itertools::{Itertools as _, iproduct};

use super::*;

const ROUND_TRIPS_MS: [u32; 5] = [10, 20, 35, 50, 100];
/// Two datagrams to each operator.
const HEALTHY_PACKET_COUNT: usize = 10;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Paused,
    /// Each reply takes this many milliseconds longer.
    Slow(u32),
    Shedding,
    BlockedUdp,
}

/// Gives each operator in `faults` its fault, and captures the packets.
fn inject_faults(fixture: &Fixture, faults: &[(u8, Fault)]) -> Capture {
    let (faults, scheduler) = (faults.to_vec(), Arc::clone(&fixture.scheduler));
    fixture.intercept_packets(move |network, it| {
        let fault = faults.iter().find(|fault| fault.0 == it.destination.operator.get());
        match (fault.map(|it| it.1), it.carrier) {
            (Some(Fault::Paused), _) | (Some(Fault::BlockedUdp), Carrier::Datagram) => {
                drop_packet()
            }
            (Some(Fault::Shedding), _) => answer_with_hint(&it, Hint::Overloaded),
            (Some(Fault::Slow(delay_ms)), _) => {
                let (delay, network) =
                    (scheduler.sleep(delay_ms * MILLISECOND), Arc::clone(network));
                delay.then(move |()| network.transmit_packet(it)).boxed()
            }
            _ => network.transmit_packet(it),
        }
    })
}

/// Returns the time of each HTTPS request since the first packet, in milliseconds.
fn list_connection_times(capture: &Capture) -> Vec<u128> {
    let packets = capture.0.lock();
    let connections = packets.iter().filter(|it| it.1.carrier == Carrier::Https);
    connections.map(|it| (it.0 - packets[0].0).as_millis()).collect()
}

#[test]
fn login_beside_two_slow_operators_opens_no_connection_and_sends_at_most_15_packets() {
    let faults =
        [Fault::Paused, Fault::Shedding, Fault::Slow(150), Fault::Slow(700), Fault::Slow(2500)];
    let fixture = Fixture::new(0);
    fixture.set_round_trips(ROUND_TRIPS_MS);
    for (first, second, operators, stretch_ms) in
        iproduct!(faults, faults, [[1, 2], [2, 5], [4, 5]], [0, 300, 1200, 4000])
    {
        let client = fixture.create_slow_client(Udp::Open, None, stretch_ms * MILLISECOND);
        // The first login has no memory of the routes.
        for index in 0..2 {
            let capture = inject_faults(&fixture, &[(operators[0], first), (operators[1], second)]);
            fixture.measure_login(&client);
            let counts =
                [Carrier::Datagram, Carrier::Https].map(|it| capture.list_receivers(it).len());
            assert!(
                2 * counts[0] <= 3 * HEALTHY_PACKET_COUNT && counts[1] == 0,
                "{first:?} and {second:?} at {operators:?}, {stretch_ms} ms, login {index}: {counts:?}"
            );
            fixture.advance_time(20 * SECOND);
        }
    }
}

#[test]
fn node_that_delays_or_sheds_one_round_costs_only_the_round_trips_to_the_fifth_operator() {
    let fixture = Fixture::new(10);
    fixture.set_round_trips(ROUND_TRIPS_MS);
    fixture.pause(get_name(1));
    for (slow_operator, counter, is_shed) in iproduct!(2..=4, [0, 1], [false, true]) {
        fixture.intercept_packets(move |network, it| {
            match it.destination == get_name(slow_operator) && get_counter(&it) >= counter {
                true if is_shed => answer_with_hint(&it, Hint::Overloaded),
                true => drop_packet(),
                false => network.transmit_packet(it),
            }
        });
        let duration = fixture.measure_login(&fixture.create_routed_client(Udp::Open, None));
        assert!(
            duration < 220 * MILLISECOND,
            "{slow_operator}, {counter}, {is_shed}: {duration:?}"
        );
    }
}

/// Operator 2 answers only the first start, and operator 3 has a hint only for that.
#[test]
fn login_without_a_quorum_sends_overloaded_nodes_few_datagrams_and_no_connection() {
    for seed in 0..8 {
        let fixture = Fixture::new(seed);
        let capture = fixture.intercept_packets(|network, it| {
            match (it.destination.operator.get(), get_counter(&it)) {
                (2, 0) | (4 | 5, _) => network.transmit_packet(it),
                (3, 0) => answer_with_hint(&it, Hint::Overloaded),
                _ => drop_packet(),
            }
        });
        let client = fixture.create_routed_client(Udp::Open, None);
        fixture.log_in_with(&client, PASSWORD, None).0.unwrap_err();
        assert_eq!(capture.list_receivers(Carrier::Https), [1]);
        let counts = capture.list_receivers(Carrier::Datagram).into_iter().counts();
        assert!(counts[&2] <= 8 && counts[&3] <= 8, "seed {seed}: {counts:?}");
    }
}

/// A healthy node receives two datagrams and sends two.
#[test]
fn two_shedding_nodes_beside_a_paused_one_receive_at_most_four_datagrams_and_silent_ones_six() {
    for (seed, (fault, max_count)) in iproduct!(0..8, [(Fault::Shedding, 4), (Fault::Paused, 6)]) {
        let fixture = Fixture::new(seed);
        fixture.set_round_trips(ROUND_TRIPS_MS);
        let capture = inject_faults(&fixture, &[(1, Fault::Paused), (2, fault), (3, fault)]);
        let client = fixture.create_routed_client(Udp::Open, None);
        fixture.log_in_with(&client, PASSWORD, None).0.unwrap_err();
        let counts = capture.list_receivers(Carrier::Datagram).into_iter().counts();
        assert!(counts[&2].max(counts[&3]) <= max_count, "seed {seed}, {fault:?}: {counts:?}");
        assert!(counts[&2] + counts[&3] <= 6 || max_count == 6, "seed {seed}: {counts:?}");
    }
}

#[test]
fn lost_finishes_cause_no_sync_and_no_request_to_operators_that_have_signed() {
    let fixture = Fixture::new(11);
    let capture = fixture.intercept_packets(|network, it| {
        match (it.destination.operator.get(), get_counter(&it)) {
            (1, _) | (2 | 3, 1) => drop_packet(),
            _ => network.transmit_packet(it),
        }
    });
    fixture.edit_replies(|_, _| {});
    assert!(fixture.measure_login(&fixture.client) > SECOND);
    let counts = capture.list_receivers(Carrier::Datagram).into_iter().counts();
    assert_eq!([counts[&4], counts[&5]], [2, 2]);
    assert!(fixture.list_starts().iter().map(|start| start.sync).dedup().eq([false]));
}

#[test]
fn third_slow_operator_gets_no_connection_within_a_third_of_the_timeout() {
    let fixture = Fixture::new(1);
    let capture =
        inject_faults(&fixture, &[(1, Fault::Paused), (2, Fault::Paused), (3, Fault::Slow(1500))]);
    fixture.measure_login(&fixture.create_routed_client(Udp::Open, None));
    assert_eq!(capture.list_receivers(Carrier::Https), [0; 0]);
}

#[test]
fn login_without_a_quorum_connects_to_as_many_as_it_lacks_and_adds_one_for_each_silent_connection()
{
    let cases: [(u8, &[u128]); 3] = [
        (3, &[3333, 4333, 5333]),
        (4, &[3333, 3333, 4333, 4333]),
        (5, &[3333, 3333, 3333, 4333, 4333]),
    ];
    for (paused_count, expected_times) in cases {
        let fixture = Fixture::new(2);
        let faults = (1..=paused_count).map(|it| (it, Fault::Paused)).collect_vec();
        let capture = inject_faults(&fixture, &faults);
        fixture.log_in(PASSWORD).0.unwrap_err();
        assert_eq!(list_connection_times(&capture), expected_times);
    }
}

/// The availability promise allows three operators 6 s, of which the lease of a recent login takes 3.
#[test]
fn change_that_needs_a_connection_and_waits_for_a_lease_is_acknowledged_within_6_s() {
    for blocked in 3..=5 {
        let fixture = Fixture::new(blocked.into());
        let faults = [(1, Fault::Paused), (2, Fault::Paused), (blocked, Fault::BlockedUdp)];
        let (other_client, ack_times) =
            (fixture.create_routed_client(Udp::Open, None), Arc::default());
        inject_faults(&fixture, &faults);
        fixture.measure_login(&other_client);
        let (scheduler, times) =
            (Arc::clone(&fixture.scheduler), Arc::<Mutex<Vec<_>>>::clone(&ack_times));
        fixture.edit_replies(move |_, reply| {
            if matches!(reply.result, Ok(Response::Write { .. })) {
                times.lock().push(scheduler.get_elapsed_time());
            }
        });
        let (client, start_time) =
            (fixture.create_routed_client(Udp::Open, None), fixture.scheduler.get_elapsed_time());
        let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
        let logins = async {
            let request = SessionRequest::default();
            while other_client.login(USERNAME, PASSWORD, &request, Default::default()).await.is_ok()
            {
                fixture.sleep(100 * MILLISECOND).await;
            }
        };
        fixture.block_on(futures::future::join(change, logins)).0.unwrap();
        let duration = *ack_times.lock().iter().max().unwrap() - start_time;
        assert!(duration < 6 * SECOND, "operator {blocked} is blocked: {duration:?}");
    }
}

#[test]
fn node_that_sheds_datagrams_gets_no_connection() {
    let fixture = Fixture::new(3);
    let faults = [(1, Fault::Paused), (4, Fault::Shedding), (5, Fault::Shedding)];
    let capture = inject_faults(&fixture, &faults);
    let client = fixture.create_routed_client(Udp::Open, None);
    fixture.log_in_with(&client, PASSWORD, None).0.unwrap_err();
    assert_eq!(capture.list_receivers(Carrier::Https), [1]);
}

#[test]
fn correct_password_logs_in_wherever_udp_is_blocked_and_the_client_remembers_the_carriers() {
    let fixture = Fixture::new(4);
    let operators = || (1..=5).collect_vec();
    for (blocked, paused, has_history) in
        iproduct!(operators().into_iter().powerset(), [&[][..], &[1], &[2, 5]], [false, true])
    {
        let client = fixture.create_routed_client(Udp::Open, None);
        if has_history {
            fixture.capture_packets();
            fixture.measure_login(&client);
        }
        let faults = paused.iter().map(|it| (*it, Fault::Paused));
        inject_faults(
            &fixture,
            &faults.chain(blocked.iter().map(|it| (*it, Fault::BlockedUdp))).collect_vec(),
        );
        let durations = [(); 2].map(|()| fixture.measure_login(&client));
        assert!(
            durations[0] < 6 * SECOND && durations[1] < 3 * ROUND_TRIP,
            "blocked {blocked:?}, paused {paused:?}, has_history {has_history}: {durations:?}"
        );
    }
}

#[test]
fn search_beside_silent_owners_opens_no_connection_to_their_siblings() {
    for transport in [None, Some(Carrier::Datagram)] {
        let config = SimulationConfig { node_counts: [4; 5], ..Default::default() };
        let fixture = Fixture::with_config(9, config);
        let cluster = fixture.get_cluster();
        let partition = cluster.get_partition(&fixture.get_account());
        let owners = OperatorIndex::ALL[..3]
            .iter()
            .map(|&operator| NodeName { operator, id: cluster.get_owner(operator, partition).id })
            .collect_vec();
        owners.iter().for_each(|owner| fixture.pause(*owner));
        let capture = fixture.capture_packets();
        let client = fixture.configure_client(|config| config.transport = transport);
        fixture.log_in_with(&client, PASSWORD, None).0.unwrap_err();
        let transmissions = capture.list_transmissions().into_iter();
        let probes = transmissions
            .filter(|it| it.destination.operator.get() <= 3 && !owners.contains(&it.destination))
            .map(|it| it.carrier)
            .collect_vec();
        assert!((3..=6).contains(&probes.len()), "{probes:?}");
        assert!(probes.iter().all(|it| *it == Carrier::Datagram), "{probes:?}");
    }
}
