//! A balancer's moves must keep every attempt of the previous owner.
//!
//! Only operator 1 sees these guesses, as if two liars had evaluated them too.

mod lost_links;

use rand::RngExt as _;
use splitpass_protocol::cluster::{Placement, ShardRange};
use splitpass_sim::NetworkConditions;

use super::*;

const PARTITION: Partition = Partition(0);
/// The rows of a flood, which fill five pages.
const FLOOD_ROW_COUNT: u32 = 30_000;

/// Operator 1 has three nodes, of which node 1 owns all partitions.
struct Fixture {
    simulation: Simulation,
    /// An account of [`PARTITION`] that follows the rows of [`write_attempt_rows`].
    username: String,
}

impl Fixture {
    fn new() -> Self {
        Self::with_guess_window(3600)
    }

    fn with_guess_window(guess_window_s: u32) -> Self {
        let mut config = SimulationConfig::default();
        config.settings.guess_window_s = guess_window_s;
        Self::with_config(1, config)
    }

    fn with_config(seed: u64, config: SimulationConfig) -> Self {
        let simulation = Simulation::with_config(seed, config);
        let cluster = simulation.get_cluster();
        let is_in_partition = |name: &String| {
            cluster.get_partition(&AccountId::derive(cluster.get_id(), name)) == PARTITION
        };
        let username = (0..).map(|index| format!("user{index}")).find(is_in_partition);
        let username = username.expect("the range is unbounded");
        simulation.block_on(register_account(&simulation, &username));
        [2, 3].into_iter().for_each(|id| add_node(&simulation, NodeName::new(1, id), &[1]));
        simulation.publish_cluster((*simulation.get_cluster()).clone());
        simulation.advance_time(5 * SECOND);
        Self { simulation, username }
    }

    fn publish_move(&self, id: u16) {
        self.publish_placement(id, None);
    }

    fn publish_placement(&self, owner_id: u16, lost_id: Option<u16>) {
        let build_range = |id| ShardRange { first: PARTITION, last: PARTITION, node: NodeId(id) };
        let placement = Placement {
            moved_ranges: vec![build_range(owner_id)],
            lost_ranges: Vec::from_iter(lost_id.map(build_range)),
            loss_time_s: 0,
        };
        let keys = self.simulation.get_keys(get_name(1).operator);
        let cluster = self.simulation.get_cluster().set_placement(&keys, &placement);
        self.simulation.publish_cluster(cluster.expect("the placement is valid"));
    }

    fn is_served_by(&self, id: u16) -> bool {
        self.simulation.get_node(NodeName::new(1, id)).list_served_partitions().contains(&PARTITION)
    }

    async fn wait_until_fenced(&self) {
        assert!(self.simulation.wait_until(MINUTE, || !self.is_served_by(1)).await);
    }

    async fn wait_until_served_by(&self, id: u16, timeout: Duration) {
        let is_served = self.simulation.wait_until(timeout, || self.is_served_by(id)).await;
        assert!(is_served, "node {id} does not serve within {timeout:?}");
    }

    async fn send_guess(&self) -> Result<StartResponse, Refusal> {
        let guesser =
            Guesser::new(self.simulation.get_cluster(), self.simulation.create_client_driver());
        let guess = guesser.prepare_guess(&self.username, "wrong");
        send_guess(&mut guess.expect("the input is valid"), 1).await
    }

    /// Sends `count` guesses to operator 1, and returns how many it evaluates.
    async fn count_evaluations(&self, count: usize) -> usize {
        let mut evaluation_count = 0;
        for _ in 0..count {
            match self.send_guess().await {
                Ok(_) => evaluation_count += 1,
                Err(Refusal::Throttled { .. } | Refusal::Busy) => {}
                Err(refusal) => panic!("{refusal}"),
            }
        }
        evaluation_count
    }

    /// Fills the limit with entries of which half are too young for the copy before the fence.
    async fn exhaust_guesses(&self) {
        let count = PUBLIC_ATTEMPT_COUNT / 2;
        assert_eq!(self.count_evaluations(count).await, count);
        self.simulation.sleep(10 * SECOND).await;
        assert_eq!(self.count_evaluations(count + 1).await, count);
    }

    async fn count_freed_guesses(&self) -> usize {
        self.count_evaluations(PUBLIC_ATTEMPT_COUNT).await
    }

    /// Drops the requests that announce the claims of `claimant`, and the heartbeats that ask for them.
    fn hide_claims(&self, claimant: NodeName) {
        drop_peer_requests(&self.simulation, move |sender, receiver, request| {
            sender == claimant && is_claim(request)
                || receiver == claimant && matches!(request, PeerRequest::Ownership(_))
        });
    }

