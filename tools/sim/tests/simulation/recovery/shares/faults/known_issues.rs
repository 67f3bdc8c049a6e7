//! Expected failures: lying helpers and clients that block or corrupt a recovery without commitments.

use super::*;

#[test]
#[should_panic(expected = "one user's credential leaves a share missing")]
fn badly_dealt_credential_does_not_keep_a_replacement_from_completing() {
    let fixture = Fixture::with_partitions(0, 5, 1);
    let Registration { account, mut value, .. } = fixture.deal_without_commitment("mallory");
    let shares = [(); 5].map(|()| Share::from_bytes(&[1; Share::LENGTH]).unwrap());
    fixture.reseal_shares(&account, get_credential(&mut value), &shares, &[2]);
    fixture.offer_records(&[fixture.certify(&Record::new(account), Some(&value))]);
    fixture.replace_and_wait(5);
    assert!(fixture.has_dealt_shares(5));
    assert_eq!(fixture.count_missing_shares(5), 0, "one user's credential leaves a share missing");
}

#[test]
#[should_panic(expected = "one lying helper blocks the recovery of a share")]
fn recovery_without_commitments_completes_beside_one_lying_helper() {
    let fixture = Fixture::with_commitments(0, 5, Commitments::None);
    fixture.replace_operator(get_operator(5));
    shift_terms(&fixture, &[(1, 3)]);
    fixture.advance_time(5 * MINUTE);
    assert!(fixture.read_shares(5).len() >= 4);
    assert!(fixture.has_dealt_shares(5), "one lying helper blocks the recovery of a share");
}

#[test]
#[should_panic(expected = "two lying helpers have planted a wrong share")]
fn operator_keeps_no_wrong_share_without_a_commitment_from_two_lying_helpers() {
    let fixture = Fixture::with_commitments(0, 1, Commitments::None);
    fixture.replace_operator(get_operator(5));
    shift_terms(&fixture, &[(1, 3), (2, 1)]);
    fixture.advance_time(MINUTE);
    let is_correct = fixture.read_shares(5).is_empty() || fixture.has_dealt_shares(5);
    assert!(is_correct, "two lying helpers have planted a wrong share");
}
