//! Balancers with their default policy, beside slow and dead nodes.
#![allow(clippy::unwrap_used)]

mod losses;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use futures::future::{join, join_all, select};
use splitpass_client_core::{Client, SessionRequest};
use splitpass_node::balance::{Obstacle, Policy};
use splitpass_node::{PeerRequest, ownership, takeover};
use splitpass_protocol::cluster::{Cluster, Placement, ShardRange};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{AccountId, NodeId, OperatorIndex, Partition, THRESHOLD};
use splitpass_sim::balancer::{LoadModel, SimulatedBalancer};
use splitpass_sim::guesser::Guesser;
use splitpass_sim::scenario::run_balancing_scenario;
use splitpass_sim::{Host, NetworkConditions, NodeName, Simulation, SimulationConfig, Udp};

use crate::support::{SECOND, create_client, drop_peer_requests, get_name, get_operator};

const PASSWORD: &str = "correct horse";
const MINUTE: Duration = Duration::from_secs(60);
/// Node 1 of each operator has the partitions 0 and 1, and a slow one gives up this one.
const MOVED_PARTITION: Partition = Partition(1);
const SLOWDOWN: f32 = 5.0;

struct Fixture {
    simulation: Simulation,
    model: LoadModel,
    /// An account in [`MOVED_PARTITION`].
    username: String,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let config = SimulationConfig { node_counts: [2; _], ..SimulationConfig::default() };
        let simulation = Simulation::with_config(seed, config);
        let cluster = simulation.get_cluster();
        let get_partition =
            |name: &str| cluster.get_partition(&AccountId::derive(cluster.get_id(), name));
        let mut usernames = (0..).map(|index| format!("user{index}"));
        let username = usernames.find(|it| get_partition(it) == MOVED_PARTITION).unwrap();
        let client = simulation.create_client();
        simulation.block_on(client.register(&username, PASSWORD, Default::default())).unwrap();
        Self { simulation, model: LoadModel::default(), username }
    }

    fn create_balancer(&self, operator: u8, host: Host) -> SimulatedBalancer<'_> {
        SimulatedBalancer::new(&self.simulation, get_operator(operator), host, Policy::default())
    }

    /// Runs `test` beside a balancer for each of `operators`.
    fn run_with_balancers(&self, operators: &[u8], test: impl Future<Output = ()>) {
        let balancers =
            operators.iter().map(|it| self.create_balancer(*it, Host::Client).watch_nodes());
        let background = join(join_all(balancers), self.model.sample_nodes(&self.simulation));
        self.simulation.block_on(select(test.boxed_local(), background.boxed_local()));
    }

    fn get_node_cluster(&self, operator: u8, id: u16) -> Arc<Cluster> {
        self.simulation.get_node(NodeName::new(operator, id)).get_cluster()
    }

    fn has_placement(&self, operator: u8) -> bool {
        self.get_node_cluster(operator, 2)
            .get_operator(get_operator(operator))
            .get_placement()
            .is_some()
    }

    fn is_served_by(&self, operator: u8, id: u16) -> bool {
        let node = self.simulation.get_node(NodeName::new(operator, id));
        node.list_served_partitions().contains(&MOVED_PARTITION)
    }

    async fn wait_until(&self, timeout: Duration, condition: impl FnMut() -> bool) {
        assert!(self.simulation.wait_until(timeout, condition).await, "not within {timeout:?}");
    }

    async fn log_in(&self, client: &Client, password: &str) -> &'static str {
        let request = SessionRequest::default();
        let result = client.login(&self.username, password, &request, Default::default()).await;
        result.map_or_else(|error| error.get_code(), |_| "ok")
    }

    /// Blocks the links between the two nodes of `operator`.
    fn split_operator(&self, operator: u8) {
        let [first, second] = [1, 2].map(|id| Host::Node(NodeName::new(operator, id)));
        self.simulation.network.block_link(first, second);
        self.simulation.network.block_link(second, first);
    }

    /// Asserts for `duration` that three operators serve the partition.
    async fn check_three_operators(&self, duration: Duration) {
        for _ in 0..duration.as_millis() / 5 {
            let count =
                (1..=5).filter(|it| self.is_served_by(*it, 1) || self.is_served_by(*it, 2)).count();
            assert!(count >= THRESHOLD, "{count} operators serve the partition");
            self.simulation.sleep(Duration::from_millis(5)).await;
        }
    }

    /// Gives [`MOVED_PARTITION`] to node 2 at all `operators` in the same instant.
    fn publish_moves(&self, operators: &[u8]) {
        let range = ShardRange { first: MOVED_PARTITION, last: MOVED_PARTITION, node: NodeId(2) };
        let placement = Placement { moved_ranges: vec![range], ..Placement::default() };
        let cluster =
            operators.iter().fold((*self.get_node_cluster(1, 1)).clone(), |cluster, it| {
                cluster
                    .set_placement(&self.simulation.get_keys(get_operator(*it)), &placement)
                    .unwrap()
            });
        for name in self.simulation.list_nodes() {
            self.simulation.get_node(name).update_cluster(cluster.get_document()).unwrap();
        }
    }
}