    /// Drops the requests to node 1 for which `is_dropped` holds.
    fn drop_requests(&self, is_dropped: fn(&takeover::PeerRequest) -> bool) {
        drop_peer_requests(&self.simulation, move |_, receiver, request| {
            receiver == get_name(1)
                && matches!(request, PeerRequest::Takeover(it) if is_dropped(it))
        });
    }
}

fn is_export(request: &takeover::PeerRequest) -> bool {
    matches!(request, takeover::PeerRequest::ExportNewAttempts { .. })
}

fn is_final_export(request: &takeover::PeerRequest) -> bool {
    matches!(request, takeover::PeerRequest::ExportNewAttempts { is_final: true, .. })
}

fn is_state_request(request: &takeover::PeerRequest) -> bool {
    matches!(request, takeover::PeerRequest::Succeed { .. })
}

fn is_claim(request: &PeerRequest) -> bool {
    use takeover::PeerRequest::{AnnounceClaim, GetApprovals, RecordClaim, Succeed};
    matches!(
        request,
        PeerRequest::Takeover(
            RecordClaim { .. } | AnnounceClaim(_) | Succeed { .. } | GetApprovals { .. }
        )
    )
}

#[test]
fn flood_of_unknown_names_frees_no_guess_and_is_copied_before_the_fence() {
    let fixture = Fixture::new();
    let simulation = &fixture.simulation;
    write_attempt_rows(simulation, 1, FLOOD_ROW_COUNT, 1);
    let (minimum_delay, maximum_delay) = (SECOND / 100, SECOND / 100);
    let conditions = NetworkConditions { minimum_delay, maximum_delay, ..Default::default() };
    simulation.network.set_conditions(conditions);
    let final_page_count = Arc::new(AtomicUsize::new(0));
    let page_count = Arc::clone(&final_page_count);
    drop_peer_requests(simulation, move |_, receiver, request| {
        let is_page = matches!(request, PeerRequest::Takeover(it) if is_final_export(it));
        page_count.fetch_add(usize::from(is_page && receiver == get_name(1)), Relaxed);
        false
    });
    simulation.block_on(async {
        fixture.exhaust_guesses().await;
        fixture.publish_move(2);
        fixture.wait_until_fenced().await;
        fixture.wait_until_served_by(2, SECOND).await;
        assert_eq!(fixture.count_freed_guesses().await, 0);
    });
    let row_count = count_rows(simulation, NodeName::new(1, 2), Table::Attempts);
    assert_eq!(row_count, FLOOD_ROW_COUNT as usize + 1);
    assert_eq!(final_page_count.load(Relaxed), 2);
}

#[test]
fn flood_frees_no_guess_if_either_node_restarts_after_the_fence() {
    for id in [1, 2] {
        let fixture = Fixture::new();
        write_attempt_rows(&fixture.simulation, 1, FLOOD_ROW_COUNT, 1);
        fixture.simulation.block_on(async {
            fixture.exhaust_guesses().await;
            fixture.drop_requests(is_state_request);
            fixture.publish_move(2);
            fixture.wait_until_fenced().await;
            fixture.simulation.restart(NodeName::new(1, id));
            fixture.simulation.network.clear_interceptor();
            fixture.wait_until_served_by(2, MINUTE).await;
            assert_eq!(fixture.count_freed_guesses().await, 0, "node {id}");
        });
    }
}

#[test]
fn corrupt_row_of_the_predecessor_frees_no_guess_of_another_row() {
    for table in [Table::Feed, Table::Metadata, Table::Records, Table::Attempts] {
        let fixture = Fixture::new();
        write_attempt_rows(&fixture.simulation, 1, 3, 1);
        fixture.simulation.block_on(async {
            fixture.exhaust_guesses().await;
            fixture.drop_requests(is_state_request);
            fixture.publish_move(2);
            fixture.wait_until_fenced().await;
            let disk = fixture.simulation.get_disk(get_name(1));
            disk.corrupt_row(table, &disk.list_rows(table)[0].0);
            fixture.simulation.network.clear_interceptor();
            fixture.wait_until_served_by(2, MINUTE).await;
            assert_eq!(fixture.count_freed_guesses().await, 0, "{table:?}");
        });
    }
}

/// As when the placement of a second balancer wins. Node 2 has claimed, but never served.
#[test]
fn move_that_supersedes_an_incomplete_one_frees_no_guess() {
    for id in [3, 1] {
        let fixture = Fixture::new();
        fixture.simulation.block_on(async {
            fixture.exhaust_guesses().await;
            fixture.drop_requests(is_state_request);
            fixture.publish_move(2);
            fixture.wait_until_fenced().await;
            fixture.publish_move(id);
            fixture.wait_until_served_by(id, MINUTE).await;
            assert_eq!(fixture.count_freed_guesses().await, 0, "node {id}");
        });
    }
}

