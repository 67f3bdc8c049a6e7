//! Large copies across a wide-area network: downloads from all sources at once, and long feeds.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use futures::future::join_all;
use splitpass_node::records::Attestation;
use splitpass_node::repair::PeerResponse;
use splitpass_protocol::encoding::{decode, encode, hash_with_domain};
use splitpass_protocol::statement::Certified;
use splitpass_sim::NetworkConditions;

use super::*;
use crate::support::{SECOND, decode_peer_call};

type RepairResult = Result<PeerResponse, Refusal>;

/// Starts a cluster with round trips of 100 ms, whose operators all hold the returned records.
fn start_preloaded_cluster(record_count: usize) -> (Fixture, Vec<Record>) {
    let fixture = Fixture::new(0);
    let records = build_records(&fixture, record_count);
    preload(&fixture, &ALL_OPERATORS, &records);
    let (minimum_delay, maximum_delay) = (SECOND / 20, SECOND / 20);
    let conditions = NetworkConditions { minimum_delay, maximum_delay, ..Default::default() };
    fixture.network.set_conditions(conditions);
    (fixture, records)
}

/// Lets `edit_response` change each response to a repair request, given its sender.
fn edit_responses(
    fixture: &Fixture,
    edit_response: impl Fn(u8, &repair::PeerRequest, &mut RepairResult) + Send + Sync + 'static,
) {
    let edit_response = Arc::new(edit_response);
    fixture.network.set_interceptor(move |network, call| {
        let Some((_, PeerRequest::Repair(request))) = decode_peer_call(&call) else {
            return network.transmit(call);
        };
        let (sender, edit_response) = (call.destination.operator.get(), Arc::clone(&edit_response));
        let edit_bytes = move |bytes: Vec<u8>| {
            let mut response = decode(&bytes).expect("it is valid");
            edit_response(sender, &request, &mut response);
            encode(&response)
        };
        network.transmit(call).map(|result| result.map(edit_bytes)).boxed()
    });
}

/// Wipes operator 5, and returns its statistics once it has the others' summaries.
fn rebuild_within(fixture: &Fixture, timeout: Duration) -> RepairStatistics {
    fixture.wipe(get_name(5));
    fixture.start(get_name(5));
    let is_ready = || fixture.get_node(get_name(5)).is_ready();
    assert!(fixture.block_on(fixture.wait_until(timeout, is_ready)), "not ready in {timeout:?}");
    assert_eq!(get_summaries(fixture, 5), get_summaries(fixture, 4));
    get_statistics(fixture, 5)
}

/// Returns the numbers of pages that operators 1 to 4 send from now on.
fn count_pages(fixture: &Fixture) -> Arc<[AtomicUsize; 4]> {
    let page_counts = Arc::new([(); 4].map(|()| AtomicUsize::new(0)));
    let counts = Arc::clone(&page_counts);
    edit_responses(fixture, move |sender, request, _| {
        if matches!(request, repair::PeerRequest::ListRecords { .. }) {
            counts[usize::from(sender) - 1].fetch_add(1, Relaxed);
        }
    });
    page_counts
}

#[test]
fn download_yields_to_a_backlog_at_either_end_and_to_a_growing_round_trip() {
    let (fixture, _) = start_preloaded_cluster(40_000);
    let page_counts = count_pages(&fixture);
    fixture.get_node(get_name(1)).set_backlogged(true);
    rebuild_within(&fixture, 5 * SECOND);
    assert!(page_counts[0].load(Relaxed) <= 5, "{page_counts:?}");
    fixture.get_node(get_name(1)).set_backlogged(false);

    let measure_rate = |begin_congestion: &dyn Fn()| {
        fixture.wipe(get_name(5));
        fixture.start(get_name(5));
        let count_fetched = || get_statistics(&fixture, 5).fetched_count;
        assert!(fixture.block_on(fixture.wait_until(SECOND, || count_fetched() > 0)));
        begin_congestion();
        fixture.advance_time(2 * SECOND);
        let previous_count = count_fetched();
        fixture.advance_time(4 * SECOND);
        (count_fetched() - previous_count) / 4
    };
    let rate = measure_rate(&|| fixture.get_node(get_name(5)).set_backlogged(true));
    assert!((1000..3000).contains(&rate), "{rate}");
    let (minimum_delay, maximum_delay) = (SECOND / 14, SECOND / 14);
    let conditions = NetworkConditions { minimum_delay, maximum_delay, ..Default::default() };
    let rate = measure_rate(&|| fixture.network.set_conditions(conditions));
    assert!((1000..3000).contains(&rate), "{rate}");
}

