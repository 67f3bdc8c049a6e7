//! Complete logins, and bad input at each step.

use splitpass_crypto::*;

use crate::fixture::*;

/// The identity, a negative field element and a noncanonical one.
const INVALID_ELEMENTS: [[u8; 32]; 3] = [[0; 32], [1; 32], [0xfe; 32]];

#[test]
fn every_subset_of_three_logs_in() {
    run_on_every_backend(|| {
        let mut fixture = Fixture::new(0);
        let (login, outputs) = fixture.run_start(PASSWORD, |_| ());
        assert_eq!(list_subsets().count(), 10);
        for subset in list_subsets() {
            let envelope = open_envelope(&login, &get_answers(&outputs, subset)).unwrap();
            assert_eq!(envelope.get_export_key(), fixture.credential.export_key);
            let answers = get_answers(&outputs, [0, 1, 2, 3, 4]).map(|answer| (answer, CONTEXT));
            for (session, output) in login.finish(&envelope, &answers).into_iter().zip(&outputs) {
                let session = session.unwrap();
                assert_eq!(output.state.finish(&session.ke3), Ok(session.session_key));
            }
        }
    });
}

#[test]
fn wrong_password_or_cluster_opens_no_envelope() {
    let mut fixture = Fixture::new(0);
    let wrong_password = fixture.run_start(b"wrong", |_| ());
    let wrong_cluster =
        fixture.run_start(PASSWORD, |jobs| jobs.iter_mut().for_each(|job| job.cluster_id[0] ^= 1));
    for (login, outputs) in [wrong_password, wrong_cluster] {
        let result = open_envelope(&login, &get_answers(&outputs, [0, 1, 2]));
        assert_eq!(result.unwrap_err(), CryptoError::InvalidEnvelope);
    }
}

#[test]
fn handshake_binds_context_operator_key_and_ke3() {
    let (login, outputs) = Fixture::new(0).run_start(PASSWORD, |jobs| {
        jobs[3].opaque_context.push(0);
        jobs[4].server_key = jobs[0].server_key.clone();
    });
    let envelope = open_envelope(&login, &get_answers(&outputs, [0, 1, 2])).unwrap();
    let answers = get_answers(&outputs, [0, 3, 4]).map(|answer| (answer, CONTEXT));
    let sessions = login.finish(&envelope, &answers);
    assert!(matches!(sessions[1..], [Err(CryptoError::InvalidMac), Err(CryptoError::InvalidMac)]));
    let ke3 = sessions[0].as_ref().unwrap().ke3;
    assert_eq!(outputs[1].state.finish(&ke3), Err(CryptoError::InvalidMac));
}

#[test]
fn flipping_any_byte_of_ke2_fails_its_handshake() {
    let (login, outputs) = Fixture::new(0).run_start(PASSWORD, |_| ());
    let answers = get_answers(&outputs, [0, 1, 2]);
    let envelope = open_envelope(&login, &answers).unwrap();
    for offset in 0..outputs[0].ke2.0.len() {
        let mut ke2 = outputs[0].ke2;
        ke2.0[offset] ^= 2;
        let answer = Answer { ke2: &ke2, ..answers[0] };
        assert!(login.finish(&envelope, &[(answer, CONTEXT)])[0].is_err(), "offset {offset}");
    }
}

#[test]
fn invalid_job_names_its_cause_and_affects_no_other() {
    run_on_every_backend(|| {
        let mut fixture = Fixture::new(0);
        let ke1 = *fixture.start_login(PASSWORD).get_ke1();
        for element in INVALID_ELEMENTS {
            let mut jobs = fixture.build_jobs(&ke1);
            jobs[0].ke1.0[..32].copy_from_slice(&element);
            jobs[1].ke1.0[64..].copy_from_slice(&element);
            jobs[3].record.0[..32].copy_from_slice(&element);
            jobs[4].opaque_context = vec![0; 1 << 16];
            let results = evaluate_batch(&jobs).into_iter().map(|result| Ok(result?.ke2));
            let expected = [
                Err(CryptoError::InvalidElement("blinded element")),
                Err(CryptoError::InvalidElement("client key share")),
                Ok(evaluate_batch(&jobs[2..3]).remove(0).unwrap().ke2),
                Err(CryptoError::InvalidElement("client public key in the record")),
                Err(CryptoError::ContextTooLong(1 << 16)),
            ];
            assert_eq!(results.collect::<Vec<_>>(), expected);
        }
        assert!(evaluate_batch(&[]).is_empty());
    });
}

#[test]
fn invalid_reflected_or_duplicate_answer_names_its_operator() {
    run_on_every_backend(|| {
        let (login, mut outputs) = Fixture::new(0).run_start(PASSWORD, |_| ());
        let result = login.combine(&get_answers(&outputs, [2, 2, 4]));
        assert_eq!(result, Err(CryptoError::DuplicateOperator(OperatorIndex::ALL[2])));
        for element in INVALID_ELEMENTS.into_iter().chain([login.get_ke1().get_blinded_element().0])
        {
            outputs[1].ke2.0[..32].copy_from_slice(&element);
            let result = login.combine(&get_answers(&outputs, [0, 1, 2]));
            assert_eq!(result, Err(CryptoError::InvalidAnswer(OperatorIndex::ALL[1])));
        }
    });
}

#[test]
fn polynomial_check_finds_a_wrong_evaluation() {
    run_on_every_backend(|| {
        let (_, outputs) =
            Fixture::new(0).run_start(PASSWORD, |jobs| jobs[4].share = jobs[0].share.clone());
        let answers = get_answers(&outputs, [0, 2, 3]);
        let verdicts = get_answers(&outputs, [1, 4]).map(|other| is_on_polynomial(&answers, other));
        assert_eq!(verdicts, [true, false]);
    });
}

#[test]
fn oprf_input_is_limited_but_not_truncated() {
    let mut fixture = Fixture::new(0);
    let mut input = vec![b'a'; MAX_OPRF_INPUT_LENGTH];
    fixture.credential = deal_credential(&input, &mut fixture.rng);
    for (last_byte, is_correct) in [(b'a', true), (b'b', false)] {
        input[MAX_OPRF_INPUT_LENGTH - 1] = last_byte;
        let (login, outputs) = fixture.run_start(&input, |_| ());
        assert_eq!(open_envelope(&login, &get_answers(&outputs, [0, 1, 2])).is_ok(), is_correct);
    }
    input.push(0);
    let error = Dealer::new(&input, &mut fixture.rng).unwrap_err();
    assert_eq!(error, CryptoError::InputTooLong(input.len()));
}