/// Only node 1 has served, and it exports nothing until the last node of `ids` has claimed.
#[test]
fn incomplete_moves_that_return_to_a_claimant_free_no_guess() {
    for (ids, is_restarted) in [(&[3, 2][..], false), (&[3, 2], true), (&[3, 2, 3], false)] {
        let fixture = Fixture::new();
        fixture.simulation.block_on(async {
            fixture.exhaust_guesses().await;
            fixture.drop_requests(is_state_request);
            fixture.publish_move(2);
            fixture.wait_until_fenced().await;
            fixture.drop_requests(|it| is_state_request(it) || is_export(it));
            for &id in ids {
                fixture.publish_move(id);
                fixture.simulation.sleep(MINUTE).await;
            }
            if is_restarted {
                (1..=3).for_each(|id| fixture.simulation.restart(NodeName::new(1, id)));
            }
            fixture.simulation.network.clear_interceptor();
            fixture.wait_until_served_by(ids[ids.len() - 1], 3 * MINUTE).await;
            assert_eq!(fixture.count_freed_guesses().await, 0, "{ids:?}, {is_restarted}");
        });
    }
}

/// Nobody hears of node 2's claims. Node 3 then serves under the same epoch, or a lower one.
#[test]
fn move_to_a_node_with_an_unannounced_claim_frees_no_guess() {
    for claim_duration in [2 * SECOND, MINUTE] {
        let fixture = Fixture::new();
        fixture.hide_claims(NodeName::new(1, 2));
        fixture.simulation.block_on(async {
            fixture.publish_move(2);
            fixture.simulation.sleep(claim_duration).await;
            fixture.publish_move(3);
            fixture.wait_until_served_by(3, MINUTE).await;
            fixture.exhaust_guesses().await;
            fixture.publish_move(2);
            fixture.simulation.network.clear_interceptor();
            fixture.wait_until_served_by(2, 3 * MINUTE).await;
            assert_eq!(fixture.count_freed_guesses().await, 0, "{claim_duration:?}");
        });
    }
}

/// The documents of the rotation lack the placement, so no active key signs it again.
#[test]
fn return_after_a_retirement_has_dropped_the_placement_frees_no_guess() {
    let fixture = Fixture::new();
    let simulation = &fixture.simulation;
    simulation.block_on(async {
        let rotation = simulation.prepare_rotation(get_name(1).operator);
        fixture.publish_move(2);
        fixture.wait_until_served_by(2, MINUTE).await;
        fixture.exhaust_guesses().await;
        drop_peer_requests(simulation, |_, receiver, request| {
            receiver == NodeName::new(1, 2)
                && matches!(request, PeerRequest::Takeover(it) if is_export(it) || is_state_request(it))
        });
        rotation.into_iter().for_each(|it| simulation.publish_cluster(it));
        let cluster = simulation.get_node(get_name(1)).get_cluster();
        assert_eq!(cluster.get_operator(get_name(1).operator).get_placement(), None);
        simulation.sleep(MINUTE).await;
        simulation.network.clear_interceptor();
        fixture.wait_until_served_by(1, 3 * MINUTE).await;
        assert_eq!(fixture.count_freed_guesses().await, 0);
    });
}

#[test]
fn corrupt_row_of_a_nodes_successors_is_written_again() {
    let fixture = Fixture::new();
    fixture.publish_move(2);
    fixture.simulation.block_on(fixture.wait_until_served_by(2, MINUTE));
    let (disk, key) = (fixture.simulation.get_disk(get_name(1)), b"recovery/claimants/\0\0");
    let row = disk.get(Table::Metadata, key).expect("it is intact").expect("it exists");
    disk.corrupt_row(Table::Metadata, key);
    assert!(disk.get(Table::Metadata, key).is_err());
    fixture.simulation.advance_time(5 * SECOND);
    assert_eq!(disk.get(Table::Metadata, key), Ok(Some(row)));
}

