use std::collections::BTreeSet;

use rand::SeedableRng as _;
use rand::rngs::StdRng;
use splitpass_protocol::cluster::{
    Cluster, GeneratedCluster, OperatorChange, Settings, ShardMap, ShardRange, generate_cluster,
};
use splitpass_protocol::{NodeId, OperatorIndex, Partition, Timestamp};

use super::*;
use crate::ownership::PartitionRange;

const OPERATOR: OperatorIndex = OperatorIndex::ALL[0];
const HEALTHY_LOAD: LoadHistory = LoadHistory {
    lag_s: 0,
    health_s: 400,
    connection_s: 400,
    stability_s: 400,
    utilization: 0.4,
    dropped_fraction: 0.0,
};
const SLOW_LOAD: LoadHistory =
    LoadHistory { lag_s: 30, health_s: 0, utilization: 1.0, dropped_fraction: 0.6, ..HEALTHY_LOAD };

/// One operator with 100 partitions on each node.
struct Fixture {
    setup: GeneratedCluster,
    cluster: Cluster,
    reports: Vec<NodeReport>,
    time_s: u64,
}

impl Fixture {
    fn new(node_count: u16) -> Self {
        let settings = Settings { partition_count: 100 * node_count, ..Settings::default() };
        let setup =
            generate_cluster(settings, [node_count; _], &mut StdRng::seed_from_u64(1)).unwrap();
        let cluster = (*setup.cluster).clone();
        let mut fixture = Self { setup, cluster, reports: Vec::new(), time_s: 1_000_000 };
        fixture.complete_moves();
        fixture
    }

    /// Makes every node healthy, and the server of its partitions.
    fn complete_moves(&mut self) {
        let entry = self.cluster.get_operator(OPERATOR);
        let build_report = |node: NodeId| {
            let partitions = self.cluster.list_partitions(OPERATOR, node);
            NodeReport {
                node,
                time: Timestamp(self.time_s * 1000),
                version: entry.get_version(),
                is_ready: true,
                load: LoadHistory { utilization: 0.004 * partitions.len() as f32, ..HEALTHY_LOAD },
                served_ranges: partitions.into_iter().map(PartitionRange::from_partition).collect(),
                awaited_ranges: Vec::new(),
                unreachable_nodes: Vec::new(),
                staged_ranges: Vec::new(),
                disk: DiskUsage { database_bytes: 10 << 30, available_bytes: 100 << 30 },
            }
        };
        self.reports = entry.iter_nodes().map(|it| build_report(it.id)).collect();
    }

    fn get_report(&mut self, node: u16) -> &mut NodeReport {
        self.reports.iter_mut().find(|report| report.node.0 == node).unwrap()
    }

    fn plan_moves(&mut self, dead_nodes: &[u16]) -> Plan {
        let dead_nodes: BTreeSet<_> = dead_nodes.iter().copied().map(NodeId).collect();
        self.reports.retain(|report| !dead_nodes.contains(&report.node));
        let policy = Policy { max_utilization: 0.7, ..Policy::default() };
        plan_moves(&self.cluster, OPERATOR, &self.reports, &dead_nodes, &policy)
    }

    /// The nodes get the placement, and have yet to act on it.
    fn publish_plan(&mut self, plan: &Plan) {
        let placement = plan.build_placement(&self.cluster, OPERATOR).unwrap();
        self.cluster = self.cluster.set_placement(&self.setup.keys[0], &placement).unwrap();
        let version = self.cluster.get_operator(OPERATOR).get_version();
        self.reports.iter_mut().for_each(|report| report.version = version);
    }

    /// Runs rounds until the partitions of `dead_nodes` move no further.
    fn replace_nodes(&mut self, dead_nodes: &[u16]) -> Vec<usize> {
        let mut counts = self.run_round(dead_nodes);
        while !self.plan_moves(dead_nodes).moves.is_empty() {
            counts = self.run_round(dead_nodes);
        }
        counts
    }

