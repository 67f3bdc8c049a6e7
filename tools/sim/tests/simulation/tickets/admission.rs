//! The ticket holders' part of the guess limit. With L = 12, the three parts have 6, 2 and 4 entries.

mod rebuilds;

use splitpass_client_core::{Carrier, SessionRequest};
use splitpass_protocol::message::{MAX_AUDIENCE_BYTES, OwnerProof};
use splitpass_sim::guesser::{Guess, SUBSETS};
use splitpass_sim::malicious::{Behavior, Coalition};

use super::*;

/// Makes wrong guesses until the operators refuse them, and returns how many were decided.
fn count_guesses<'a>(
    fixture: &Fixture,
    quorums: impl IntoIterator<Item = &'a [OperatorIndex]>,
    add_proof: impl Fn(&mut Guess),
) -> usize {
    let is_decided = |operators: &&[OperatorIndex]| {
        let mut guess = fixture.guesser.prepare_guess(USERNAME, "wrong").unwrap();
        add_proof(&mut guess);
        fixture.block_on(guess.request_reserved_evaluations(operators));
        fixture.advance_time(3 * SECOND);
        guess.is_decided()
    };
    quorums.into_iter().filter(is_decided).count()
}

fn fill_part(fixture: &Fixture, add_proof: impl Fn(&mut Guess)) -> usize {
    count_guesses(fixture, [&ALL[..]; 12], add_proof)
}

fn log_in_as_owner(fixture: &Fixture) -> Result<Session, ClientError> {
    let mut device =
        DeviceState { device_key: Some(fixture.device_key.clone()), ..Default::default() };
    let options = LoginOptions { device: Some(&mut device), ..Default::default() };
    fixture.block_on(fixture.client.login(USERNAME, PASSWORD, &Default::default(), options))
}

#[test]
fn ticket_admits_a_new_device_that_guesses_throttle() {
    let fixture = Fixture::new(1);
    assert_eq!(fill_part(&fixture, |_| {}), 6);
    // A thief with the device key does not reach the ticket holders' part.
    assert_eq!(fill_part(&fixture, |guess| guess.add_device_proof(&fixture.device_key)), 3);
    assert!(matches!(fixture.log_in(PASSWORD, None), Err(ClientError::Throttled { .. })));
    let ticket = fixture.issue_ticket(Action::Admit);
    assert_eq!(fixture.log_in("typo", Some(&ticket)).unwrap_err(), ClientError::InvalidCredentials);
    for _ in 0..3 {
        fixture.log_in(PASSWORD, Some(&ticket)).unwrap();
    }
    fixture.change_password(Some(&ticket)).unwrap();
}

#[test]
fn ticket_holders_cannot_fill_the_owners_part() {
    let fixture = Fixture::new(2);
    let add_proof =
        |guess: &mut Guess| guess.add_ticket_proof(&fixture.issue_ticket(Action::Admit));
    assert_eq!(fill_part(&fixture, add_proof), 8);
    let result = fixture.log_in(PASSWORD, Some(&fixture.issue_ticket(Action::Admit)));
    assert!(matches!(result, Err(ClientError::Throttled { retry_after_s: 3500.. })), "{result:?}");
    log_in_as_owner(&fixture).unwrap();
    assert_eq!(fill_part(&fixture, |guess| guess.add_device_proof(&fixture.device_key)), 3);
}

#[test]
fn half_of_every_limit_stays_open() {
    for guess_limit in 1..=9 {
        let mut config = SimulationConfig::default();
        config.settings.guess_limit = guess_limit;
        let fixture = Fixture::with_config(3, config);
        assert_eq!(fill_part(&fixture, |_| {}), guess_limit.div_ceil(2) as usize);
    }
}

