//! Operators 1 and 2 are malicious and hold their real keys. Operators 3, 4 and 5 are honest.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt as _;
use futures::future::{join_all, ready, select};
use splitpass_node::PeerRequest;
use splitpass_node::paxos::{self, Promise};
use splitpass_node::records::{Ballot, FeedCursor, FeedPage, Record, Summary};
use splitpass_node::repair::{self};
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{Refusal, WriteOutcome};
use splitpass_protocol::{AccountId, Epochs};
use splitpass_sim::{Call, Host};

use super::fixture::*;

const HONEST_OPERATORS: [u8; 3] = [3, 4, 5];

/// Answers requests to operators 1 and 2 with `forge_response` where it returns a response. Returns
/// the number of forged responses.
fn forge_responses(
    fixture: &Fixture,
    forge_response: impl Fn(u8, PeerRequest) -> Option<Vec<u8>> + Send + Sync + 'static,
) -> Arc<AtomicUsize> {
    let count = Arc::new(AtomicUsize::new(0));
    let forged_count = Arc::clone(&count);
    fixture.network.set_interceptor(move |network, call| {
        let receiver = call.destination.operator.get();
        let request =
            decode(&call.request).ok().filter(|_| receiver <= 2 && call.source != Host::Client);
        match request.and_then(|request| forge_response(receiver, request)) {
            Some(response) => {
                forged_count.fetch_add(1, Ordering::Relaxed);
                ready(Ok(response)).boxed()
            }
            None => network.transmit(call),
        }
    });
    count
}

/// Returns a change to [`OTHER_PASSWORD`] whose third signature is operator 2's, labelled as 3's.
fn forge_change(fixture: &Fixture) -> Record {
    let value = WriteValue::Change(fixture.deal_credential(OTHER_PASSWORD));
    let mut record = fixture.certify(&fixture.read_record(3), Some(&value), [1, 2, 2]);
    record.write_certificate.as_mut().expect("it is a write").signatures[2].operator =
        get_operator(3);
    record
}

#[test]
fn two_operators_cannot_reset_delete_or_rekey_an_account() {
    let fixture = Fixture::new(0);
    let record = fixture.read_record(3);
    let live = record.state.live.clone().expect("the account is registered");
    let credential = fixture.deal_credential(OTHER_PASSWORD);
    let mut refreshed = credential.clone();
    refreshed.header.device_key = live.credential.header.device_key;
    for value in [
        WriteValue::Reset { credential: credential.clone(), recovery_key: live.recovery_key },
        WriteValue::Delete([0; 16]),
        WriteValue::Change(credential),
        WriteValue::Refresh(refreshed),
    ] {
        let mut request = fixture.authorize(value.clone());
        let mut signatures = fixture.sign([1, 2, 2], &request.authorization.statement);
        // The third signature is a duplicate, a relabelled one, or an honest one over another value.
        let mut relabelled = signatures[2];
        relabelled.operator = get_operator(3);
        for third in [signatures[2], relabelled, fixture.registration.authorization.signatures[0]] {
            signatures[2] = third;
            request.authorization.signatures = signatures;
            let outcomes = fixture.submit(&HONEST_OPERATORS, &request);
            assert_eq!(outcomes, vec![Err(Refusal::InvalidProof); 3]);
        }
        let forged = fixture.certify(&record, Some(&value), [1, 2, 1]);
        assert_eq!(fixture.offer(3, &[forged]), Err(Refusal::InvalidProof));
    }
    assert_eq!(fixture.wait_until_settled(&ALL_OPERATORS), record);
}

#[test]
fn certificate_binds_the_account_the_state_and_the_ballot() {
    let fixture = Fixture::new(0);
    let (record, forged) = (fixture.read_record(3), forge_change(&fixture));
    let value = WriteValue::Change(fixture.deal_credential(NEW_PASSWORD));
    let valid = fixture.certify(&record, Some(&value), [1, 2, 4]);
    fixture.advance_time(Duration::from_millis(1));
    let later_certificate = fixture.certify(&record, Some(&value), [1, 2, 4]).write_certificate;
    let edit_record = |edit: &dyn Fn(&mut Record) -> Option<()>| {
        let mut edited = valid.clone();
        edit(&mut edited).expect("the field is present");
        edited
    };
    let other_key = forged.state.live.as_ref().map(|live| live.credential.header.device_key);
    for forged in [
        Record { account: AccountId([9; 32]), ..valid.clone() },
        Record { state: forged.state.clone(), ..valid.clone() },
        Record { write_certificate: None, ..valid.clone() },
        edit_record(&|it| it.state.predecessor.take().map(drop)),
        edit_record(&|it| it.state.live.take().map(drop)),
        edit_record(&|it| it.state.live.as_mut().map(|live| live.generation = 1)),
        edit_record(&|it| it.state.live.as_mut().map(|it| it.credential.sealed_shares.swap(0, 1))),
        edit_record(&|it| {
            it.state.live.as_mut().zip(other_key).map(|(it, key)| it.recovery_key = key)
        }),
        edit_record(&|it| {
            let pair = it.write_certificate.as_mut().zip(later_certificate);
            pair.map(|(certificate, later)| certificate.signatures[2] = later.signatures[2])
        }),
        forged,
    ] {
        assert_eq!(fixture.offer(3, &[forged]), Err(Refusal::InvalidProof));
    }
    assert_eq!(fixture.offer(3, &[valid]), Ok(1));
}