    /// Has the destinations stage what the next plan says. Returns their numbers and counts.
    fn stage_partitions(&mut self, is_copied: bool) -> Vec<(u16, usize)> {
        let plan = self.plan_moves(&[]);
        let stage = |Staging { intended_move: Move { destination, partitions, .. }, .. }| {
            let ranges =
                partitions.iter().map(|it| (PartitionRange::from_partition(*it), is_copied));
            self.get_report(destination.0).staged_ranges.extend(ranges);
            (destination.0, partitions.len())
        };
        plan.stagings.into_iter().map(stage).collect()
    }

    /// Stages all that it can, and switches it.
    fn run_round(&mut self, dead_nodes: &[u16]) -> Vec<usize> {
        while dead_nodes.is_empty() && !self.stage_partitions(true).is_empty() {}
        let plan = self.plan_moves(dead_nodes);
        self.publish_plan(&plan);
        self.complete_moves();
        self.reports.iter().map(|report| report.served_ranges.len()).collect()
    }
}

#[test]
fn a_slow_node_keeps_what_it_can_serve_and_at_least_one_partition() {
    let mut fixture = Fixture::new(6);
    fixture.get_report(1).load = LoadHistory { lag_s: 29, ..SLOW_LOAD };
    assert!(fixture.plan_moves(&[]).is_empty());
    fixture.get_report(1).load = LoadHistory { dropped_fraction: 0.3, ..SLOW_LOAD };
    fixture.get_report(2).load.utilization = 0.68;
    assert_eq!(fixture.run_round(&[]), [37, 102, 116, 115, 115, 115]);
    for expected_count in [9, 2, 1] {
        fixture.get_report(1).load = SLOW_LOAD;
        assert_eq!(fixture.run_round(&[])[0], expected_count);
    }
    fixture.get_report(1).load = SLOW_LOAD;
    assert!(fixture.plan_moves(&[]).is_empty());
}

#[test]
fn all_siblings_copy_at_once_and_each_gets_more_when_it_has_nearly_finished() {
    let mut fixture = Fixture::new(6);
    fixture.get_report(1).load = SLOW_LOAD;
    let plan = fixture.plan_moves(&[]);
    assert!(plan.moves.is_empty() && plan.stagings.iter().all(|it| it.max_rate == 14_000 / 5));
    assert_eq!(fixture.stage_partitions(false), [(2, 4), (3, 4), (4, 4), (5, 4), (6, 4)]);
    let plan = fixture.plan_moves(&[]);
    assert!(plan.is_empty() && plan.is_unsettled && plan.obstacles.is_empty());

    // Its copy has cost it a lagging sample, and its last switch is not complete.
    let report = fixture.get_report(3);
    report.staged_ranges[..2].iter_mut().for_each(|range| range.1 = true);
    (report.load.health_s, report.load.stability_s, report.is_ready) = (2, 0, false);
    assert_eq!(fixture.stage_partitions(false), [(3, 4)]);
}

#[test]
fn a_destination_neither_rests_after_its_queue_has_drained_nor_counts_its_copy_as_load() {
    let mut fixture = Fixture::new(2);
    fixture.get_report(1).load = SLOW_LOAD;
    fixture.stage_partitions(true);
    let plan = fixture.plan_moves(&[]);
    fixture.publish_plan(&plan);
    fixture.complete_moves();
    fixture.get_report(1).load = SLOW_LOAD;
    fixture.get_report(2).load.health_s = 2;
    assert_eq!(fixture.stage_partitions(false), [(2, 4)]);
    let report = fixture.get_report(2);
    report.staged_ranges.truncate(1);
    report.load.utilization = 0.75;
    assert_eq!(fixture.stage_partitions(false), [(2, 4)]);
}