#[test]
fn a_slow_node_gives_up_a_partition_after_30_s_and_gets_it_back_after_ten_healthy_minutes() {
    let fixture = Fixture::new(1);
    let simulation = &fixture.simulation;
    fixture.model.set_slowdown(get_name(1), SLOWDOWN);
    fixture.run_with_balancers(&[1], async {
        simulation.sleep(29 * SECOND).await;
        assert!(!fixture.has_placement(1));
        fixture.wait_until(10 * SECOND, || fixture.is_served_by(1, 2)).await;
        let client = create_client(simulation, &[1, 2, 3]);
        assert_eq!(fixture.log_in(&client, PASSWORD).await, "ok");
        let cluster = client.update_cluster().await.unwrap();
        assert_eq!(cluster.get_owner(get_operator(1), MOVED_PARTITION).id, NodeId(2));

        // It no longer sheds, but would with the partition.
        simulation.sleep(15 * MINUTE).await;
        assert!(fixture.is_served_by(1, 2));
        fixture.model.set_slowdown(get_name(1), 2.0 * SLOWDOWN);
        simulation.sleep(5 * SECOND).await;
        fixture.model.set_slowdown(get_name(1), 1.0);
        simulation.sleep(9 * MINUTE).await;
        assert!(fixture.is_served_by(1, 2));
        fixture.wait_until(2 * MINUTE, || fixture.is_served_by(1, 1)).await;
        assert_eq!(fixture.log_in(&client, PASSWORD).await, "ok");
    });
}

#[test]
fn three_operators_serve_while_all_five_balance_at_once() {
    for seed in 0..5 {
        let fixture = Fixture::new(seed);
        let maximum_delay = Duration::from_millis(80);
        fixture
            .simulation
            .network
            .set_conditions(NetworkConditions { maximum_delay, ..Default::default() });
        (1..=5).for_each(|it| fixture.model.set_slowdown(get_name(it), SLOWDOWN));
        fixture.run_with_balancers(&[1, 2, 3, 4, 5], async {
            // Each would copy from the other slow nodes.
            fixture.simulation.sleep(119 * SECOND).await;
            assert!(!(1..=5).any(|operator| fixture.has_placement(operator)));
            fixture.check_three_operators(MINUTE).await;
        });
        assert!((1..=5).all(|operator| fixture.is_served_by(operator, 2)), "seed {seed}");
    }
}

