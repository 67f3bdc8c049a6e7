//! Copies that precede a balancer's move. Node 2 of operator 5 stages a partition of node 1.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt as _;
use futures::future::{join, select};
use splitpass_node::balance::{LoadSample, Policy};
use splitpass_node::records::LoginRecord;
use splitpass_node::takeover::RecoveryStatistics;
use splitpass_node::{Node, takeover};
use splitpass_protocol::NodeId;
use splitpass_protocol::cluster::{Placement, ShardRange};
use splitpass_protocol::encoding::decode;
use splitpass_protocol::store::{Store as _, Table};
use splitpass_sim::balancer::{LoadModel, SimulatedBalancer};
use splitpass_sim::{Host, NodeName, SimulationConfig};

use super::*;
use crate::support::{SECOND, decode_peer_call, drop_peer_requests};

/// The one that a slow node 1 gives up.
const PARTITION: Partition = Partition(1);
const LAGGING_SAMPLE: LoadSample =
    LoadSample { served_count: 1, dropped_count: 1, queueing_delay: SECOND, utilization: 1.0 };

/// Returns a cluster with `record_count` records in [`PARTITION`], and those records.
fn start_cluster(record_count: usize) -> (Fixture, Vec<Record>) {
    let config = SimulationConfig { node_counts: [1, 1, 1, 1, 2], ..SimulationConfig::default() };
    let fixture = Fixture::with_config(0, config);
    let records = build_records_with(&fixture, record_count, |account| {
        account.0[0] = account.0[0] % 64 + 64;
    });
    preload(&fixture, &ALL_OPERATORS, &records);
    (fixture, records)
}

fn get_node(fixture: &Fixture, id: u16) -> Arc<Node> {
    fixture.get_node(NodeName::new(5, id))
}

fn get_recovery(fixture: &Fixture, id: u16) -> RecoveryStatistics {
    get_node(fixture, id).get_recovery_statistics()
}

fn publish_move(fixture: &Fixture) {
    let range = ShardRange { first: PARTITION, last: PARTITION, node: NodeId(2) };
    let placement = Placement { moved_ranges: vec![range], ..Placement::default() };
    let keys = fixture.get_keys(get_operator(5));
    let cluster = fixture.get_cluster().set_placement(&keys, &placement);
    fixture.publish_cluster(cluster.expect("it is valid"));
}

fn wait_until(fixture: &Fixture, timeout: Duration, condition: impl FnMut() -> bool) {
    assert!(fixture.block_on(fixture.wait_until(timeout, condition)), "not within {timeout:?}");
}

fn is_moved(fixture: &Fixture) -> bool {
    get_node(fixture, 2).list_served_partitions().contains(&PARTITION)
}

/// Returns, by operator, how many requests for pages or attestations it gets from now on.
fn count_page_requests(fixture: &Fixture) -> Arc<[AtomicUsize; 5]> {
    let request_counts = Arc::new([(); 5].map(|()| AtomicUsize::new(0)));
    let counts = Arc::clone(&request_counts);
    fixture.network.set_interceptor(move |network, call| {
        use repair::PeerRequest::{AttestRecords, ListRecords};
        if let Some((_, PeerRequest::Repair(ListRecords { .. } | AttestRecords { .. }))) =
            decode_peer_call(&call)
        {
            counts[call.destination.operator.to_offset()].fetch_add(1, Relaxed);
        }
        network.transmit(call)
    });
    request_counts
}

#[test]
fn clients_stay_with_a_slow_node_until_the_copy_is_complete_and_it_sends_no_page() {
    let (fixture, _) = start_cluster(8000);
    let (model, request_counts) = (LoadModel::default(), count_page_requests(&fixture));
    model.set_slowdown(get_name(5), 5.0);
    let policy = Policy { copy_rate: 100, ..Policy::default() };
    let balancer = SimulatedBalancer::new(&fixture, get_operator(5), Host::Client, policy);
    let count_fetched = || get_node(&fixture, 2).get_repair_statistics().fetched_count;
    let has_placement = || {
        get_node(&fixture, 2).get_cluster().get_operator(get_operator(5)).get_placement().is_some()
    };
    let check_move = async {
        assert!(fixture.wait_until(40 * SECOND, || count_fetched() > 0).await);
        let start_time = fixture.scheduler.get_elapsed_time();
        assert!(fixture.wait_until(30 * SECOND, has_placement).await);
        // Four sources send 17 slices, at 100 records a second.
        assert!(fixture.scheduler.get_elapsed_time() - start_time >= 15 * SECOND);
        let fetched_count = count_fetched();
        assert!(fetched_count >= 8000, "{fetched_count}");
        assert!(fixture.wait_until(3 * SECOND, || is_moved(&fixture)).await);
        assert_eq!(count_fetched(), fetched_count);
    };
    let background = join(balancer.watch_nodes(), model.sample_nodes(&fixture));
    fixture.block_on(select(check_move.boxed_local(), background.boxed_local()));
    assert_eq!(request_counts.each_ref().map(|count| count.load(Relaxed)), [5, 4, 4, 4, 0]);
}