#[test]
fn only_complete_copies_are_switched_while_their_reason_persists() {
    let edits: [(fn(&mut Fixture), _); 8] = [
        (|_| {}, 4),
        (|it| it.get_report(1).load = LoadHistory { health_s: 29, ..HEALTHY_LOAD }, 4),
        (|it| it.get_report(1).load = LoadHistory { health_s: 30, ..HEALTHY_LOAD }, 0),
        (|it| it.get_report(1).load = LoadHistory { stability_s: 9, ..Default::default() }, 0),
        (|it| it.get_report(1).load.stability_s = 3, 0),
        (|it| it.get_report(2).staged_ranges[0].1 = false, 3),
        (|it| it.get_report(2).load.lag_s = 1, 0),
        (|it| it.get_report(2).is_ready = false, 0),
    ];
    for (index, (edit, expected_count)) in edits.into_iter().enumerate() {
        let mut fixture = Fixture::new(2);
        fixture.get_report(1).load = SLOW_LOAD;
        fixture.stage_partitions(true);
        edit(&mut fixture);
        let counts = fixture.plan_moves(&[]).moves.into_iter().map(|it| it.partitions.len());
        assert_eq!(counts.sum::<usize>(), expected_count, "{index}");
    }
}

/// Every node sheds while it catches up.
#[test]
fn copies_from_before_a_pause_are_switched_only_if_their_source_is_slow_again() {
    for (connection_s, lag_s, health_s, expected_count) in
        [(9, 8, 0, 0), (35, 0, 25, 0), (35, 30, 0, 4)]
    {
        let mut fixture = Fixture::new(2);
        fixture.get_report(1).load = SLOW_LOAD;
        fixture.stage_partitions(true);
        fixture.get_report(1).load = LoadHistory { connection_s, lag_s, health_s, ..SLOW_LOAD };
        fixture.get_report(2).load = LoadHistory { connection_s, health_s: 5, ..HEALTHY_LOAD };
        let counts = fixture.plan_moves(&[]).moves.into_iter().map(|it| it.partitions.len());
        assert_eq!(counts.sum::<usize>(), expected_count, "{connection_s}, {lag_s}");
    }
}

#[test]
fn partitions_that_two_balancers_have_staged_move_once_and_one_stays() {
    let mut fixture = Fixture::new(3);
    fixture.get_report(1).load = SLOW_LOAD;
    let build_range = |last| (PartitionRange { first: Partition(0), last: Partition(last) }, true);
    fixture.get_report(2).staged_ranges = vec![build_range(59)];
    fixture.get_report(3).staged_ranges = vec![build_range(99)];
    assert_eq!(fixture.run_round(&[]), [1, 160, 139]);
}

/// Two balancers have staged the partitions at nodes 2 and 3, and node 2 has got them.
#[test]
#[should_panic(expected = "a lag of 1 s moves partitions")]
fn known_issue_copy_that_was_staged_for_another_node_needs_a_slow_source() {
    let mut fixture = Fixture::new(3);
    let staged_ranges = vec![(PartitionRange { first: Partition(0), last: Partition(9) }, true)];
    fixture.get_report(1).load = SLOW_LOAD;
    fixture.get_report(2).staged_ranges = staged_ranges.clone();
    let plan = fixture.plan_moves(&[]);
    fixture.publish_plan(&plan);
    fixture.complete_moves();
    assert_eq!(fixture.get_report(2).served_ranges.len(), 110);
    fixture.get_report(3).staged_ranges = staged_ranges;
    assert_eq!(fixture.plan_moves(&[]).moves, []);
    fixture.get_report(2).load = LoadHistory { lag_s: 1, health_s: 0, ..HEALTHY_LOAD };
    assert!(fixture.plan_moves(&[]).moves.is_empty(), "a lag of 1 s moves partitions");
}

#[test]
fn two_operators_begin_at_different_partitions_of_a_range() {
    let mut fixture = Fixture::new(2);
    fixture.get_report(1).load = SLOW_LOAD;
    let [first, second] = [0, 1].map(|offset| {
        let (operator, policy) = (OperatorIndex::ALL[offset], Policy::default());
        let mut plan =
            plan_moves(&fixture.cluster, operator, &fixture.reports, &[].into(), &policy);
        plan.stagings.remove(0).intended_move.partitions[0].0
    });
    assert_eq!((first, second), (96, 76));
}

#[test]
fn a_dead_nodes_successor_needs_no_longer_a_health_than_the_silence() {
    let mut fixture = Fixture::new(2);
    fixture.reports.remove(0);
    fixture.get_report(2).load.health_s = 5;
    let policy = Policy { silence_s: 5, ..Policy::default() };
    let plan =
        plan_moves(&fixture.cluster, OPERATOR, &fixture.reports, &[NodeId(1)].into(), &policy);
    assert_eq!(plan.moves.len(), 1);
}