/// The new owners cannot mark the old ones as leaving, so nothing would order their claims.
#[test]
fn three_operators_serve_if_all_five_networks_split_as_their_moves_begin() {
    for seed in 0..5 {
        let fixture = Fixture::new(seed);
        (1..=5).for_each(|operator| fixture.split_operator(operator));
        fixture.publish_moves(&[1, 2, 3, 4, 5]);
        fixture.run_with_balancers(&[], fixture.check_three_operators(30 * SECOND));
        fixture.run_with_balancers(&[1, 2, 3, 4, 5], async {
            fixture.check_three_operators(10 * SECOND).await;
            let client = fixture.simulation.create_client();
            client.update_cluster().await.unwrap();
            assert_eq!(fixture.log_in(&client, PASSWORD).await, "ok", "seed {seed}");
        });
    }
}

#[test]
fn a_client_downloads_a_placement_only_if_it_stays_in_use_or_needs_it() {
    let fixture = Fixture::new(10);
    let simulation = &fixture.simulation;
    let has_placement = |client: &Client| {
        client.get_cluster().get_operator(get_operator(1)).get_placement().is_some()
    };
    fixture.publish_moves(&[1]);
    simulation.block_on(async {
        fixture.wait_until(10 * SECOND, || fixture.is_served_by(1, 2)).await;
        let client = create_client(simulation, &[1, 2, 3]);
        for expected in [false, true] {
            assert_eq!(fixture.log_in(&client, PASSWORD).await, "ok");
            simulation.sleep(6 * SECOND).await;
            assert_eq!(has_placement(&client), expected);
        }
        simulation.pause(get_name(1));
        let (client, start) =
            (create_client(simulation, &[1, 2, 3]), simulation.scheduler.get_elapsed_time());
        assert_eq!(fixture.log_in(&client, PASSWORD).await, "ok");
        let duration = simulation.scheduler.get_elapsed_time() - start;
        assert!(duration < 3 * SECOND, "{duration:?}");
    });
}

#[test]
fn a_new_client_finds_the_new_owners_if_the_previous_ones_forward_nothing() {
    let faults: [fn(&Fixture, u8); 2] =
        [|fixture, operator| fixture.simulation.crash(get_name(operator)), Fixture::split_operator];
    for (index, fault) in faults.into_iter().enumerate() {
        for operators in [&[1, 2][..], &[1, 2, 3], &[1, 2, 3, 4]] {
            let fixture = Fixture::new(11);
            let simulation = &fixture.simulation;
            simulation.block_on(async {
                for &operator in operators {
                    fixture.publish_moves(&[operator]);
                    fixture.wait_until(MINUTE, || fixture.is_served_by(operator, 2)).await;
                }
                operators.iter().for_each(|operator| fault(&fixture, *operator));
                simulation.sleep(10 * SECOND).await;
                for (password, expected) in [(PASSWORD, "ok"), ("wrong", "invalid_credentials")] {
                    let code = fixture.log_in(&simulation.create_client(), password).await;
                    assert_eq!(code, expected, "fault {index} at {operators:?}");
                }
                let client = simulation.create_client();
                let result =
                    client.delete(&fixture.username, PASSWORD, Default::default()).await.map(drop);
                assert!(result.is_ok(), "fault {index} at {operators:?}: {result:?}");
            });
        }
    }
}

/// Operator 5 refuses the start and then crashes, so a client that asks it for the placements gets none.
#[test]
fn a_new_client_finds_the_new_owners_on_any_carrier_while_another_operator_fails() {
    let mut failures = Vec::new();
    for (is_crashed, udp) in [true, false]
        .into_iter()
        .flat_map(|it| [Udp::Open, Udp::Blocked, Udp::Absent].map(|udp| (it, udp)))
    {
        let fixture = Fixture::new(12);
        let simulation = &fixture.simulation;
        simulation.block_on(async {
            for operator in [1, 2] {
                fixture.publish_moves(&[operator]);
                fixture.wait_until(MINUTE, || fixture.is_served_by(operator, 2)).await;
            }
            for operator in [1, 2] {
                match is_crashed {
                    true => simulation.crash(get_name(operator)),
                    false => fixture.split_operator(operator),
                }
            }
            let mut codes = Vec::new();
            for _ in 0..12 {
                simulation.sleep(10 * SECOND).await;
                let config = Simulation::build_client_config(&OperatorIndex::ALL);
                let driver = simulation.create_client_driver_with(udp);
                let client = Client::new(simulation.get_cluster(), driver, config);
                let crash = simulation.sleep(SECOND / 5).map(|()| simulation.crash(get_name(5)));
                simulation.get_disk(get_name(5)).set_failing(true);
                codes.push(join(fixture.log_in(&client, PASSWORD), crash).await.0);
                simulation.get_disk(get_name(5)).set_failing(false);
                simulation.start(get_name(5));
            }
            if codes.iter().any(|code| *code != "ok") {
                failures.push((is_crashed, udp, codes));
            }
        });
    }
    assert!(failures.is_empty(), "{failures:?}");
}