#[test]
fn guess_bound_holds_for_all_parts_together_through_rebuilds() {
    for is_rebuilding in [false, true] {
        let fixture = Fixture::new(4);
        let quorums = || SUBSETS.iter().cycle().take(20).map(|subset| &subset[..]);
        let mut guess_count = 0;
        for operator in ALL {
            let ticket = fixture.issue_ticket(Action::Admit);
            guess_count +=
                count_guesses(&fixture, quorums(), |guess| guess.add_ticket_proof(&ticket));
            guess_count += count_guesses(&fixture, quorums(), |guess| {
                guess.add_device_proof(&fixture.device_key)
            });
            if is_rebuilding {
                fixture.wipe(operator.into());
                fixture.start(operator.into());
                fixture.block_on(fixture.wait_until_ready());
            }
        }
        // Without a new password, each operator holds back one of its 12 entries.
        assert!((17..=5 * 11 / 3).contains(&guess_count), "{guess_count} guesses");
    }
}

#[test]
fn proof_admits_only_its_own_attempt_timestamp_account_and_action() {
    let fixture = Fixture::new(5);
    fill_part(&fixture, |_| {});
    let ticket = fixture.issue_ticket(Action::Admit);
    let mut seen = fixture.guesser.prepare_guess(USERNAME, PASSWORD).unwrap();
    seen.add_ticket_proof(&ticket);
    let count_admitted =
        |add_proof: &dyn Fn(&mut Guess)| count_guesses(&fixture, [&ALL[..]], add_proof);
    assert_eq!(
        count_admitted(&|guess| (guess.request.timestamp, guess.request.owner_proof) =
            (seen.request.timestamp, seen.request.owner_proof)),
        0
    );
    assert_eq!(
        count_admitted(&|guess| {
            guess.add_ticket_proof(&ticket);
            guess.request.timestamp = guess.request.timestamp + SECOND;
        }),
        0
    );
    let now = fixture.get_time();
    for other in [
        fixture.issue_ticket(Action::Reset),
        fixture.issue_ticket_at("bob", Action::Admit, now),
        fixture.issue_ticket_at(USERNAME, Action::Admit, now - Ticket::DEFAULT_LIFETIME),
    ] {
        assert_eq!(count_admitted(&|guess| guess.add_ticket_proof(&other)), 0);
    }
    assert_eq!(count_admitted(&|guess| guess.add_ticket_proof(&ticket)), 1);
}

#[test]
fn answers_combine_only_under_one_ticket_proof() {
    let fixture = Fixture::new(6);
    let mut guess = fixture.guesser.prepare_guess(USERNAME, PASSWORD).unwrap();
    fixture.block_on(guess.request_evaluations(&ALL[..2]));
    guess.add_ticket_proof(&fixture.issue_ticket(Action::Admit));
    assert!(matches!(guess.request.owner_proof, Some(OwnerProof::Ticket(_))));
    fixture.block_on(guess.request_evaluations(&ALL[2..4]));
    assert_eq!(fixture.block_on(guess.test_password()), splitpass_sim::guesser::Verdict::Undecided);
}

#[test]
fn owner_keeps_its_part_when_tickets_are_enabled_during_an_attack() {
    let fixture = Fixture::new(7);
    let registrar = fixture.registrar.get_public_key();
    fixture.change_settings(|settings| settings.put_registrar(registrar, &[Action::Register]));
    assert_eq!(fill_part(&fixture, |_| {}), 8);
    fixture.change_settings(|settings| settings.put_registrar(registrar, &[Action::Admit]));
    let ticket = fixture.issue_ticket(Action::Admit);
    assert_eq!(fill_part(&fixture, |guess| guess.add_ticket_proof(&ticket)), 0);
    assert_eq!(fill_part(&fixture, |guess| guess.add_device_proof(&fixture.device_key)), 3);
}

#[test]
fn start_with_a_ticket_and_the_longest_audience_fits_a_datagram() {
    let fixture = Fixture::new(8);
    fill_part(&fixture, |_| {});
    fixture.network.set_packet_interceptor(|network, transmission| {
        assert_eq!(transmission.carrier, Carrier::Datagram);
        network.transmit_packet(transmission)
    });
    let mut config = Simulation::build_client_config(&ALL);
    config.transport = Some(Carrier::Datagram);
    let request = SessionRequest {
        audience: "a".repeat(MAX_AUDIENCE_BYTES),
        nonce: None,
        application_key: Some(fixture.application_key.get_public_key()),
    };
    let (client, ticket) =
        (fixture.client.with_config(config), fixture.issue_ticket(Action::Admit));
    let options = LoginOptions { ticket: Some(&ticket), ..Default::default() };
    fixture.block_on(client.login(USERNAME, PASSWORD, &request, options)).unwrap();
}

