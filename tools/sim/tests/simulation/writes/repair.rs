//! Feeds, range digests, pulls of one account, offers and partition copies.

mod download;
mod staging;

use std::time::Duration;

use splitpass_node::PeerRequest;
use splitpass_node::records::{BucketRange, Record, Summary};
use splitpass_node::repair::{self, MAX_RECORDS_PER_MESSAGE, RepairStatistics};
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{AccountId, Partition};

use super::fixture::*;

/// Returns certified first versions of `count` random accounts, ascending. They share one credential,
/// whose shares therefore do not open.
fn build_records(fixture: &Fixture, count: usize) -> Vec<Record> {
    build_records_with(fixture, count, |_| {})
}

fn build_records_with(
    fixture: &Fixture,
    count: usize,
    edit_account: impl Fn(&mut AccountId),
) -> Vec<Record> {
    let WriteValue::Register { credential, recovery_key } = &fixture.registration.value else {
        unreachable!("the fixture's first write is a registration")
    };
    let build_record = |_| {
        let mut account = AccountId(fixture.scheduler.sample(rand::RngExt::random));
        edit_account(&mut account);
        let sign = |vote: &_| fixture.sign([1, 2, 3], vote);
        Record::certify_registration(account, credential.clone(), *recovery_key, sign)
    };
    let mut records: Vec<_> = (0..count).flat_map(build_record).collect();
    records.sort_by_key(|record| record.account);
    records
}

fn preload(fixture: &Fixture, operators: &[u8], records: &[Record]) {
    for page in records.chunks(MAX_RECORDS_PER_MESSAGE) {
        for operator in operators {
            assert_eq!(fixture.offer(*operator, page), Ok(page.len() as u32));
        }
    }
}

/// Deletes the accounts of `records` at `operators`, which adds them to those operators' feeds.
fn announce_deletions(fixture: &Fixture, operators: &[u8], records: &[Record]) {
    for record in records {
        let tombstone = fixture.certify(record, Some(&WriteValue::Delete([0; 16])), [1, 2, 3]);
        for operator in operators {
            let request = repair::PeerRequest::Announce(Box::new(tombstone.clone()));
            assert!(fixture.call_repair(*operator, request).is_ok());
        }
    }
}

fn get_statistics(fixture: &Fixture, operator: u8) -> RepairStatistics {
    fixture.get_node(get_name(operator)).get_repair_statistics()
}

fn get_summaries(fixture: &Fixture, operator: u8) -> Option<Vec<Summary>> {
    let partition_count = fixture.get_cluster().get_settings().partition_count;
    let ranges =
        (0..partition_count).map(|it| BucketRange::from_partition(Partition(it), partition_count));
    match fixture.call_repair(operator, repair::PeerRequest::GetSummaries(ranges.collect())) {
        Ok(repair::PeerResponse::Summaries(summaries)) => Some(summaries),
        _ => None,
    }
}

fn wait_until_equal(fixture: &Fixture, timeout_s: u32) {
    let is_equal = (0..timeout_s).any(|_| {
        fixture.advance_time(Duration::from_secs(1));
        let summaries = ALL_OPERATORS.map(|operator| get_summaries(fixture, operator));
        summaries.iter().all(|it| it.is_some() && *it == summaries[0])
    });
    assert!(is_equal, "the operators' records differ after {timeout_s} s");
}

fn is_comparison(request: &PeerRequest) -> bool {
    matches!(request, PeerRequest::Repair(repair::PeerRequest::GetSummaries(_)))
}

#[test]
fn feeds_alone_repair_a_restarted_operator_with_one_fetch_per_missed_write() {
    let fixture = Fixture::new(0);
    let records = build_records(&fixture, 6000);
    preload(&fixture, &ALL_OPERATORS, &records);
    fixture.drop_peer_requests(|_, request| is_comparison(request));
    fixture.advance_time(Duration::from_secs(5));
    fixture.crash(get_name(5));
    // More than one page of the feed, so that the stored cursor is needed.
    announce_deletions(&fixture, &[1, 2, 3, 4], &records[..5000]);
    fixture.start(get_name(5));
    wait_until_equal(&fixture, 5);
    let statistics = get_statistics(&fixture, 5);
    assert_eq!((statistics.adopted_count, statistics.fetched_count), (5000, 5000));
}

#[test]
fn digests_find_records_that_no_feed_lists() {
    let fixture = Fixture::new(0);
    let records = build_records(&fixture, 6000);
    let (common, scattered): (Vec<_>, Vec<_>) =
        records.into_iter().partition(|it| it.account.0[9] > 3);
    preload(&fixture, &ALL_OPERATORS, &common);
    // Each operator is ahead of the others in some ranges and behind in others.
    for (record, operator) in std::iter::zip(&scattered, ALL_OPERATORS.into_iter().cycle()) {
        preload(&fixture, &[operator], std::slice::from_ref(record));
    }
    wait_until_equal(&fixture, 30);
    for operator in ALL_OPERATORS {
        let statistics = get_statistics(&fixture, operator);
        assert_eq!(statistics.record_count, 6001);
        assert!(statistics.fetched_count <= 2 * scattered.len() as u64, "{statistics:?}");
    }
}