#[test]
fn an_idle_node_takes_a_dead_nodes_partitions_at_once_unless_it_has_none() {
    let mut fixture = Fixture::new(2);
    fixture.get_report(2).load.utilization = 0.0;
    assert_eq!(fixture.run_round(&[1]), [0, 200]);
    fixture.time_s += 7200;
    fixture.complete_moves();
    assert_eq!(fixture.run_round(&[2]), [7, 193]);
}

#[test]
fn a_node_that_has_never_had_a_partition_begins_with_a_small_step() {
    let mut fixture = Fixture::new(3);
    let change = OperatorChange::SetShardMap(ShardMap::distribute(300, &[NodeId(1), NodeId(2)]));
    fixture.cluster = fixture.cluster.change_own_entry(&fixture.setup.keys[0], change).unwrap();
    fixture.complete_moves();
    fixture.get_report(2).is_ready = false;
    assert_eq!(fixture.run_round(&[1]), [143, 150, 7]);
}

#[test]
fn a_slow_node_keeps_the_partitions_that_it_has_taken_from_a_dead_one() {
    let mut fixture = Fixture::new(3);
    fixture.replace_nodes(&[1]);
    fixture.get_report(2).load = SLOW_LOAD;
    fixture.get_report(3).load.utilization = 0.1;
    // As if it had been staged before the loss was listed.
    let lost_partition = fixture.cluster.list_partitions(OPERATOR, NodeId(2))[0];
    fixture
        .get_report(3)
        .staged_ranges
        .push((PartitionRange::from_partition(lost_partition), true));
    fixture.run_round(&[]);
    let partitions = fixture.cluster.list_partitions(OPERATOR, NodeId(2));
    assert!(partitions.len() == 50 && partitions.iter().all(|it| it.0 < 100), "{partitions:?}");
}

#[test]
fn a_node_that_is_hardly_slower_than_its_siblings_must_lag_for_two_minutes() {
    for (lag_s, expected) in [(119, true), (120, false)] {
        let mut fixture = Fixture::new(3);
        fixture.reports.iter_mut().for_each(|report| report.load.utilization = 0.5);
        fixture.get_report(1).load = LoadHistory { lag_s, dropped_fraction: 0.12, ..SLOW_LOAD };
        assert_eq!(fixture.plan_moves(&[]).is_empty(), expected);
    }
}

#[test]
fn a_lag_that_has_ended_with_the_last_move_causes_no_other() {
    let mut fixture = Fixture::new(3);
    fixture.get_report(1).load = LoadHistory { health_s: 4, stability_s: 5, ..SLOW_LOAD };
    assert!(fixture.plan_moves(&[]).is_empty());
}

#[test]
fn no_move_starts_while_no_sibling_has_room() {
    let edits: [fn(&mut NodeReport); 7] = [
        |report| report.load.utilization = 0.7,
        |report| report.load.health_s = 29,
        |report| report.load.stability_s = 1,
        |report| report.load = LoadHistory::default(),
        |report| report.is_ready = false,
        |report| report.disk.available_bytes = 3 << 30,
        |report| report.served_ranges.truncate(99),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        for dead_nodes in [&[][..], &[1]] {
            let mut fixture = Fixture::new(3);
            fixture.get_report(1).load = SLOW_LOAD;
            fixture.reports[1..].iter_mut().for_each(edit);
            assert!(fixture.plan_moves(dead_nodes).is_empty(), "{index}");
        }
    }
}

#[test]
fn a_destination_takes_only_what_its_cpu_and_disk_hold() {
    let mut fixture = Fixture::new(3);
    fixture.get_report(2).load.utilization = 0.68;
    // 1 GiB and a quarter of the database stay free, and a partition of 0.1 GiB counts 1.25 times.
    fixture.get_report(3).disk.available_bytes = 5000 << 20;
    assert_eq!(fixture.run_round(&[1]), [87, 102, 111]);
}

