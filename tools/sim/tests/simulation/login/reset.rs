//! A reset proves no password, so a login after it frees no guess at the credential before it.

use splitpass_client_core::{Password, Username, build_credential};
use splitpass_protocol::account::{Credential, WriteValue};
use splitpass_protocol::context::build_reset_proof_input;
use splitpass_protocol::message::{AuthorizeRequest, Evidence, Request, Response, WriteRequest};
use splitpass_protocol::statement::Certified;
use splitpass_sim::guesser::{SUBSETS, Verdict};

use super::budget::certify;
use super::{ALL, CONTEXT_LIFETIME, Fixture, OPEN_LIMIT, PASSWORD, SECOND, USERNAME};

/// Resets the account to `credential`, and keeps its recovery code.
pub(super) fn install_credential(fixture: &Fixture, credential: &Credential) {
    // The guesser would not wait for the end of a lease.
    fixture.sleep(splitpass_protocol::session::LEASE_DURATION);
    let (account, key) = (fixture.account, fixture.recovery_code.derive_key(&fixture.account));
    let value =
        WriteValue::Reset { credential: credential.clone(), recovery_key: key.get_public_key() };
    let node = fixture.simulation.get_node(ALL[0].into());
    let (intent, expiry) = (value.compute_intent(), node.get_time() + 3 * SECOND);
    let input = build_reset_proof_input(node.get_cluster().get_id(), &account, &intent, expiry);
    let evidence = Evidence::Reset(key.sign(&input));
    let request = AuthorizeRequest { account, intent, expiry, epochs: None, sync: false, evidence };
    let replies = SUBSETS[0].map(|operator| {
        match fixture.send(operator, &Request::Authorize(request.clone())) {
            Ok(Response::Authorize { authorization, signature }) => (authorization, signature),
            other => panic!("{other:?}"),
        }
    });
    let authorization =
        Certified { statement: replies[0].0.clone(), signatures: replies.map(|reply| reply.1) };
    let request = Request::Write(Box::new(WriteRequest { authorization, value }));
    fixture.send(ALL[0], &request).expect("the write is authorized");
    fixture.sleep(SECOND);
}

pub(super) fn deal_credential(fixture: &Fixture, password: &str) -> Credential {
    let cluster = fixture.simulation.get_cluster();
    let username = Username::parse(USERNAME).expect("the username is valid");
    let password = Password::parse(password).expect("the password is valid");
    (fixture.simulation.scheduler)
        .sample(|rng| build_credential(&cluster, &username, &password, &fixture.device_key, rng))
        .expect("the keys are valid")
}

/// Any operator sees the credential of a registration that loses, or of an account that is later
/// deleted, and may then hold the username itself.
#[test]
fn holder_of_a_username_gets_no_extra_guesses_at_a_copied_credential() {
    let fixture = Fixture::new(1);
    let copied = deal_credential(&fixture, "the password of someone else");
    let mut guess_count = 0;
    for index in 0..2 * OPEN_LIMIT {
        install_credential(&fixture, &copied);
        let password = format!("guess {index}");
        let mut guess = fixture.prepare_guess(&password);
        fixture.block_on(guess.request_evaluations(&SUBSETS[0]));
        guess_count += usize::from(guess.is_decided());

        install_credential(&fixture, &deal_credential(&fixture, &password));
        guess.add_device_proof(&fixture.device_key);
        fixture.block_on(guess.request_evaluations(&SUBSETS[0]));
        assert_eq!(fixture.block_on(guess.test_password()), Verdict::Correct);
        certify(&fixture, &guess);
    }
    assert_eq!(guess_count, OPEN_LIMIT);
}

#[test]
fn stale_operator_keeps_a_guess_from_before_a_reset_but_not_from_before_a_change() {
    for is_reset in [false, true] {
        let fixture = Fixture::new(2);
        fixture.simulation.partition(&[ALL[4].into()]);
        let client = fixture.simulation.create_client_for(&ALL[..4]);
        fixture
            .block_on(async {
                match is_reset {
                    true => {
                        client
                            .reset(USERNAME, &fixture.recovery_code, "new one!", Default::default())
                            .await
                    }
                    false => {
                        client
                            .change_password(USERNAME, PASSWORD, "new one!", Default::default())
                            .await
                    }
                }
            })
            .expect("four operators are connected");
        let mut guess = fixture.prepare_guess("new one!");
        fixture.block_on(guess.request_evaluations(&ALL));
        assert_eq!(fixture.block_on(guess.test_password()), Verdict::Correct);
        let token = Request::Confirm(certify(&fixture, &guess));
        for operator in &ALL[3..] {
            assert_eq!(fixture.send(*operator, &token), Ok(Response::Done));
        }
        fixture.simulation.network.heal();
        fixture.sleep(CONTEXT_LIFETIME);
        assert_eq!(fixture.count_attempts(), [0, 0, 0, 0, usize::from(is_reset)]);
    }
}
