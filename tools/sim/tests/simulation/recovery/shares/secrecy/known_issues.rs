//! Expected failure: what a malicious requester learns from a recovery with three helpers.

use super::*;

#[test]
#[should_panic(expected = "the requester has learned an honest operator's earlier share")]
fn recovery_with_consent_reveals_no_share_of_an_earlier_credential() {
    let mut fixture = Fixture::new(0, 1);
    let (account, records) = (fixture.records[0].account, splice_credential(&mut fixture));
    fixture.allow_recovery(&[2, 3, 4], 1);
    let batch = build_batch(&records, Some(5));
    let (session, keys) = (open_session(&fixture, 1, &batch), get_current_keys(&fixture, 1));
    let proofs = collect_proofs(&fixture, 1, &batch).unwrap();
    let terms: Vec<_> = std::iter::zip(2.., collect_terms(&fixture, 1, &batch, &proofs))
        .map(|(helper, sealed)| open_terms(&session, &keys, helper, &sealed.unwrap()).unwrap())
        .collect();
    let share = session.recovery.combine_terms(&terms.iter().map(Vec::as_slice).collect_vec());
    // 3 is the Lagrange coefficient of operator 2 for operator 1's share.
    assert_ne!(
        parse_scalars(&*share.unwrap().to_bytes())[0],
        Scalar::from(3_u8) * parse_scalars(&fixture.dealt_shares[1][&account])[0],
        "the requester has learned an honest operator's earlier share"
    );
}