/// The destination has none of the partition, and so none of the peers' claims to it.
#[test]
fn a_partition_moves_after_two_other_operators_have_moved_it() {
    let fixture = Fixture::new(9);
    fixture.publish_moves(&[2, 3]);
    fixture.model.set_slowdown(get_name(1), SLOWDOWN);
    fixture.run_with_balancers(&[1], fixture.wait_until(MINUTE, || fixture.is_served_by(1, 2)));
}

#[test]
fn no_move_starts_without_the_source_or_three_peers() {
    let faults: [(fn(&Fixture), _); 3] = [
        (|fixture| fixture.split_operator(1), Obstacle::Disputed),
        (
            |fixture| [2, 3].into_iter().for_each(|it| fixture.simulation.crash(get_name(it))),
            Obstacle::TooFewPeers,
        ),
        // As peers of release 0.4.1, which would refuse the claim.
        (
            |fixture| {
                drop_peer_requests(&fixture.simulation, |_, receiver, request| {
                    matches!(
                        request,
                        PeerRequest::Ownership(ownership::PeerRequest::InspectMove { .. })
                    ) && receiver.operator.get() > 3
                });
            },
            Obstacle::TooFewPeers,
        ),
    ];
    for (inject_fault, expected) in faults {
        let fixture = Fixture::new(2);
        inject_fault(&fixture);
        fixture.model.set_slowdown(get_name(1), SLOWDOWN);
        fixture.run_with_balancers(&[], async {
            fixture.simulation.sleep(MINUTE).await;
            let plan = fixture.create_balancer(1, Host::Client).plan_round().await;
            assert_eq!((plan.is_empty(), plan.obstacles.get(&NodeId(1))), (true, Some(&expected)));
        });
    }
}

/// Only operator 1 has seen these guesses, as if two liars had evaluated them too.
#[test]
fn a_predecessor_that_falls_silent_after_the_claim_frees_no_guess() {
    let is_state_request = |it: &_| matches!(it, takeover::PeerRequest::Succeed { .. });
    let is_log_request = |it: &_| matches!(it, takeover::PeerRequest::ExportNewAttempts { .. });
    let predicates: [fn(&takeover::PeerRequest) -> bool; 2] = [is_state_request, is_log_request];
    for is_dropped in predicates {
        let fixture = Fixture::new(3);
        let simulation = &fixture.simulation;
        let guesser = Guesser::new(simulation.get_cluster(), simulation.create_client_driver());
        let send_guess = async || {
            let mut guess = guesser.prepare_guess(&fixture.username, "wrong").unwrap();
            guess.request_evaluations(&[get_operator(1)]).await.remove(0)
        };
        simulation.block_on(async {
            while send_guess().await.is_ok() {}
            drop_peer_requests(simulation, move |sender, receiver, request| {
                sender.operator == receiver.operator
                    && matches!(request, PeerRequest::Takeover(request) if is_dropped(request))
            });
            fixture.publish_moves(&[1]);
            simulation.sleep(20 * SECOND).await;
            simulation.network.clear_interceptor();
            fixture.wait_until(20 * SECOND, || fixture.is_served_by(1, 2)).await;
            let result = send_guess().await;
            assert!(matches!(result, Err(Refusal::Throttled { .. })), "{:?}", result.err());
        });
    }
}