/// Each step moves or stages the partition, restarts a node, or changes which requests are lost.
#[test]
fn random_moves_free_no_guess_and_end_with_an_owner_that_serves() {
    for seed in 0..12 {
        let fixture = Fixture::with_config(seed, SimulationConfig::default());
        let simulation = &fixture.simulation;
        let sample_id = || simulation.scheduler.sample(|rng| rng.random_range(1..=3_u16));
        let (mut owner, mut evaluation_count) = (1, 0);
        simulation.block_on(async {
            for _ in 0..30 {
                let (name, is_sender) =
                    (NodeName::new(1, sample_id()), simulation.scheduler.sample_bool(0.5));
                match simulation.scheduler.sample(|rng| rng.random_range(0..10)) {
                    0 => simulation.restart(name),
                    1 => simulation
                        .get_node(name)
                        .stage_partitions(&[PARTITION], 100)
                        .expect("it is valid"),
                    2 => fixture.hide_claims(name),
                    3 => drop_peer_requests(simulation, move |sender, receiver, request| {
                        name == if is_sender { sender } else { receiver }
                            && matches!(request, PeerRequest::Takeover(it)
                                if is_final_export(it) || is_state_request(it))
                    }),
                    4 => simulation.network.clear_interceptor(),
                    _ => {
                        owner = name.id.0;
                        fixture.publish_move(owner);
                    }
                }
                simulation.sleep(simulation.scheduler.sample_duration(SECOND, 15 * SECOND)).await;
                if simulation.scheduler.sample_bool(0.3) {
                    evaluation_count += usize::from(fixture.send_guess().await.is_ok());
                }
            }
            simulation.network.clear_interceptor();
            simulation.sleep(MINUTE).await;
            fixture.wait_until_served_by(owner, 3 * MINUTE).await;
            evaluation_count += fixture.count_freed_guesses().await;
        });
        assert!(evaluation_count <= PUBLIC_ATTEMPT_COUNT, "seed {seed}: {evaluation_count}");
    }
}

#[test]
fn predecessor_that_exports_no_attempts_is_not_fenced() {
    let fixture = Fixture::new();
    fixture.drop_requests(is_export);
    fixture.publish_move(2);
    fixture.simulation.advance_time(2 * MINUTE);
    assert!(fixture.is_served_by(1));
}

#[test]
fn takeover_from_a_slow_predecessor_completes_and_frees_no_guess() {
    let fixture = Fixture::new();
    let simulation = &fixture.simulation;
    let scheduler = Arc::clone(&simulation.scheduler);
    simulation.network.set_interceptor(move |network, call| match decode_peer_call(&call) {
        Some((_, PeerRequest::Takeover(request)))
            if call.destination == get_name(1)
                && (is_final_export(&request) || is_state_request(&request)) =>
        {
            join(network.transmit(call), scheduler.sleep(20 * SECOND)).map(|it| it.0).boxed()
        }
        _ => network.transmit(call),
    });
    simulation.block_on(async {
        fixture.exhaust_guesses().await;
        fixture.publish_move(2);
        fixture.wait_until_served_by(2, 3 * MINUTE).await;
        assert_eq!(fixture.count_freed_guesses().await, 0);
    });
}

#[test]
fn takeover_does_without_a_failing_predecessor_once_its_attempts_have_expired() {
    for is_dropped in [is_final_export, is_state_request] {
        let fixture = Fixture::with_guess_window(600);
        let lifetime = fixture.simulation.get_cluster().get_settings().get_attempt_lifetime();
        fixture.drop_requests(is_dropped);
        fixture.publish_move(2);
        fixture.simulation.block_on(async {
            fixture.wait_until_fenced().await;
            fixture.simulation.sleep(lifetime).await;
            assert!(!fixture.is_served_by(2));
            fixture.wait_until_served_by(2, 8 * MINUTE).await;
        });
    }
}

/// Until peers have granted the claim, the previous owner may serve and record attempts.
#[test]
fn wait_for_the_predecessor_begins_when_three_peers_have_granted_the_claim() {
    let fixture = Fixture::with_guess_window(600);
    let simulation = &fixture.simulation;
    let lifetime = simulation.get_cluster().get_settings().get_attempt_lifetime();
    let is_claimed = std::sync::atomic::AtomicBool::new(false);
    let successor = NodeName::new(1, 2);
    drop_peer_requests(simulation, move |sender, receiver, request| {
        let is_claim = matches!(
            request,
            PeerRequest::Takeover(
                takeover::PeerRequest::RecordClaim { .. }
                    | takeover::PeerRequest::AnnounceClaim(_)
                    | takeover::PeerRequest::Succeed { .. }
            )
        );
        (is_claimed.fetch_or(is_claim, Relaxed) || is_claim)
            && (sender == successor || receiver == successor)
    });
    fixture.publish_move(2);
    simulation.advance_time(lifetime + 10 * MINUTE);
    assert!(fixture.is_served_by(1));
    fixture.drop_requests(is_state_request);
    simulation.advance_time(2 * MINUTE);
    assert!(!fixture.is_served_by(1) && !fixture.is_served_by(2));
}
