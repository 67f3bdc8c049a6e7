//! Recoveries of credentials whose client committed to its shares.

use futures::future::ready;
use splitpass_crypto::{Element, SealedShare};

use super::*;

fn list_suspects(fixture: &Fixture) -> Vec<u8> {
    let counts = fixture.get_node(get_name(5)).get_share_statistics().suspect_counts;
    std::iter::zip(1.., counts)
        .filter_map(|(helper, count)| (count > 0).then_some(helper))
        .collect()
}

/// Makes `helpers` answer each request for which `build_response` has a result with that result.
fn replace_responses(
    fixture: &Fixture,
    helpers: &'static [u8],
    build_response: fn(shares::PeerRequest) -> Option<Result<shares::PeerResponse, Refusal>>,
) {
    fixture.network.set_interceptor(move |network, call| {
        if let Some((_, PeerRequest::Shares(request))) = decode_peer_call(&call)
            && helpers.contains(&call.destination.operator.get())
            && let Some(response) = build_response(request)
        {
            return ready(Ok(encode(&response))).boxed();
        }
        network.transmit(call)
    });
}

#[test]
fn two_operators_recover_from_three_helpers_only_the_shares_with_a_commitment() {
    let fixture = Fixture::new(0, 20);
    fixture.rotate_and_erase_keys();
    wipe_nodes(&fixture, &[4, 5]);
    fixture.advance_time(2 * MINUTE);
    for operator in [4, 5] {
        let mut expected = fixture.dealt_shares[usize::from(operator - 1)].clone();
        for registration in fixture.registrations.iter().skip(1).step_by(2) {
            expected.remove(&registration.account);
        }
        assert!(fixture.read_shares(operator) == expected);
        assert_eq!(fixture.count_missing_shares(operator), 10);
    }
    fixture.check_login(0, &[3, 4, 5].map(get_operator));

    // A login deals the others again.
    (1..20).step_by(2).for_each(|index| fixture.check_login(index, &OperatorIndex::ALL));
    fixture.wait_for_recovery();
}

#[test]
fn recovery_completes_beside_one_lying_helper_and_names_it() {
    for (liar, term_count) in itertools::iproduct!(1..=4, 1..=3) {
        let fixture = Fixture::with_commitments(liar.into(), 5, Commitments::All);
        fixture.replace_operator(get_operator(5));
        shift_terms(&fixture, &[(liar, term_count)]);
        fixture.wait_for_recovery();
        assert!(fixture.has_dealt_shares(5));
        // Only a helper that spoils all its three sets could block a recovery.
        let suspects = list_suspects(&fixture);
        assert!(suspects.contains(&liar) && suspects.len() == 4 - term_count, "{suspects:?}");
        assert_eq!(fixture.count_disputes(5), 1);
    }
}

#[test]
fn recovery_completes_beside_a_helper_with_wrong_commitments_or_of_an_earlier_release() {
    let build_responses: [fn(_) -> _; 3] = [
        |_| Some(Err(Refusal::InvalidRequest(String::new()))),
        |request| match request {
            shares::PeerRequest::GetCommitments(states) => {
                Some(Ok(shares::PeerResponse::Commitments(vec![
                    Ok(Element([0; 32]));
                    states.len()
                ])))
            }
            _ => None,
        },
        |request| match request {
            shares::PeerRequest::ContributeCommitted(batch, _) => {
                let is_included = vec![true; batch.states.len()];
                Some(Ok(shares::PeerResponse::CommittedTerms { sealed: vec![0; 99], is_included }))
            }
            _ => None,
        },
    ];
    for build_response in build_responses {
        let fixture = Fixture::with_commitments(0, 5, Commitments::All);
        replace_responses(&fixture, &[2], build_response);
        fixture.replace_operator(get_operator(5));
        fixture.wait_for_recovery();
        assert!(fixture.has_dealt_shares(5));
    }
}

#[test]
fn operator_keeps_no_wrong_share_from_two_lying_helpers_or_from_one_of_three() {
    for (liars, stopped_operators) in [(&[(1, 3), (2, 1)][..], &[][..]), (&[(1, 3)], &[4])] {
        let fixture = Fixture::with_commitments(0, 1, Commitments::All);
        crash_nodes(&fixture, stopped_operators);
        fixture.replace_operator(get_operator(5));
        shift_terms(&fixture, liars);
        fixture.advance_time(MINUTE);
        assert!(fixture.read_shares(5).is_empty());
        assert!(fixture.count_missing_shares(5) == 1 && fixture.count_disputes(5) > 0);

        fixture.network.clear_interceptor();
        fixture.wait_for_recovery();
        assert!(fixture.has_dealt_shares(5));
    }
}

#[test]
fn two_helpers_that_pose_as_an_earlier_release_do_not_evade_the_commitment() {
    let fixture = Fixture::with_commitments(0, 5, Commitments::All);
    replace_responses(&fixture, &[1, 2], |request| {
        matches!(request, shares::PeerRequest::GetCommitments(_))
            .then(|| Err(Refusal::InvalidRequest(String::new())))
    });
    fixture.replace_and_wait(5);
    assert_eq!(fixture.count_missing_shares(5), 5);
    fixture.network.clear_interceptor();
    fixture.wait_for_recovery();
    assert!(fixture.has_dealt_shares(5));
}

/// One credential has a wrong share, one a share that does not open, and of one no share opens.
#[test]
fn credentials_with_one_bad_share_or_no_valid_one_leave_nothing_missing_and_accuse_nobody() {
    let fixture = Fixture::with_commitments(0, 5, Commitments::All);
    let wrong_shares = [(); 5].map(|()| Share::from_bytes(&[1; Share::LENGTH]).expect("canonical"));
    for index in 0..3 {
        let Registration { account, mut value, .. } = fixture.deal(&format!("mallory-{index}"));
        let credential = get_credential(&mut value);
        match index {
            0 => fixture.reseal_shares(&account, credential, &wrong_shares, &[2]),
            1 => credential.sealed_shares[2] = SealedShare([1; _]),
            _ => credential.sealed_shares = [SealedShare([1; _]); 5],
        }
        fixture.offer_records(&[fixture.certify(&Record::new(account), Some(&value))]);
    }
    fixture.replace_operator(get_operator(5));
    fixture.wait_for_recovery();
    assert!(fixture.has_dealt_shares(5));
    assert_eq!((fixture.count_disputes(5), list_suspects(&fixture)), (0, vec![]));
}

#[test]
fn recovery_does_without_a_helper_that_has_forked_its_chain() {
    let fixture = Fixture::with_commitments(0, 5, Commitments::All);
    fixture.rotate_and_erase_keys();
    fork_chain(&fixture, 4, [[1, 2], [3, 5]]);
    wipe_nodes(&fixture, &[5]);
    fixture.advance_time(MINUTE);
    assert!(fixture.get_node(get_name(5)).get_cluster().get_operator(get_operator(4)).is_forked());
    assert!(fixture.has_dealt_shares(5));
}
