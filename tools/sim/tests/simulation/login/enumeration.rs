//! Unknown and deleted accounts look like real ones to a client without the password.

use splitpass_crypto::{Answer, Ke3, is_on_polynomial};
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{FinishRequest, Refusal, Request, StartResponse};
use splitpass_sim::NetworkConditions;
use splitpass_sim::guesser::{Guess, Verdict};

use super::{ALL, Fixture, LIMIT, PASSWORD, SECOND, USERNAME};

const USERNAMES: [&str; 3] = [USERNAME, "unknown", "deleted"];

fn create_fixture(seed: u64) -> Fixture {
    let fixture = Fixture::new(seed);
    fixture
        .block_on(fixture.client.register("deleted", PASSWORD, Default::default()))
        .expect("free");
    fixture
        .block_on(fixture.client.delete("deleted", PASSWORD, Default::default()))
        .expect("correct");
    fixture.sleep(5 * SECOND);
    fixture
}

fn prepare_guess(fixture: &Fixture, username: &str) -> Guess {
    fixture.guesser.prepare_guess(username, "wrong").expect("the inputs are valid")
}

#[test]
fn interleaved_starts_have_equal_status_size_and_throttling() {
    let fixture = create_fixture(1);
    let mut kinds = std::collections::BTreeSet::new();
    for round in 0..3 * LIMIT {
        let observations = USERNAMES.map(|username| {
            let mut guess = prepare_guess(&fixture, username);
            guess.request.claim_reservation = round % 2 == 0;
            guess.request.sync = round % 3 == 0;
            guess.add_device_proof(&splitpass_crypto::SigningKey::from_seed(&[1; 32]));
            let result = fixture.block_on(guess.request_evaluations(&ALL[..1])).remove(0);
            let kind = match &result {
                Ok(StartResponse { evaluation: Some(_), .. }) => "evaluation",
                Ok(StartResponse { evaluation: None, .. }) => "reservation",
                Err(Refusal::Throttled { .. }) => "throttled",
                Err(refusal) => panic!("{refusal}"),
            };
            (kind, encode(&result).len())
        });
        assert_eq!(observations, [observations[0]; 3], "round {round}");
        kinds.insert(observations[0].0);
        fixture.sleep(4 * SECOND);
    }
    assert_eq!(kinds.len(), 3);
}

#[test]
fn fake_evaluations_are_stable_and_lie_on_one_polynomial() {
    let fixture = create_fixture(2);
    for username in USERNAMES {
        let mut guess = prepare_guess(&fixture, username);
        let responses: Vec<_> =
            fixture.block_on(guess.request_evaluations(&ALL)).into_iter().flatten().collect();
        assert!(responses.iter().all(|it| it.version_tag == responses[0].version_tag));
        let answers = ALL.map(|operator| Answer {
            operator,
            ke2: &responses[operator.to_offset()].evaluation.as_ref().expect("immediate").ke2,
        });
        let [first, second, third, others @ ..] = answers;
        assert!(others.iter().all(|other| is_on_polynomial(&[first, second, third], *other)));
        assert_eq!(fixture.block_on(guess.test_password()), Verdict::Wrong);

        let output = guess.compute_oprf_output([ALL[0], ALL[1], ALL[2]]);
        fixture.restart_all();
        guess.request.timestamp.0 += 1;
        let later = fixture.block_on(guess.request_evaluations(&ALL)).remove(0).expect("renewed");
        assert_ne!(later.version_tag, responses[0].version_tag);
        assert_ne!(later.evaluation.expect("renewed").ke2.0[..32], first.ke2.0[..32]);
        assert!(output.is_some() && output == guess.compute_oprf_output([ALL[2], ALL[3], ALL[4]]));
    }
}

#[test]
fn fake_evaluations_wait_for_the_disk_like_real_ones() {
    let fixture = create_fixture(3);
    let delay = NetworkConditions::default().maximum_delay;
    fixture.simulation.get_disk(ALL[0].into()).set_sync_latency(100 * delay);
    for username in USERNAMES {
        let start_time = fixture.get_time();
        fixture.block_on(prepare_guess(&fixture, username).request_evaluations(&ALL[..1]));
        assert!(fixture.get_time() - start_time >= 25 * delay, "{username}");
    }
}

#[test]
fn finish_without_the_password_fails_alike() {
    let fixture = create_fixture(4);
    for username in USERNAMES {
        let mut guess = prepare_guess(&fixture, username);
        let response = fixture.block_on(guess.request_evaluations(&ALL[..1])).remove(0);
        let request = FinishRequest {
            account_key: None,
            ticket: None,
            account: guess.request.account,
            handshake: response.expect("served").evaluation.expect("immediate").handshake,
            ke3: Ke3([0; 64]),
            signature: None,
            expiry: None,
        };
        assert_eq!(fixture.send(ALL[0], &Request::Finish(request)), Err(Refusal::InvalidProof));
    }
}
