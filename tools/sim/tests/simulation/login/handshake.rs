//! What an operator checks and signs in the two rounds.

use splitpass_crypto::{Digest, Ke3};
use splitpass_protocol::account::{WriteIntent, WriteKind};
use splitpass_protocol::message::{
    FinishPayload, FinishRequest, MAX_AUDIENCE_BYTES, Purpose, Refusal, Request, Response,
    StartRequest,
};
use splitpass_protocol::statement::Statement;
use splitpass_sim::guesser::Verdict;

use super::{ALL, CONTEXT_LIFETIME, Fixture, PASSWORD, SECOND, WINDOW};

const CHANGE: WriteIntent = WriteIntent { kind: WriteKind::Change, value_digest: Digest([1; 32]) };

#[test]
fn operator_fills_in_the_statement() {
    let fixture = Fixture::new(1);
    let subject =
        fixture.block_on(fixture.login(PASSWORD)).expect("ok").certified.statement.subject;
    let guess = fixture.open_handshakes(&ALL);
    let (_, session_key) = guess.build_finish(ALL[4]).expect("the handshake is open");
    let Ok(Response::Finish(ciphertext)) = fixture.finish(&guess, ALL[4]) else {
        panic!("refused")
    };
    let payload = FinishPayload::decrypt(&session_key, &ciphertext).expect("authentic");
    let Statement::Session(claims) = payload.statement else { panic!("not a session") };
    let cluster = fixture.simulation.get_cluster();
    assert_eq!((claims.cluster_id, claims.account), (*cluster.get_id(), fixture.account));
    assert_eq!((claims.subject, claims.attempt), (subject, guess.get_attempt()));
    assert_eq!((claims.version, claims.generation), (1, 1));
    assert_eq!(claims.issued_at, guess.request.timestamp.0 / 1000);
    assert_eq!(
        claims.expires_at - claims.issued_at,
        cluster.get_settings().get_token_lifetime().as_secs()
    );
}

#[test]
fn finish_needs_the_ke3_of_its_own_handshake() {
    let fixture = Fixture::new(2);
    let (guess, other_guess) = (fixture.open_handshakes(&ALL), fixture.open_handshakes(&ALL));
    let get_request = |guess: &splitpass_sim::guesser::Guess, offset: usize| {
        guess.build_finish(ALL[offset]).expect("the handshake is open").0
    };
    let request = get_request(&guess, 0);
    for ke3 in [Ke3([0; 64]), get_request(&guess, 1).ke3, get_request(&other_guess, 0).ke3] {
        let forged = Request::Finish(FinishRequest { ke3, ..request.clone() });
        assert_eq!(fixture.send(ALL[0], &forged), Err(Refusal::InvalidProof));
    }
    let mut other_account = request.clone();
    other_account.account.0[31] ^= 1;
    assert_eq!(
        fixture.send(ALL[0], &Request::Finish(other_account)),
        Err(Refusal::UnknownHandshake)
    );
    assert_eq!(fixture.count_attempts(), [2; 5]);
    fixture.finish(&guess, ALL[0]).expect("failed finishes leave the handshake open");
    assert_eq!(fixture.count_attempts(), [1, 2, 2, 2, 2]);
}

#[test]
fn handshake_held_open_across_a_change_is_refused() {
    let fixture = Fixture::new(3);
    let guess = fixture.open_handshakes(&ALL);
    fixture.change_password("new password");
    for operator in ALL {
        assert_eq!(fixture.finish(&guess, operator), Err(Refusal::UnknownHandshake));
    }
    assert_eq!(fixture.count_attempts(), [0; 5], "the password was correct when it was evaluated");
}

#[test]
fn handshake_expires_with_its_context() {
    let fixture = Fixture::new(4);
    let guess = fixture.open_handshakes(&ALL);
    fixture.sleep(CONTEXT_LIFETIME - SECOND);
    fixture.finish(&guess, ALL[0]).expect("the context is fresh");
    fixture.sleep(2 * SECOND);
    assert_eq!(fixture.finish(&guess, ALL[1]), Err(Refusal::UnknownHandshake));
}