#[test]
fn ticket_that_is_ahead_of_the_third_honest_operator_does_not_reject_the_password() {
    let fixture = Fixture::new(9);
    fill_part(&fixture, |_| {});
    Coalition::new(&fixture, &ALL[..2], Behavior::ForeignEnvelope).install();
    // Only operator 5 gets the start before the ticket's issue time.
    for operator in &ALL[..4] {
        fixture.network.set_client_delay(*operator, SECOND / 40);
    }
    let ticket = fixture.issue_ticket_at(USERNAME, Action::Admit, fixture.get_time() + SECOND / 50);
    fixture.log_in(PASSWORD, Some(&ticket)).unwrap();
}

#[test]
fn wrong_password_with_a_ticket_that_is_ahead_is_rejected_beside_a_full_disk() {
    let fixture = Fixture::new(9);
    fill_part(&fixture, |_| {});
    fixture.get_disk(ALL[4].into()).set_failing(true);
    let ticket = fixture.issue_ticket_at(USERNAME, Action::Admit, fixture.get_time() + SECOND / 50);
    assert_eq!(fixture.log_in("typo", Some(&ticket)).unwrap_err(), ClientError::InvalidCredentials);
}

#[test]
fn ticket_admits_from_4_s_before_its_issue_time() {
    let fixture = Fixture::new(9);
    fill_part(&fixture, |_| {});
    for (lead, expected_count) in [(5 * SECOND, 0), (4 * SECOND - SECOND / 10, 1)] {
        let ticket = fixture.issue_ticket_at(USERNAME, Action::Admit, fixture.get_time() + lead);
        let count = count_guesses(&fixture, [&ALL[..]], |guess| guess.add_ticket_proof(&ticket));
        assert_eq!(count, expected_count, "{lead:?}");
    }
}

#[test]
fn repetition_without_a_ticket_does_not_renew_an_entry_in_the_ticket_holders_part() {
    let fixture = Fixture::new(9);
    fill_part(&fixture, |_| {});
    fixture.advance_time(1800 * SECOND);
    let ticket = fixture.issue_ticket(Action::Admit);
    let mut guesses = [(); 2].map(|()| fixture.guesser.prepare_guess(USERNAME, "wrong").unwrap());
    for guess in &mut guesses {
        guess.add_ticket_proof(&ticket);
        fixture.block_on(guess.request_reserved_evaluations(&ALL));
        assert!(guess.is_decided());
    }
    // The open part's entries expire, and the ticket too.
    fixture.advance_time(1900 * SECOND);
    for guess in &mut guesses {
        guess.request.owner_proof = None;
        guess.renew_timestamp();
        fixture.block_on(guess.request_reserved_evaluations(&ALL));
    }
    assert_eq!(fill_part(&fixture, |_| {}), 4);
    fixture.log_in(PASSWORD, Some(&fixture.issue_ticket(Action::Admit))).unwrap();
}

#[test]
fn new_recovery_code_keeps_the_device_key_of_the_other_devices() {
    let old_key = SigningKey::from_seed(&[1; 32]);
    for (seed, has_key, is_current) in [(10, false, false), (11, true, false), (12, true, true)] {
        let fixture = Fixture::new(seed);
        let key = if is_current { &fixture.device_key } else { &old_key };
        let mut device =
            DeviceState { device_key: has_key.then(|| key.clone()), ..Default::default() };
        let ticket = fixture.issue_ticket(Action::RecoveryCode);
        let options = WriteOptions { device: Some(&mut device), ticket: Some(&ticket) };
        fixture
            .block_on(fixture.client.replace_recovery_code(USERNAME, PASSWORD, options))
            .unwrap();
        assert_eq!(fill_part(&fixture, |_| {}), 6);
        log_in_as_owner(&fixture).unwrap();
    }
}
