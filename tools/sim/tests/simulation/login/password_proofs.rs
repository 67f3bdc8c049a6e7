//! A signature by the client key removes exactly the entries that a `KE3` would.
#![allow(clippy::unwrap_used)]

use splitpass_crypto::ClientSignature;
use splitpass_protocol::message::{MAX_PASSWORD_PROOF_COUNT, PasswordProof};

use super::reset::{deal_credential, install_credential};
use super::*;

fn send_proofs(fixture: &Fixture, account: AccountId, proofs: &[PasswordProof]) {
    let request = Request::ProveAttempts { account, proofs: proofs.to_vec() };
    for operator in ALL {
        assert_eq!(fixture.send(operator, &request), Ok(Response::Done));
    }
}

fn add_wrong_guess(fixture: &Fixture) -> Guess {
    let mut guess = fixture.prepare_guess("wrong");
    fixture.block_on(guess.request_evaluations(&ALL));
    guess
}

#[test]
fn proof_removes_only_its_own_attempt_and_durably() {
    let fixture = Fixture::new(1);
    let (wrong, correct) = (add_wrong_guess(&fixture), fixture.open_handshakes(&ALL));
    let proof = correct.build_password_proof(&correct).expect("the envelope is open");
    let blinded_element = wrong.request.ke1.get_blinded_element();
    let mut forgeries = vec![PasswordProof { blinded_element, ..proof }];
    for offset in [0, 31, 32, 63] {
        let mut signature = proof.signature;
        signature.0[offset] ^= 0x10;
        forgeries.push(PasswordProof { signature, ..proof });
    }
    forgeries.push(PasswordProof { signature: ClientSignature([0; 64]), ..proof });
    for forgery in forgeries {
        send_proofs(&fixture, fixture.account, &[forgery]);
    }
    assert_eq!(fixture.count_attempts(), [2; 5]);
    send_proofs(&fixture, fixture.account, &[proof]);
    fixture.restart_all();
    assert_eq!(fixture.count_attempts(), [1; 5]);
}

#[test]
fn password_of_another_account_frees_no_guess() {
    let fixture = Fixture::new(2);
    fixture.block_on(fixture.client.register("mallory", PASSWORD, Default::default())).unwrap();
    let mut own = fixture.guesser.prepare_guess("mallory", PASSWORD).unwrap();
    fixture.block_on(own.request_evaluations(&ALL));
    assert_eq!(fixture.block_on(own.test_password()), Verdict::Correct);
    let proof = own.build_password_proof(&add_wrong_guess(&fixture)).unwrap();
    send_proofs(&fixture, fixture.account, &[proof]);
    send_proofs(&fixture, own.request.account, &[proof]);
    fixture.sleep(CONTEXT_LIFETIME);
    assert_eq!(fixture.count_attempts(), [1; 5]);
}

#[test]
fn password_from_before_or_after_a_reset_frees_no_guess_at_the_other() {
    let fixture = Fixture::new(3);
    let (old_guess, old_login) = (add_wrong_guess(&fixture), fixture.open_handshakes(&ALL));
    install_credential(&fixture, &deal_credential(&fixture, PASSWORD));
    let (new_guess, mut new_login) = (add_wrong_guess(&fixture), fixture.prepare_guess(PASSWORD));
    fixture.block_on(new_login.request_reserved_evaluations(&ALL));
    assert_eq!(fixture.block_on(new_login.test_password()), Verdict::Correct);
    for (login, guess) in [(&new_login, &old_guess), (&old_login, &new_guess)] {
        send_proofs(&fixture, fixture.account, &[login.build_password_proof(guess).unwrap()]);
    }
    assert_eq!(fixture.count_attempts(), [4; 5]);
}

#[test]
fn request_with_too_many_proofs_is_refused() {
    let fixture = Fixture::new(4);
    let login = fixture.open_handshakes(&ALL);
    let proofs = vec![login.build_password_proof(&login).unwrap(); MAX_PASSWORD_PROOF_COUNT + 1];
    let result = fixture.send(ALL[0], &Request::ProveAttempts { account: fixture.account, proofs });
    assert!(matches!(result, Err(Refusal::InvalidRequest(_))), "{result:?}");
}