#[test]
fn partitions_return_after_ten_healthy_minutes_unless_the_node_is_still_slow() {
    let mut fixture = Fixture::new(3);
    fixture.get_report(1).load = SLOW_LOAD;
    assert_eq!(fixture.run_round(&[]), [25, 138, 137]);
    assert!(fixture.plan_moves(&[]).is_empty());
    fixture.get_report(1).load = LoadHistory { health_s: 600, utilization: 0.7, ..HEALTHY_LOAD };
    assert!(fixture.plan_moves(&[]).is_empty());
    fixture.complete_moves();
    for expected_count in (29..100).step_by(4).chain([100]) {
        fixture.get_report(1).load.health_s = 600;
        assert_eq!(fixture.run_round(&[])[0], expected_count);
    }
    let placement = fixture.cluster.get_operator(OPERATOR).get_placement().unwrap();
    assert_eq!(placement.moved_ranges, []);
}

#[test]
fn a_partition_is_taken_from_a_dead_node_once_per_guess_window() {
    let mut fixture = Fixture::new(5);
    assert_eq!(fixture.replace_nodes(&[1]), [0, 125, 125, 125, 125]);
    fixture.time_s += 3600;
    assert_eq!(fixture.replace_nodes(&[1, 2])[1], 25);
    let plan = fixture.plan_moves(&[1, 2]);
    assert_eq!((plan.moves.len(), plan.obstacles[&NodeId(2)]), (0, Obstacle::RecentLoss));
    fixture.complete_moves();
    fixture.get_report(1).load.health_s = 600;
    assert!(fixture.plan_moves(&[]).is_empty());
    fixture.time_s += 3600 + 90 + 61;
    fixture.complete_moves();
    assert_eq!(fixture.replace_nodes(&[1, 2])[1], 0);
}

#[test]
fn the_guess_window_begins_only_when_the_takeover_has_ended() {
    let mut fixture = Fixture::new(2);
    let plan = fixture.plan_moves(&[1]);
    fixture.publish_plan(&plan);
    let report = fixture.get_report(2);
    report.awaited_ranges =
        vec![ShardRange { first: Partition(99), last: Partition(99), node: NodeId(1) }];
    report.time.0 += 7_200_000;
    let placement = fixture.plan_moves(&[1]).build_placement(&fixture.cluster, OPERATOR).unwrap();
    assert_eq!((placement.loss_time_s, placement.lost_ranges.len()), (1_007_200, 1));
}

#[test]
fn nodes_that_have_just_started_or_resumed_replace_no_dead_one() {
    let mut fixture = Fixture::new(3);
    fixture.reports.iter_mut().for_each(|report| report.load.connection_s = 299);
    assert_eq!(fixture.plan_moves(&[1]).moves, []);
}

#[test]
fn a_move_to_a_node_that_is_silent_or_cannot_forward_is_cancelled() {
    let edits: [fn(&mut Fixture); 2] = [
        |fixture| fixture.reports.truncate(1),
        |fixture| fixture.get_report(2).unreachable_nodes.push(NodeId(1)),
    ];
    for edit in edits {
        let mut fixture = Fixture::new(2);
        fixture.get_report(1).load = SLOW_LOAD;
        fixture.stage_partitions(true);
        let plan = fixture.plan_moves(&[]);
        fixture.publish_plan(&plan);
        assert_eq!(fixture.plan_moves(&[]).moves, []);
        edit(&mut fixture);
        let plan = fixture.plan_moves(&[]);
        fixture.publish_plan(&plan);
        assert_eq!(fixture.cluster.list_partitions(OPERATOR, NodeId(1)).len(), 100);
    }
}

#[test]
fn nothing_moves_during_an_administrators_resharding() {
    let mut fixture = Fixture::new(4);
    fixture.get_report(1).load = SLOW_LOAD;
    let range = ShardRange { first: Partition(200), last: Partition(200), node: NodeId(3) };
    fixture.get_report(2).awaited_ranges.push(range);
    let plan = fixture.plan_moves(&[]);
    assert_eq!((plan.is_empty(), plan.obstacles[&NodeId(1)]), (true, Obstacle::Resharding));
}