#[test]
fn all_sources_send_pages_at_once_and_attestations_replace_verification() {
    let (fixture, _) = start_preloaded_cluster(24_000);
    let page_counts = count_pages(&fixture);
    let statistics = rebuild_within(&fixture, 3 * SECOND);
    assert_eq!((statistics.fetched_count, statistics.attested_count), (24_001, 24_001));
    assert!(page_counts.iter().all(|count| count.load(Relaxed) >= 10), "{page_counts:?}");
}

#[test]
fn certificates_are_verified_if_two_sources_cannot_attest() {
    let (fixture, _) = start_preloaded_cluster(6000);
    for (old_operators, attests_most) in [(1..=1, true), (1..=2, false)] {
        edit_responses(&fixture, move |sender, request, response| {
            if matches!(request, repair::PeerRequest::AttestRecords { .. })
                && old_operators.contains(&sender)
            {
                *response = Err(Refusal::InvalidRequest("unknown variant".to_owned()));
            }
        });
        let RepairStatistics { fetched_count, attested_count, .. } =
            rebuild_within(&fixture, 2 * SECOND);
        assert_eq!((fetched_count, attested_count > 0), (6001, attests_most));
    }
}

#[test]
fn sources_that_omit_records_or_stall_delay_a_rebuild_by_seconds() {
    let (fixture, _) = start_preloaded_cluster(6000);
    edit_responses(&fixture, |sender, _, response| {
        if let (1 | 2, Ok(PeerResponse::Records { records, is_complete: true })) =
            (sender, response)
        {
            records.truncate(records.len() * usize::from(sender - 1) * 3 / 4);
        }
    });
    rebuild_within(&fixture, 10 * SECOND);

    fixture.drop_peer_requests(|receiver, request| {
        use repair::PeerRequest::{AttestRecords, ListRecords};
        receiver == 1
            && matches!(request, PeerRequest::Repair(ListRecords { .. } | AttestRecords { .. }))
    });
    rebuild_within(&fixture, 20 * SECOND);
}

/// Returns how many records with a forged certificate operator 5 adopts, if operators 1 to 3 send such
/// records, and each attests them with the keys of its entry in `signers`, or else honestly.
fn count_adopted_forgeries(signers: [Option<u8>; 3]) -> usize {
    let (fixture, records) = start_preloaded_cluster(4000);
    let forge_certificate = |record: &mut Record| {
        record.write_certificate.iter_mut().for_each(|it| it.signatures[0].signature.0[0] ^= 1);
    };
    let mut forged = [&records[..], &[fixture.read_record(1)]].concat();
    forged.sort_by_key(|record| record.account);
    forged.iter_mut().for_each(forge_certificate);
    let cluster = fixture.get_cluster();
    let keys = signers.map(|signer| signer.map(|it| fixture.get_keys(get_name(it).operator)));
    edit_responses(&fixture, move |sender, request, response| match (request, response) {
        (repair::PeerRequest::ListRecords { .. }, Ok(PeerResponse::Records { records, .. }))
            if sender <= 2 =>
        {
            records.iter_mut().for_each(forge_certificate);
        }
        (repair::PeerRequest::AttestRecords { ranges, .. }, response) => {
            let Some(Some(keys)) = keys.get(usize::from(sender) - 1) else { return };
            let page = forged.iter().filter(|it| ranges[0].get_accounts().contains(&it.account));
            let page = Vec::from_iter(page.map(|it| {
                (it.account, it.state.compute_digest(), it.write_certificate, it.abort_certificate)
            }));
            let hash_chunk = |chunk| hash_with_domain("splitpass/7/attested-records", &chunk);
            let attestation = Attestation(page.chunks(32).map(hash_chunk).collect());
            let signature = keys.sign(&cluster, &attestation);
            *response = Ok(PeerResponse::Attestation(attestation, signature));
        }
        _ => {}
    });
    fixture.wipe(get_name(5));
    fixture.start(get_name(5));
    fixture.advance_time(10 * SECOND);
    let count_forgeries = |page: &[Record]| {
        let request = repair::PeerRequest::GetRecords(page.iter().map(|it| it.account).collect());
        let Ok(PeerResponse::Records { records, .. }) = fixture.call_repair(5, request) else {
            panic!("operator 5 does not return its records");
        };
        std::iter::zip(page, records).filter(|(expected, stored)| *expected != stored).count()
    };
    records.chunks(MAX_RECORDS_PER_MESSAGE).map(count_forgeries).sum()
}