#[test]
fn writes_between_the_copy_and_the_switch_reach_the_new_owner() {
    let (fixture, records) = start_cluster(1000);
    get_node(&fixture, 2).stage_partitions(&[PARTITION], 10_000).expect("it is valid");
    fixture.advance_time(5 * SECOND);
    announce_deletions(&fixture, &ALL_OPERATORS, &records[..10]);
    assert!(!is_moved(&fixture) && get_recovery(&fixture, 2).staged_partition_count == 1);
    // The followers would otherwise supply the writes after the takeover.
    fixture.drop_peer_requests(|_, request| {
        matches!(request, PeerRequest::Repair(repair::PeerRequest::ReadFeed { .. }))
    });
    publish_move(&fixture);
    wait_until(&fixture, 3 * SECOND, || is_moved(&fixture));
    let version_sums = [1, 2].map(|id| get_node(&fixture, id).get_repair_statistics().version_sum);
    assert_eq!(version_sums.iter().sum::<u64>(), get_statistics(&fixture, 1).version_sum);
}

#[test]
fn a_copy_that_is_not_used_is_deleted_after_two_minutes_or_a_restart() {
    for is_restarted in [false, true] {
        let (fixture, _) = start_cluster(1000);
        let count_records = || get_node(&fixture, 2).count_stored_records();
        let own_count = count_records();
        get_node(&fixture, 2).stage_partitions(&[PARTITION], 10_000).expect("it is valid");
        fixture.advance_time(110 * SECOND);
        assert!(count_records() >= own_count + 1000);
        if is_restarted {
            fixture.restart(NodeName::new(5, 2));
        }
        let timeout = if is_restarted { 5 * SECOND } else { 20 * SECOND };
        wait_until(&fixture, timeout, || count_records() == own_count);
        assert_eq!(get_recovery(&fixture, 2).abandoned_copy_count, u64::from(!is_restarted));
    }
}

#[test]
fn a_lagging_source_sends_one_slice_in_five_seconds_unless_most_lag() {
    for (lagging_operators, is_spared) in [(1..=2, true), (1..=3, false)] {
        let (fixture, _) = start_cluster(16_000);
        let request_counts = count_page_requests(&fixture);
        get_node(&fixture, 2).stage_partitions(&[PARTITION], 1000).expect("it is valid");
        for _ in 0..6 {
            for operator in lagging_operators.clone() {
                fixture.get_node(get_name(operator)).record_load(LAGGING_SAMPLE);
            }
            fixture.advance_time(SECOND);
        }
        let counts = request_counts.each_ref().map(|count| count.load(Relaxed));
        assert!((counts[0] <= 2) == is_spared && counts[3] >= 8, "{counts:?}");
    }
}

/// Only the fenced node has the approvals and some attempts, and staging would mark them as lost.
#[test]
fn a_fenced_node_stages_nothing_of_what_its_successor_still_needs() {
    let (fixture, _) = start_cluster(10);
    let is_state_lost = Arc::new(std::sync::atomic::AtomicBool::new(false));
    drop_peer_requests(&fixture, |_, _, request| {
        matches!(request, PeerRequest::Takeover(takeover::PeerRequest::Succeed { .. }))
    });
    publish_move(&fixture);
    wait_until(&fixture, 5 * SECOND, || get_recovery(&fixture, 1).fenced_partition_count == 1);
    get_node(&fixture, 1).stage_partitions(&[PARTITION], 1000).expect("it is valid");
    assert_eq!(get_recovery(&fixture, 1).staged_partition_count, 0);

    let flag = Arc::clone(&is_state_lost);
    fixture.network.set_interceptor(move |network, call| {
        let Some((_, PeerRequest::Takeover(takeover::PeerRequest::Succeed { .. }))) =
            decode_peer_call(&call)
        else {
            return network.transmit(call);
        };
        let flag = Arc::clone(&flag);
        let check_response = move |result: &Result<Vec<u8>, _>| {
            flag.fetch_or(result.as_ref().is_ok_and(|bytes| bytes[0] == 0), Relaxed);
        };
        network.transmit(call).inspect(check_response).boxed()
    });
    wait_until(&fixture, 60 * SECOND, || is_moved(&fixture));
    assert!(!is_state_lost.load(Relaxed), "the predecessor refused to give its state");
}

#[test]
fn a_node_that_has_lagged_deletes_a_thousand_records_a_second() {
    for (has_lagged, expected_s) in [(false, 0..3), (true, 7..11)] {
        let (fixture, _) = start_cluster(8000);
        if has_lagged {
            get_node(&fixture, 1).record_load(LAGGING_SAMPLE);
        }
        publish_move(&fixture);
        wait_until(&fixture, 20 * SECOND, || is_moved(&fixture));
        let start_time = fixture.scheduler.get_elapsed_time();
        wait_until(&fixture, 20 * SECOND, || {
            get_recovery(&fixture, 1).outgoing_partition_count == 0
        });
        let duration = fixture.scheduler.get_elapsed_time() - start_time;
        assert!(expected_s.contains(&duration.as_secs()), "{duration:?}");
    }
}

