//! The guess limit of a credential, while a malicious operator certifies another for its version.

use futures::FutureExt as _;
use futures::future::ready;
use splitpass_node::{PeerRequest, login};
use splitpass_protocol::Nonce;
use splitpass_protocol::account::{Credential, WriteValue};
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{Refusal, Request};
use splitpass_protocol::statement::{Certified, Statement};
use splitpass_protocol::store::Table;
use splitpass_sim::workload::HeldLogin;
use splitpass_verifier::Challenge;

use super::fixture::*;
use crate::support::{SECOND, decode_peer_call};

/// The default L.
const LIMIT: usize = 12;
const SIGNERS: [u8; 3] = [1, 4, 5];
const TARGETS: [u8; 2] = [2, 3];

fn create_fixture(seed: u64) -> Fixture {
    Fixture::with_settings(seed, |settings| settings.guess_limit = LIMIT as u32)
}

fn prepare_login(fixture: &Fixture, password: &str) -> HeldLogin {
    let public_key = fixture.application_key.get_public_key();
    let challenge = Challenge { audience: "default".to_owned(), nonce: Nonce([0; 32]), public_key };
    let (cluster, driver) = (fixture.get_cluster(), fixture.create_client_driver());
    HeldLogin::new(cluster, driver, USERNAME, password, challenge)
}

/// Completes `login` at [`SIGNERS`], and returns the request that confirms it elsewhere.
fn complete_login(fixture: &Fixture, login: &mut HeldLogin) -> Request {
    let signers = SIGNERS.map(get_operator);
    assert!(fixture.block_on(login.open_envelope(&signers)));
    for operator in signers {
        fixture.block_on(login.collect_signature(operator)).expect("the password is correct");
    }
    let (_, request) = login.build_request().expect("three operators signed");
    let Certified { statement, signatures } = request.token.decode().expect("it is valid");
    Request::Confirm(Certified { statement: Statement::Session(statement), signatures })
}

/// Returns whether both [`TARGETS`] evaluate `login`.
fn is_evaluated(fixture: &Fixture, login: &mut HeldLogin) -> bool {
    let results = fixture.block_on(login.guess.request_evaluations(&TARGETS.map(get_operator)));
    results.iter().all(|it| it.as_ref().is_ok_and(|it| it.evaluation.is_some()))
}

fn send_token(fixture: &Fixture, token: &Request) {
    for target in TARGETS {
        fixture.block_on(fixture.send_request(target, token)).expect("the token is valid");
    }
}

/// Gives [`TARGETS`] one state, and [`SIGNERS`] another with the same version and [`OTHER_PASSWORD`].
/// A login to the second is a wrong guess at the first. Only their records stay apart.
fn fork_account(seed: u64) -> Fixture {
    let fixture = create_fixture(seed);
    let record = fixture.read_record(1);
    fixture.drop_peer_requests(|_, request| matches!(request, PeerRequest::Repair(_)));
    let changes = [(NEW_PASSWORD, [1, 2, 3], &TARGETS[..]), (OTHER_PASSWORD, SIGNERS, &SIGNERS)];
    for (password, signers, receivers) in changes {
        let value = WriteValue::Change(fixture.deal_credential(password));
        let decided = fixture.certify(&record, Some(&value), signers);
        for receiver in receivers {
            fixture.offer(*receiver, std::slice::from_ref(&decided)).expect("it is certified");
        }
    }
    fixture.advance_time(SECOND);
    fixture
}

