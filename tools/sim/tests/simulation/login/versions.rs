//! One attempt is one entry per operator, at however many versions it is evaluated.

use std::time::Duration;

use futures::future::join_all;
use splitpass_client_core::ClientError;
use splitpass_protocol::message::Request;
use splitpass_sim::guesser::{SUBSETS, Verdict};

use super::budget::certify;
use super::reset::{deal_credential, install_credential};
use super::{ALL, CONTEXT_LIFETIME, Fixture, OPEN_LIMIT, PASSWORD, SECOND, USERNAME};

#[test]
fn wrong_password_that_is_retried_across_writes_leaves_one_entry() {
    let fixture = Fixture::new(1);
    let mut guess = fixture.prepare_guess("wrong");
    fixture.block_on(guess.request_evaluations(&ALL));
    for is_reset in [false, true, true, false, true] {
        match is_reset {
            true => install_credential(&fixture, &deal_credential(&fixture, PASSWORD)),
            false => fixture.change_password(PASSWORD),
        }
        guess.renew_timestamp();
        let results = fixture.block_on(guess.request_evaluations(&ALL));
        assert!(results.iter().all(|it| it.as_ref().is_ok_and(|it| it.evaluation.is_some())));
        assert_eq!(fixture.count_attempts(), [1; 5]);
    }
}

#[test]
fn winner_of_three_racing_changes_logs_in_after_five_unproven_attempts() {
    let new_passwords = ["first password", "second password", "third password"];
    let mut rejected_change_count = 0;
    for delay_ms in 0..40 {
        let fixture = Fixture::with_ticket_part(delay_ms);
        let run_change = async |(index, new_password): (usize, &'static str)| {
            fixture.simulation.sleep(Duration::from_millis(delay_ms * index.min(1) as u64)).await;
            let client = fixture.simulation.create_client();
            client.change_password(USERNAME, PASSWORD, new_password, Default::default()).await
        };
        let results =
            fixture.block_on(join_all(new_passwords.into_iter().enumerate().map(run_change)));
        let winner = results.iter().position(Result::is_ok).expect("one change commits");
        rejected_change_count +=
            results.iter().filter(|it| matches!(it, Err(ClientError::InvalidCredentials))).count();
        for password in new_passwords.into_iter().chain([PASSWORD]) {
            if password != new_passwords[winner] {
                let error = fixture.block_on(fixture.login(password)).err();
                assert_eq!(error, Some(ClientError::InvalidCredentials), "delay_ms = {delay_ms}");
            }
        }
        let error = fixture.block_on(fixture.login(new_passwords[winner])).err();
        assert_eq!(error, None, "delay_ms = {delay_ms}");
    }
    assert!(rejected_change_count > 0, "no losing change was evaluated at the winner's version");
}

#[test]
fn retries_at_a_new_password_admit_no_further_password() {
    let fixture = Fixture::new(2);
    let mut guesses: Vec<_> = (0..3 * OPEN_LIMIT).map(|_| fixture.prepare_guess("wrong")).collect();
    for _ in 0..3 {
        for (guess, subset) in guesses.iter_mut().zip(SUBSETS.iter().cycle()) {
            guess.renew_timestamp();
            fixture.block_on(guess.request_evaluations(subset));
        }
        install_credential(&fixture, &deal_credential(&fixture, PASSWORD));
    }
    assert_eq!(guesses.iter().filter(|it| it.is_decided()).count(), 5 * OPEN_LIMIT / 3);
    assert_eq!(fixture.count_attempts(), [OPEN_LIMIT; 5]);
}

/// The holder of a username can choose the credentials before and after a copied one.
#[test]
fn proofs_before_and_after_a_guess_do_not_remove_its_entry() {
    for needs_rebuild in [false, true] {
        let fixture = Fixture::new(3);
        let mut guess = fixture.prepare_guess(PASSWORD);
        fixture.block_on(guess.request_evaluations(&SUBSETS[0]));
        assert_eq!(fixture.block_on(guess.test_password()), Verdict::Correct);
        let early_finishes = SUBSETS[0].map(|it| guess.build_finish(it).expect("it is open").0);
        for (password, expected) in [("copied", Verdict::Wrong), (PASSWORD, Verdict::Correct)] {
            install_credential(&fixture, &deal_credential(&fixture, password));
            fixture.block_on(guess.request_evaluations(&SUBSETS[0]));
            assert_eq!(fixture.block_on(guess.test_password()), expected);
        }
        for (operator, request) in SUBSETS[0].into_iter().zip(early_finishes) {
            fixture.send(operator, &Request::Finish(request)).expect_err("the version is old");
        }
        let token = Request::Confirm(certify(&fixture, &guess));
        if needs_rebuild {
            fixture.rebuild(ALL[0]);
        }
        fixture.send(ALL[0], &token).expect("the token is valid");
        fixture.sleep(3 * CONTEXT_LIFETIME);
        assert_eq!(fixture.count_attempts(), [1, 1, 1, 0, 0], "needs_rebuild = {needs_rebuild}");
    }
}

#[test]
fn retry_at_the_next_version_without_a_claim_leaves_the_entry_to_its_proof() {
    let fixture = Fixture::new(4);
    let mut guess = fixture.open_handshakes(&ALL);
    let (finish, _) = guess.build_finish(ALL[0]).expect("the handshake is open");
    fixture.change_password("new password");
    guess.renew_timestamp();
    guess.request.claim_reservation = false;
    fixture.block_on(guess.request_evaluations(&ALL[..1]));
    fixture.send(ALL[0], &Request::Finish(finish)).expect_err("the version is old");
    assert_eq!(fixture.count_attempts()[0], 0);
}

#[test]
fn rebuild_merges_the_entries_that_peers_hold_at_different_versions() {
    let fixture = Fixture::new(5);
    let mut guess = fixture.prepare_guess("wrong");
    for operator in &ALL[1..] {
        guess.renew_timestamp();
        fixture.block_on(guess.request_evaluations(&[*operator]));
        fixture.change_password(PASSWORD);
    }
    fixture.rebuild(ALL[0]);
    fixture.sleep(SECOND);
    assert_eq!(fixture.count_attempts(), [1; 5]);
}