fn has_credential(fixture: &Fixture, id: u16, record: &Record) -> bool {
    let disk = fixture.get_disk(NodeName::new(5, id));
    let row = disk.get(Table::Logins, &record.account.0).expect("the disk works");
    row.is_some_and(|row| decode::<LoginRecord>(&row).expect("it is valid").account.is_some())
}

/// The scrub needs the rest of the time within which a credential must be erased.
#[test]
fn a_staged_copy_loses_a_deleted_credential_within_half_a_minute() {
    let (fixture, records) = start_cluster(1000);
    get_node(&fixture, 2).stage_partitions(&[PARTITION], 10_000).expect("it is valid");
    fixture.advance_time(15 * SECOND);
    assert!(has_credential(&fixture, 2, &records[0]));
    announce_deletions(&fixture, &ALL_OPERATORS, &records[..1]);
    wait_until(&fixture, 30 * SECOND, || !has_credential(&fixture, 2, &records[0]));
    assert!(has_credential(&fixture, 2, &records[1]));
}

#[test]
fn a_copy_that_awaits_its_deletion_loses_a_deleted_credential_and_gains_no_record() {
    let (fixture, records) = start_cluster(40_000);
    get_node(&fixture, 1).record_load(LAGGING_SAMPLE);
    publish_move(&fixture);
    wait_until(&fixture, 60 * SECOND, || is_moved(&fixture));
    wait_until(&fixture, 10 * SECOND, || !has_credential(&fixture, 1, &records[0]));
    let deleted_records = [records[0].clone(), records[39_999].clone()];
    assert!(has_credential(&fixture, 1, &deleted_records[1]));
    announce_deletions(&fixture, &[1, 2, 3, 4], &deleted_records);
    wait_until(&fixture, 30 * SECOND, || !has_credential(&fixture, 1, &deleted_records[1]));
    let row = fixture.get_disk(get_name(5)).get(Table::Records, &records[0].account.0);
    assert_eq!(row, Ok(None));
}

/// The new owner is down, so the copy stays.
#[test]
fn a_moved_copy_loses_a_credential_that_was_deleted_during_its_nodes_downtime() {
    let (fixture, records) = start_cluster(4200);
    drop_peer_requests(&fixture, |sender, receiver, request| {
        (sender, receiver) == (get_name(5), NodeName::new(5, 2))
            && matches!(request, PeerRequest::Takeover(takeover::PeerRequest::Probe(..)))
    });
    publish_move(&fixture);
    wait_until(&fixture, 60 * SECOND, || is_moved(&fixture));
    fixture.crash(get_name(5));
    fixture.crash(NodeName::new(5, 2));
    // One page of a feed has 4,096 entries.
    announce_deletions(&fixture, &[1, 2, 3, 4], &records[..4100]);
    fixture.start(get_name(5));
    wait_until(&fixture, 60 * SECOND, || !has_credential(&fixture, 1, &records[0]));
    assert!(has_credential(&fixture, 1, &records[4100]));
}

#[test]
fn a_slow_deletion_does_not_delay_the_repair_of_a_corrupt_row() {
    let (fixture, _) = start_cluster(16_000);
    let kept_records = build_records_with(&fixture, 1, |account| account.0[0] %= 64);
    preload(&fixture, &ALL_OPERATORS, &kept_records);
    get_node(&fixture, 1).record_load(LAGGING_SAMPLE);
    publish_move(&fixture);
    wait_until(&fixture, 20 * SECOND, || is_moved(&fixture));
    wait_until(&fixture, 5 * SECOND, || get_node(&fixture, 1).count_stored_records() < 15_000);
    let (disk, key) = (fixture.get_disk(get_name(5)), &kept_records[0].account.0);
    disk.corrupt_row(Table::Logins, key);
    assert!(disk.get(Table::Logins, key).is_err());
    wait_until(&fixture, 5 * SECOND, || disk.get(Table::Logins, key).is_ok_and(|it| it.is_some()));
}

#[test]
fn a_switch_does_not_wait_for_the_copies_of_other_partitions() {
    let (fixture, _) = start_cluster(1000);
    let other_records = build_records_with(&fixture, 4000, |account| account.0[0] %= 64);
    preload(&fixture, &ALL_OPERATORS, &other_records);
    get_node(&fixture, 2).stage_partitions(&[PARTITION], 10_000).expect("it is valid");
    fixture.advance_time(3 * SECOND);
    get_node(&fixture, 2).stage_partitions(&[Partition(0)], 10).expect("it is valid");
    fixture.advance_time(3 * SECOND);
    publish_move(&fixture);
    wait_until(&fixture, 3 * SECOND, || is_moved(&fixture));
    assert_eq!(get_recovery(&fixture, 2).staged_partition_count, 1);
}