#[test]
fn a_destroyed_nodes_accounts_have_five_operators_again_after_five_minutes() {
    let fixture = Fixture::new(4);
    let simulation = &fixture.simulation;
    fixture.run_with_balancers(&[1], async {
        simulation.sleep(10 * SECOND).await;
        simulation.wipe(get_name(1));
        simulation.sleep(5 * MINUTE - SECOND).await;
        assert!(!fixture.has_placement(1));
        fixture.wait_until(20 * SECOND, || fixture.is_served_by(1, 2)).await;
        // The client's cluster.json still names the destroyed node.
        assert_eq!(fixture.log_in(&create_client(simulation, &[1, 2, 3]), PASSWORD).await, "ok");
    });
}

#[test]
fn a_node_that_only_its_own_operator_misses_is_not_dead() {
    let fixture = Fixture::new(5);
    fixture.split_operator(1);
    let balancer = fixture.create_balancer(1, Host::Node(NodeName::new(1, 2)));
    fixture.run_with_balancers(&[], async {
        select(
            balancer.watch_nodes().boxed_local(),
            fixture.simulation.sleep(8 * MINUTE).boxed_local(),
        )
        .await;
    });
    assert!(!fixture.has_placement(1));
}

#[test]
fn nothing_moves_after_a_pause_of_the_whole_operator_or_a_rolling_restart() {
    let fixture = Fixture::new(6);
    let (simulation, names) = (&fixture.simulation, [1, 2].map(|id| NodeName::new(1, id)));
    fixture.run_with_balancers(&[1], async {
        simulation.sleep(6 * MINUTE).await;
        names.iter().for_each(|name| simulation.pause(*name));
        simulation.sleep(6 * MINUTE).await;
        for name in names {
            simulation.resume(name);
            simulation.sleep(2 * MINUTE).await;
        }
        for name in names {
            simulation.crash(name);
            simulation.sleep(MINUTE).await;
            simulation.start(name);
            simulation.sleep(10 * SECOND).await;
        }
    });
    assert!(!fixture.has_placement(1));
}

#[test]
fn two_balancers_beside_a_key_rotation_neither_fork_the_chain_nor_extend_it() {
    let fixture = Fixture::new(7);
    let (simulation, operator) = (&fixture.simulation, get_operator(1));
    fixture.model.set_slowdown(get_name(1), SLOWDOWN);
    fixture.run_with_balancers(&[], async {
        simulation.sleep(MINUTE).await;
        let mut balancer = fixture.create_balancer(1, Host::Client);
        let plan = balancer.plan_round().await;
        balancer.begin_stagings(&plan).await;
        simulation.sleep(5 * SECOND).await;
        // All three sign from one document, and the balancers reach different nodes.
        let mut balancers =
            [1, 2].map(|id| fixture.create_balancer(1, Host::Node(NodeName::new(1, id))));
        let mut plans = join_all(balancers.iter_mut().map(SimulatedBalancer::plan_round)).await;
        plans[1].moves[0].partitions = vec![Partition(0)];
        let [added, ..] = simulation.prepare_rotation(operator);
        fixture.split_operator(1);
        let publications = balancers.iter_mut().zip(&plans).map(|(it, plan)| it.publish_plan(plan));
        assert_eq!(join_all(publications).await, [true; 2]);
        simulation.get_node(get_name(1)).update_cluster(added.get_document()).unwrap();
        simulation.network.heal();
        simulation.sleep(20 * SECOND).await;
    });
    let cluster = fixture.get_node_cluster(1, 1);
    for node in simulation.list_nodes().into_iter().map(|name| simulation.get_node(name)) {
        assert!(node.can_join_quorum() && node.get_cluster().get_digest() == cluster.get_digest());
    }
    assert_eq!(
        (cluster.get_revision(), cluster.list_partitions(operator, NodeId(2)).len()),
        (1, 3)
    );
}