#[test]
fn tokens_and_peers_confirmations_of_one_state_free_no_guess_at_the_other() {
    // Whether the token precedes the guess, and whether it follows it.
    for (is_token_early, is_token_late) in [(false, true), (true, false), (false, false)] {
        let fixture = fork_account(4);
        let make_guess = |_: &usize| {
            let mut login = prepare_login(&fixture, OTHER_PASSWORD);
            let token = complete_login(&fixture, &mut login);
            is_token_early.then(|| send_token(&fixture, &token));
            let is_evaluated = is_evaluated(&fixture, &mut login);
            is_token_late.then(|| send_token(&fixture, &token));
            fixture.advance_time(3 * SECOND);
            is_evaluated
        };
        let guess_count = (0..2 * LIMIT).filter(make_guess).count();
        assert_eq!(guess_count, LIMIT, "{is_token_early}, {is_token_late}");
        fixture.restart(get_name(2));
        fixture.advance_time(SETTLEMENT_TIMEOUT);
        let report = fixture.get_node(get_name(2)).report_attempts(&fixture.account).unwrap();
        assert!(!report.has_capacity.owner);
    }
}

/// Returns how many of `count` logins to the other state [`TARGETS`] evaluate before they get its token.
fn count_confirmed_guesses(fixture: &Fixture, count: usize) -> usize {
    let make_guess = |_: &usize| {
        let mut login = prepare_login(fixture, OTHER_PASSWORD);
        let token = complete_login(fixture, &mut login);
        let is_evaluated = is_evaluated(fixture, &mut login);
        send_token(fixture, &token);
        fixture.advance_time(3 * SECOND);
        is_evaluated
    };
    (0..count).filter(make_guess).count()
}

#[test]
fn report_lists_the_evaluations_that_count_at_the_current_credential() {
    let fixture = fork_account(9);
    let get_report = || fixture.get_node(get_name(2)).report_attempts(&fixture.account).unwrap();
    assert_eq!(count_confirmed_guesses(&fixture, LIMIT - 1), LIMIT - 1);
    let report = get_report();
    assert_eq!((report.attempts.len(), report.has_capacity.open), (LIMIT - 1, true));
    assert_eq!(count_confirmed_guesses(&fixture, 2), 1);
    let report = get_report();
    assert_eq!((report.attempts.len(), report.has_capacity.open), (LIMIT, false));
    assert!(report.attempts.iter().all(|it| it.class == "total" && it.age_s < 60), "{report:?}");

    let value = WriteValue::Change(fixture.deal_credential(OLD_PASSWORD));
    let decided = fixture.certify(&fixture.read_record(2), Some(&value), [1, 2, 3]);
    fixture.offer(2, &[decided]).expect("it is certified");
    let report = get_report();
    assert_eq!((report.attempts.len(), report.has_capacity.open), (0, true));
}

/// Returns how many of 2L guesses [`TARGETS`] evaluate, while operator 1 claims that each proved their
/// credential and `refusing_peers` refuse that question.
fn count_guesses_beside_refusing_peers(refusing_peers: &'static [u8]) -> usize {
    let fixture = fork_account(10);
    let live = fixture.read_record(2).state.live.expect("the account is registered");
    let digest = live.credential.header.compute_digest();
    fixture.network.set_interceptor(move |network, call| {
        let receiver = call.destination.operator.get();
        let response = match decode_peer_call(&call) {
            Some((_, PeerRequest::Repair(_))) => return futures::future::pending().boxed(),
            Some((_, PeerRequest::Login(login::PeerRequest::GetProvedCredentials(attempts))))
                if receiver == 1 || refusing_peers.contains(&receiver) =>
            {
                let credentials = vec![Some(digest.into()); attempts.len()];
                match receiver {
                    1 => Ok(login::PeerResponse::ProvedCredentials(credentials)),
                    _ => Err(Refusal::InvalidRequest("unknown variant".to_owned())),
                }
            }
            _ => return network.transmit(call),
        };
        ready(Ok(encode(&response))).boxed()
    });
    count_confirmed_guesses(&fixture, 2 * LIMIT)
}

#[test]
fn liar_beside_peers_that_refuse_frees_no_guess() {
    assert_eq!(count_guesses_beside_refusing_peers(&[4]), LIMIT);
    assert_eq!(count_guesses_beside_refusing_peers(&[4, 5]), LIMIT);
}