#[test]
fn abort_certificate_never_replaces_the_write_certificate() {
    let fixture = Fixture::new(0);
    let (record, forged) = (fixture.read_record(3), forge_change(&fixture));
    let aborted = fixture.certify(&record, None, [1, 2, 4]);
    // Even three signatures over an abort that names the forged state do not certify that state.
    let forged_and_aborted = fixture.certify(&forged, None, [1, 2, 4]);
    for forged in [
        Record { write_certificate: None, ..forged_and_aborted.clone() },
        forged_and_aborted,
        Record { write_certificate: aborted.abort_certificate, ..forged },
        fixture.certify(&record, None, [1, 2, 1]),
    ] {
        assert_eq!(fixture.offer(3, &[forged]), Err(Refusal::InvalidProof));
    }
    assert_eq!(fixture.offer(3, &[aborted]), Ok(1));
    assert_eq!(fixture.read_record(3).state, record.state);
}

#[test]
fn old_certified_records_roll_nothing_back() {
    let fixture = Fixture::new(0);
    let registered = fixture.read_record(3);
    let aborted = fixture.certify(&registered, None, [1, 2, 4]);
    let aborted_twice = fixture.certify(&aborted, None, [1, 2, 4]);
    let deleted = fixture.certify(&aborted_twice, Some(&WriteValue::Delete([0; 16])), [1, 2, 4]);
    let history = [Record::new(fixture.account), registered, aborted, aborted_twice, deleted];
    for current_index in 2..history.len() {
        assert_eq!(fixture.offer(3, &history[current_index..=current_index]), Ok(1));
        for old_record in history[..=current_index].chunks(1) {
            assert_eq!(fixture.offer(3, old_record), Ok(0));
        }
        assert_eq!(fixture.read_record(3), history[current_index]);
    }
}

#[test]
fn two_states_for_one_version_raise_an_alarm_and_converge_on_the_later_ballot() {
    for seed in 0..4 {
        let fixture = Fixture::new(seed);
        let record = fixture.read_record(3);
        // Two quorums that share only the malicious operators certify different authorized changes.
        let [earlier, later] =
            [(OTHER_PASSWORD, 3), (NEW_PASSWORD, 4)].map(|(password, signer)| {
                fixture.advance_time(Duration::from_millis(1));
                fixture.certify(
                    &record,
                    Some(&fixture.authorize_change(password).value),
                    [1, 2, signer],
                )
            });
        assert_eq!(fixture.offer(3, &[earlier]), Ok(1));
        assert_eq!(fixture.offer(4, std::slice::from_ref(&later)), Ok(1));
        fixture.advance_time(SETTLEMENT_TIMEOUT);
        assert_eq!(fixture.wait_until_settled(&ALL_OPERATORS).state, later.state);
        assert!(fixture.get_node(get_name(3)).get_repair_statistics().conflict_count > 0);
    }
}