#[test]
fn operators_that_replace_their_placements_without_end_delay_no_operation() {
    let fixture = Fixture::new(8);
    let simulation = &fixture.simulation;
    let mut adopted_digests = Vec::new();
    let replace_placements = async {
        let mut cluster = (*simulation.get_cluster()).clone();
        loop {
            for name in simulation.list_nodes() {
                for liar in &OperatorIndex::ALL[3..] {
                    cluster = cluster
                        .set_placement(&simulation.get_keys(*liar), &Placement::default())
                        .unwrap();
                }
                simulation
                    .get_node(name)
                    .merge_peer_document(cluster.get_document().clone())
                    .unwrap();
            }
            adopted_digests.push(*fixture.get_node_cluster(1, 1).get_digest());
            simulation.sleep(SECOND / 10).await;
        }
    };
    let measure_operations = async |old_password, new_password| {
        simulation.sleep(5 * SECOND).await;
        let (client, start) = (simulation.create_client(), simulation.scheduler.get_elapsed_time());
        assert_eq!(fixture.log_in(&client, "wrong").await, "invalid_credentials");
        let change = client.change_password(
            &fixture.username,
            old_password,
            new_password,
            Default::default(),
        );
        change.await.unwrap();
        simulation.scheduler.get_elapsed_time() - start
    };
    let normal_duration = simulation.block_on(measure_operations(PASSWORD, "second"));
    let check_operations = async {
        for (old_password, new_password) in [("second", "third"), ("third", "fourth")] {
            let duration = measure_operations(old_password, new_password).await;
            assert!(duration < normal_duration + SECOND / 20, "{duration:?}, {normal_duration:?}");
        }
    };
    simulation.block_on(select(check_operations.boxed_local(), replace_placements.boxed_local()));
    let offered_count = adopted_digests.len();
    adopted_digests.dedup();
    assert!(
        adopted_digests.len() <= offered_count / 4,
        "{} of {offered_count}",
        adopted_digests.len()
    );
}

#[test]
fn random_scenarios_with_balancers_violate_no_promise() {
    // A scenario's futures need nearly all of the default 2 MiB.
    let builder = std::thread::Builder::new().stack_size(8 << 20);
    let results = builder.spawn(|| Vec::from_iter((0..3).map(run_balancing_scenario)));
    let results = results.unwrap().join().unwrap();
    for (seed, result) in results.iter().enumerate() {
        assert_eq!(result.report.examples, [], "seed {seed}: {:?}", result.events);
    }
    let mut events = results.iter().flat_map(|result| &result.events);
    assert!(events.any(|event| event.contains("reason: Slow")));
    assert!(results.iter().any(|result| result.attested_count > 0));
}

/// A node that has just started is unchecked until its first heartbeats end, and refuses `Succeed`.
#[test]
fn a_predecessor_that_restarts_during_a_move_frees_no_guess() {
    let fixture = Fixture::new(3);
    let simulation = &fixture.simulation;
    let guesser = Guesser::new(simulation.get_cluster(), simulation.create_client_driver());
    let send_guess = async || {
        let mut guess = guesser.prepare_guess(&fixture.username, "wrong").unwrap();
        guess.request_evaluations(&[get_operator(1)]).await.remove(0)
    };
    simulation.block_on(async {
        while send_guess().await.is_ok() {}
        // One peer is silent toward it, so its first round of heartbeats lasts over a second.
        drop_peer_requests(simulation, |sender, receiver, _| {
            sender == get_name(1) && receiver.operator == get_operator(5)
        });
        simulation.restart(get_name(1));
        fixture.publish_moves(&[1]);
        fixture.wait_until(60 * SECOND, || fixture.is_served_by(1, 2)).await;
        let result = send_guess().await;
        assert!(matches!(result, Err(Refusal::Throttled { .. })), "{:?}", result.err());
    });
}