#[test]
fn preload_is_idempotent_and_causes_no_repair() {
    let fixture = Fixture::new(0);
    fixture.advance_time(Duration::from_secs(10));
    let comparison_count = get_statistics(&fixture, 1).comparison_count;
    let records = build_records(&fixture, 1000);
    preload(&fixture, &ALL_OPERATORS, &records);
    assert_eq!(fixture.offer(1, &records), Ok(0));
    fixture.advance_time(Duration::from_secs(60));
    let statistics = get_statistics(&fixture, 1);
    assert_eq!((statistics.comparison_count, statistics.fetched_count), (comparison_count, 0));

    fixture.restart(get_name(1));
    fixture.block_on(fixture.wait_until_ready());
    let summaries = get_summaries(&fixture, 1).expect("the node is ready");
    assert_eq!(summaries.iter().map(|summary| summary.record_count).sum::<u64>(), 1001);
    assert_eq!(get_statistics(&fixture, 1).unreadable_share_count, 1000);
}

#[test]
fn oversized_and_unsorted_offers_are_refused() {
    let fixture = Fixture::new(0);
    let records = build_records(&fixture, MAX_RECORDS_PER_MESSAGE + 1);
    let duplicates = [records[0].clone(), records[0].clone()];
    for offer in [&records[..], &[records[1].clone(), records[0].clone()], &duplicates] {
        assert!(matches!(fixture.offer(1, offer), Err(Refusal::InvalidRequest(_))));
    }
    assert_eq!(get_statistics(&fixture, 1).record_count, 1);
}

#[test]
fn rebuild_fetches_each_record_once() {
    let fixture = Fixture::new(0);
    let records = build_records(&fixture, 6000);
    preload(&fixture, &ALL_OPERATORS, &records);
    announce_deletions(&fixture, &ALL_OPERATORS, &records[..50]);
    fixture.wipe(get_name(5));
    fixture.start(get_name(5));
    fixture.block_on(fixture.wait_until_ready());
    assert_eq!(get_summaries(&fixture, 5), get_summaries(&fixture, 1));
    assert_eq!(get_statistics(&fixture, 5).fetched_count, 6001);
}

#[test]
fn login_repairs_stale_operators_when_feeds_and_digests_do_not() {
    let fixture = Fixture::new(0);
    fixture.partition(&[get_name(4), get_name(5)]);
    fixture.change_password(&[1, 2, 3], NEW_PASSWORD);
    fixture.drop_peer_requests(|_, request| {
        is_comparison(request)
            || matches!(request, PeerRequest::Repair(repair::PeerRequest::ReadFeed { .. }))
    });
    fixture.advance_time(Duration::from_secs(5));
    fixture.network.heal();
    fixture.advance_time(SETTLEMENT_TIMEOUT);
    assert_eq!(fixture.read_record(5).state.version, 1);
    assert_eq!(fixture.log_in(&[3, 4, 5], NEW_PASSWORD).map(drop), Ok(()));
}

#[test]
fn stale_acceptors_fetch_the_predecessor_from_the_proposer() {
    let fixture = Fixture::new(0);
    fixture.partition(&[get_name(4), get_name(5)]);
    fixture.change_password(&[1, 2, 3], OTHER_PASSWORD);
    fixture.crash(get_name(1));
    fixture.crash(get_name(2));
    fixture.drop_peer_requests(|receiver, request| {
        use repair::PeerRequest::GetNewerRecord;
        receiver == 3
            && matches!(request, PeerRequest::Repair(it) if !matches!(it, GetNewerRecord { .. }))
    });
    fixture.advance_time(Duration::from_millis(100));
    fixture.network.heal();
    fixture.change_password(&[3], NEW_PASSWORD);
}

#[test]
fn lost_fetch_of_one_record_is_repeated_within_seconds() {
    let fixture = Fixture::new(0);
    let records = build_records(&fixture, 1);
    preload(&fixture, &ALL_OPERATORS, &records);
    fixture.advance_time(Duration::from_secs(5));
    fixture.drop_peer_requests(|_, request| {
        matches!(request, PeerRequest::Repair(repair::PeerRequest::GetRecords(_)))
    });
    announce_deletions(&fixture, &[1, 2, 3, 4], &records);
    fixture.advance_time(Duration::from_secs(3));
    assert_ne!(get_summaries(&fixture, 5), get_summaries(&fixture, 1));
    fixture.network.clear_interceptor();
    wait_until_equal(&fixture, 4);
}