#[test]
fn forged_responses_do_not_stop_or_mislead_an_honest_proposer() {
    for forgery_index in 0..5 {
        let fixture = Fixture::new(forgery_index);
        let (forged_record, old_record) = (forge_change(&fixture), fixture.read_record(3));
        let unauthorized = fixture.authorize_change(OTHER_PASSWORD);
        let mut accepted =
            fixture.build_proposal(&unauthorized, fixture.build_ballot(1), [1, 2, 3]);
        accepted.proposal.authorization.signatures =
            fixture.sign([1, 2, 1], &unauthorized.authorization.statement);
        fixture.advance_time(Duration::from_millis(5));
        let (cluster, keys) =
            (fixture.get_cluster(), [1, 2].map(|it| fixture.get_keys(get_operator(it))));
        let forged_count = forge_responses(&fixture, move |receiver, request| {
            let sign_promise = |ballot, accepted_digest| {
                let promise = Promise {
                    instance: accepted.get_instance(),
                    ballot,
                    accepted: accepted_digest,
                };
                keys[usize::from(receiver - 1)].sign(&cluster, &promise)
            };
            let ballot = match request {
                PeerRequest::Write(paxos::PeerRequest::Prepare { ballot, .. }) => ballot,
                // A signature over a promise is not a vote.
                PeerRequest::Write(paxos::PeerRequest::Accept { request, .. }) => {
                    let vote = paxos::PeerResponse::Accepted(sign_promise(request.ballot, None));
                    return Some(encode(&Ok::<_, Refusal>(vote)));
                }
                _ => return None,
            };
            Some(encode(&match forgery_index {
                0 => Ok(paxos::PeerResponse::Decided(Box::new(forged_record.clone()))),
                1 => Ok(paxos::PeerResponse::Decided(Box::new(old_record.clone()))),
                2 => Ok(paxos::PeerResponse::Preempted),
                3 => Err(Refusal::StaleEpochs(Epochs([7; 5]))),
                _ => Ok(paxos::PeerResponse::Promised {
                    signature: sign_promise(ballot, Some(accepted.get_digest())),
                    accepted: Some(Box::new(accepted.clone())),
                    recorded_epochs: Epochs([7; 5]),
                }),
            }))
        });
        fixture.change_password(&HONEST_OPERATORS, NEW_PASSWORD);
        assert!(forged_count.load(Ordering::Relaxed) >= 4);
    }
}

#[test]
fn flood_of_high_ballots_does_not_starve_honest_proposers() {
    for seed in 0..20 {
        let fixture = Fixture::new(seed);
        let request = fixture.authorize_change(NEW_PASSWORD);
        let flood = async {
            loop {
                for (sender, receiver) in
                    [1, 2].into_iter().flat_map(|it| HONEST_OPERATORS.map(|to| (it, to)))
                {
                    let lead =
                        fixture.scheduler.sample_duration(Duration::ZERO, paxos::MAX_BALLOT_SKEW);
                    let ballot =
                        Ballot { time: fixture.get_time() + lead, ..fixture.build_ballot(sender) };
                    let authorization = Box::new(request.authorization.clone());
                    let prepare =
                        PeerRequest::Write(paxos::PeerRequest::Prepare { authorization, ballot });
                    let (source, destination) = (Host::Node(get_name(sender)), get_name(receiver));
                    let response = fixture.network.send(Call {
                        source,
                        destination,
                        request: encode(&prepare),
                    });
                    fixture
                        .scheduler
                        .spawn(splitpass_sim::ProcessId::ROOT, response.map(drop).boxed());
                }
                fixture.sleep(Duration::from_millis(10)).await;
            }
        };
        fixture.crash(get_name(1));
        fixture.crash(get_name(2));
        let submission = async {
            fixture.sleep(Duration::from_millis(500)).await;
            let outcomes =
                join_all(HONEST_OPERATORS.map(|it| fixture.send_write(it, &request))).await;
            assert_eq!(outcomes, vec![Ok(WriteOutcome::Committed); 3]);
        };
        drop(fixture.block_on(select(Box::pin(flood), Box::pin(submission))));
    }
}

#[test]
fn forged_feeds_and_digests_do_not_stop_repair_from_honest_operators() {
    let fixture = Fixture::new(0);
    let forged = forge_change(&fixture);
    fixture.partition(&[get_name(5)]);
    fixture.change_password(&[3, 4], NEW_PASSWORD);
    let expected = fixture.read_record(3);
    let mut forged_version = forged.compute_version();
    forged_version.version = 9;
    let mut records = vec![forged];
    records[0].state.version = 9;
    let summary = Summary { record_count: 1, progress: u64::MAX, checksum: [1; 2] };
    let forged_count = forge_responses(&fixture, move |receiver, request| {
        let PeerRequest::Repair(request) = request else { return None };
        let response = match request {
            // Operator 1's feed lists the forged record and operator 2's digests lead to it.
            repair::PeerRequest::ReadFeed { .. } => repair::PeerResponse::Feed(FeedPage {
                entries: Vec::from_iter(
                    (receiver == 1).then_some((records[0].account, forged_version)),
                ),
                cursor: FeedCursor { feed_id: [0; 16], sequence: u64::MAX },
                summary: Some(summary),
            }),
            repair::PeerRequest::GetSummaries(ranges) => {
                repair::PeerResponse::Summaries(vec![summary; ranges.len()])
            }
            _ => repair::PeerResponse::Records { records: records.clone(), is_complete: true },
        };
        Some(encode(&Ok::<_, Refusal>(response)))
    });
    fixture.advance_time(SETTLEMENT_TIMEOUT);
    fixture.network.heal();
    assert_eq!(fixture.wait_until_settled(&HONEST_OPERATORS).state, expected.state);
    assert!(forged_count.load(Ordering::Relaxed) > 0);
}