/// Installs `copied`, guesses, installs a credential with the guessed password and logs in. Returns how
/// often [`TARGETS`] evaluate the guess in 2L such rounds.
///
/// A change needs the password of only one of two states, so it may replace a credential whose password
/// its author does not know.
fn count_guesses_at_copy(fixture: &Fixture, copied: &Credential) -> usize {
    let own = fixture.deal_credential(OTHER_PASSWORD);
    let install = |credential: &Credential| {
        let value = WriteValue::Change(credential.clone());
        let decided = fixture.certify(&fixture.read_record(2), Some(&value), [1, 2, 3]);
        fixture.offer(2, &[decided]).expect("it is certified");
        fixture.wait_until_settled(&ALL_OPERATORS);
    };
    let make_guess = |_: &usize| {
        install(copied);
        let mut login = prepare_login(fixture, OTHER_PASSWORD);
        let is_evaluated = is_evaluated(fixture, &mut login);
        install(&own);
        send_token(fixture, &complete_login(fixture, &mut login));
        is_evaluated
    };
    (0..2 * LIMIT).filter(make_guess).count()
}

#[test]
fn logins_after_a_change_free_no_guess_at_a_credential_that_is_installed_again() {
    let fixture = create_fixture(5);
    assert_eq!(count_guesses_at_copy(&fixture, &fixture.deal_credential(NEW_PASSWORD)), LIMIT);
    fixture.log_in(&[2, 3, 4], OTHER_PASSWORD).expect("the guesses were at another credential");
}

#[test]
#[should_panic(expected = "rebuilt nodes forget the guesses at a copied credential")]
fn known_issue_guesses_at_a_credential_that_is_installed_again_outlast_rebuilds() {
    let fixture = create_fixture(7);
    let copied = fixture.deal_credential(NEW_PASSWORD);
    assert_eq!(count_guesses_at_copy(&fixture, &copied), LIMIT);
    for name in TARGETS.map(get_name) {
        fixture.wipe(name);
        fixture.start(name);
        fixture.block_on(fixture.wait_until_ready());
    }
    let guess_count = count_guesses_at_copy(&fixture, &copied);
    assert_eq!(guess_count, 0, "rebuilt nodes forget the guesses at a copied credential");
}

#[test]
fn logins_that_only_a_token_confirms_use_up_no_limit() {
    let fixture = create_fixture(6);
    fixture.network.set_interceptor(move |network, call| match decode_peer_call(&call) {
        // Clients of earlier releases send no signature.
        Some((_, PeerRequest::Login(login::PeerRequest::GetClientSignatures(_)))) => {
            ready(Ok(encode(&Err::<(), _>(Refusal::Overloaded)))).boxed()
        }
        _ => network.transmit(call),
    });
    for _ in 0..3 * LIMIT {
        let mut login = prepare_login(&fixture, OLD_PASSWORD);
        assert!(is_evaluated(&fixture, &mut login));
        send_token(&fixture, &complete_login(&fixture, &mut login));
        fixture.advance_time(SECOND / 5);
    }
}

#[test]
fn logins_beside_two_operators_without_peers_leave_them_few_evaluations_and_none_after_healing() {
    for is_token_early in [false, true] {
        let fixture = create_fixture(8);
        fixture.partition(&TARGETS.map(get_name));
        for _ in 0..2 * LIMIT {
            let mut login = prepare_login(&fixture, OLD_PASSWORD);
            let token = complete_login(&fixture, &mut login);
            is_token_early.then(|| send_token(&fixture, &token));
            // A client claims no reservation that it does not need.
            login.guess.request.claim_reservation = false;
            is_evaluated(&fixture, &mut login);
            send_token(&fixture, &token);
        }
        fixture.advance_time(120 * SECOND);
        fixture.log_in(&[1, 2, 3], OLD_PASSWORD).expect("no password was wrong");
        fixture.restart(get_name(4));
        fixture.network.heal();
        fixture.advance_time(SETTLEMENT_TIMEOUT);
        for name in TARGETS.map(get_name) {
            assert_eq!(fixture.get_disk(name).list_rows(Table::Attempts), [], "{is_token_early}");
        }
    }
}