#[test]
fn forged_certificate_needs_the_signing_keys_of_three_operators() {
    assert_eq!(count_adopted_forgeries([Some(1), Some(2), None]), 0);
    assert_eq!(count_adopted_forgeries([Some(1), Some(2), Some(2)]), 0);
    assert!(count_adopted_forgeries([Some(1), Some(2), Some(3)]) > 0);
}

#[test]
fn attested_offer_needs_three_distinct_signers_and_covers_only_its_records() {
    let fixture = Fixture::new(0);
    let mut records = build_records(&fixture, 40);
    // Only an attestation lets these records in.
    records.iter_mut().for_each(|record| record.state.version += 1);
    let offer = |attested: &[Record], signers: [u8; 3]| {
        let statement = Attestation::from_records(attested);
        let attestation = Certified { signatures: fixture.sign(signers, &statement), statement };
        let request = repair::PeerRequest::OfferAttested(records.clone(), attestation);
        (fixture.call_repair(5, request).is_ok(), get_statistics(&fixture, 5).attested_count)
    };
    assert_eq!(offer(&records, [1, 2, 2]), (false, 0));
    assert_eq!(offer(&records[1..], [1, 2, 3]), (false, 0));
    assert_eq!(offer(&records[..39], [1, 2, 3]), (false, 32));
    assert_eq!(offer(&records, [1, 2, 3]), (true, 40));
}

#[test]
fn backlogged_operator_fetches_missed_writes_at_5000_a_second() {
    let (fixture, records) = start_preloaded_cluster(16_384);
    fixture.advance_time(5 * SECOND);
    fixture.partition(&[get_name(5)]);
    let delete_account = |it| fixture.certify(it, Some(&WriteValue::Delete([0; 16])), [1, 2, 3]);
    let announce = |tombstone: Record| {
        let request = PeerRequest::Repair(repair::PeerRequest::Announce(Box::new(tombstone)));
        let (node, request) = (fixture.get_node(get_name(1)), encode(&request));
        async move { node.handle_peer_request(get_name(2).operator, &request).await }
    };
    fixture.block_on(join_all(records.iter().map(delete_account).map(announce)));
    fixture.advance_time(10 * SECOND);

    fixture.get_node(get_name(5)).set_backlogged(true);
    fixture.network.heal();
    let is_current =
        || get_statistics(&fixture, 5).version_sum == get_statistics(&fixture, 1).version_sum;
    assert!(!is_current());
    // A request that the partition has dropped first times out, which takes up to 3 s.
    assert!(fixture.block_on(fixture.wait_until(3 * SECOND + 16_384 * SECOND / 5000, is_current)));
}

#[test]
fn abandoned_requests_do_not_postpone_a_backlogged_nodes_bulk_work() {
    let fixture = Fixture::new(0);
    let node = fixture.get_node(get_name(5));
    node.set_backlogged(true);
    let request = repair::PeerRequest::GetRecords(vec![AccountId([0; 32])]);
    let bytes = encode(&PeerRequest::Repair(request.clone()));
    fixture.block_on(async {
        for _ in 0..10_000 {
            let response = node.handle_peer_request(get_name(1).operator, &bytes);
            assert!(response.now_or_never().is_none());
        }
    });
    let start_time = fixture.scheduler.get_elapsed_time();
    assert!(fixture.call_repair(5, request).is_ok());
    assert!(fixture.scheduler.get_elapsed_time() < start_time + SECOND);
}

/// Attestations are useless unless most operators store the same certificate for a write.
#[test]
fn accounts_that_clients_registered_across_uneven_links_are_attested() {
    let fixture = Fixture::with_settings(0, |settings| settings.partition_count = 1);
    let (minimum_delay, maximum_delay) = (SECOND / 200, SECOND / 15);
    let conditions = NetworkConditions { minimum_delay, maximum_delay, ..Default::default() };
    fixture.network.set_conditions(conditions);
    let register_account = async |index| {
        let (client, username) = (fixture.create_client(), format!("user-{index}"));
        client.register(&username, NEW_PASSWORD, Default::default()).await.expect("it succeeds");
    };
    fixture.block_on(join_all((0..640).map(register_account)));
    fixture.advance_time(10 * SECOND);
    let attested_count = rebuild_within(&fixture, 5 * SECOND).attested_count;
    assert!(attested_count >= 576, "{attested_count} of 641");
}