#[test]
fn answers_for_different_versions_do_not_combine() {
    let fixture = Fixture::new(5);
    let mut guess = fixture.prepare_guess(PASSWORD);
    fixture.block_on(guess.request_evaluations(&ALL[..2]));
    fixture.change_password(PASSWORD);
    fixture.block_on(guess.request_evaluations(&ALL[2..4]));
    assert_eq!(fixture.block_on(guess.test_password()), Verdict::Undecided);
}

#[test]
fn authorization_expires_within_seconds() {
    let fixture = Fixture::new(6);
    let mut guess = fixture.prepare_guess(PASSWORD);
    guess.request.purpose = Purpose::Write(CHANGE);
    fixture.block_on(guess.request_evaluations(&ALL));
    assert_eq!(fixture.block_on(guess.test_password()), Verdict::Correct);
    let finish = |offset: usize, expiry| {
        let (request, _) = guess.build_finish(ALL[offset]).expect("the handshake is open");
        fixture.send(ALL[offset], &Request::Finish(FinishRequest { expiry, ..request }))
    };
    let now = guess.request.timestamp;
    assert!(matches!(finish(0, None), Err(Refusal::InvalidRequest(_))));
    assert_eq!(finish(1, Some(now - SECOND)), Err(Refusal::ClockSkew));
    assert_eq!(finish(2, Some(now + 10 * SECOND)), Err(Refusal::ClockSkew));
    finish(3, Some(now + 2 * SECOND)).expect("the expiry is near");
}

#[test]
fn invalid_start_is_refused_by_name_and_records_nothing() {
    let fixture = Fixture::new(7);
    type Corruption = fn(&mut StartRequest);
    let cases: [(Corruption, &str); 7] = [
        (|request| request.ke1.0[..32].fill(0), "blinded element"),
        (|request| request.ke1.0[..32].fill(0xff), "blinded element"),
        (|request| request.ke1.0[64..].fill(0), "key share"),
        (|request| request.timestamp.0 += 31_000, "timestamp"),
        (|request| request.timestamp.0 -= 31_000, "timestamp"),
        (
            |request| {
                request.purpose = Purpose::Write(WriteIntent { kind: WriteKind::Reset, ..CHANGE })
            },
            "Reset",
        ),
        (
            |request| {
                if let Purpose::Session { audience, .. } = &mut request.purpose {
                    *audience = "a".repeat(MAX_AUDIENCE_BYTES + 1);
                }
            },
            "audience",
        ),
    ];
    for (corrupt, cause) in cases {
        // More than L, so that a leaked reservation would block the login below.
        for _ in 0..13 {
            let mut guess = fixture.prepare_guess(PASSWORD);
            corrupt(&mut guess.request);
            for result in fixture.block_on(guess.request_evaluations(&ALL)) {
                let message = result.expect_err(cause).to_string();
                assert!(message.contains(cause), "{message}");
            }
        }
    }
    assert_eq!(fixture.count_attempts(), [0; 5]);
    fixture.open_handshakes(&ALL);
}

#[test]
fn failing_disk_gives_no_answer() {
    let fixture = Fixture::new(8);
    fixture.simulation.get_disk(ALL[0].into()).set_failing(true);
    let results = fixture.block_on(fixture.prepare_guess(PASSWORD).request_evaluations(&ALL[..1]));
    assert!(matches!(results[..], [Err(Refusal::NotReady(_))]), "{results:?}");
}

#[test]
fn start_with_an_invalid_key_share_renews_no_entry() {
    let fixture = Fixture::new(17);
    let mut guess = fixture.prepare_guess("wrong");
    fixture.block_on(guess.request_evaluations(&ALL));
    fixture.sleep(WINDOW);
    guess.request.timestamp = guess.request.timestamp + WINDOW;
    guess.request.ke1.0[64..].fill(0);
    for result in fixture.block_on(guess.request_evaluations(&ALL)) {
        assert!(result.is_err_and(|error| error.to_string().contains("key share")));
    }
    fixture.sleep(4 * CONTEXT_LIFETIME);
    assert_eq!(fixture.count_attempts(), [0; 5]);
}
