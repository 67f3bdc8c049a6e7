//! What operators signed under a write that an accepted loss discards, whose version is issued again.

use splitpass_client_core::{ClientError, Session, Ticket, Username, WriteOptions};
use splitpass_crypto::SigningKey;
use splitpass_protocol::Nonce;
use splitpass_protocol::message::Request;
use splitpass_protocol::statement::{Certified, Statement};
use splitpass_protocol::ticket::Action;
use splitpass_sim::workload::HeldLogin;
use splitpass_verifier::Challenge;

use super::*;
use crate::support::get_operator;

const THIEF_PASSWORD: &str = "thief password";

async fn create_session(client: &Client, username: &str, password: &str) -> Session {
    let request = SessionRequest::default();
    client.login(username, password, &request, Default::default()).await.expect("it is correct")
}

/// Stops operators 4 and 5, and sets [`THIEF_PASSWORD`] in the last of `write_count` changes.
async fn write_at_three_operators(simulation: &Simulation, write_count: usize) {
    crash_nodes(simulation, &[4, 5]);
    let (client, mut password) = (simulation.create_client(), OLD_PASSWORD);
    for _ in 0..write_count {
        let change = client.change_password(USERNAME, password, THIEF_PASSWORD, Default::default());
        change.await.expect("three operators run");
        password = THIEF_PASSWORD;
    }
}

async fn lose_three_disks(simulation: &Simulation) {
    wipe_nodes(simulation, &[1, 2, 3]);
    start_nodes(simulation, &[4, 5]);
    accept_loss(simulation, &[1, 2, 3]);
    simulation.wait_until_ready().await;
}

async fn assert_current(simulation: &Simulation, session: &Session, expected: bool) {
    for operators in [[1, 2, 3], [3, 4, 5], [1, 4, 5]] {
        let result = create_client(simulation, &operators).check_session(&session.certified).await;
        assert_eq!(result.map_err(|error: ClientError| error.to_string()), Ok(expected));
    }
}

#[test]
fn session_of_a_lost_write_ends_and_no_later_write_revives_it() {
    for write_count in [1, 3] {
        let simulation = &start_with_account(write_count as u64);
        simulation.block_on(async {
            write_at_three_operators(simulation, write_count).await;
            let client = simulation.create_client();
            let thief_session = create_session(&client, USERNAME, THIEF_PASSWORD).await;
            lose_three_disks(simulation).await;

            assert_eq!(change_password(simulation, &[1, 4, 5]).await, "ok");
            simulation.sleep(5 * SECOND).await;
            assert_current(simulation, &thief_session, false).await;
            let session = create_session(&client, USERNAME, NEW_PASSWORD).await;
            assert_current(simulation, &session, true).await;

            // Ordinary takeovers neither forget the loss nor repeat it.
            simulation.sleep(10 * MINUTE).await;
            let session = create_session(&client, USERNAME, NEW_PASSWORD).await;
            for operator in 1..=5 {
                wipe_nodes(simulation, &[operator]);
                simulation.wait_until_ready().await;
            }
            simulation.rotate_keys();
            create_session(&client, USERNAME, NEW_PASSWORD).await;
            client.wait_until_idle().await;
            let refreshed_session = create_session(&client, USERNAME, NEW_PASSWORD).await;
            assert_eq!(refreshed_session.certified.statement.version, 3);
            assert_current(simulation, &thief_session, false).await;
            assert_current(simulation, &session, true).await;
        });
    }
}

#[test]
fn session_of_a_write_that_survives_a_loss_stays_current() {
    let simulation = &start_with_account(4);
    simulation.block_on(async {
        crash_nodes(simulation, &[4, 5]);
        let session = create_session(&simulation.create_client(), USERNAME, OLD_PASSWORD).await;
        lose_three_disks(simulation).await;
        assert_current(simulation, &session, true).await;
        assert_eq!(change_password(simulation, &[1, 2, 3]).await, "ok");
        simulation.sleep(5 * SECOND).await;
        assert_current(simulation, &session, false).await;
    });
}

/// Returns a session that begins `password_age` after its password was set, and is followed by a
/// refresh after `incident`.
async fn create_session_before_refresh(
    simulation: &Simulation,
    password_age: Duration,
    incident: impl Future<Output = ()>,
) -> Session {
    simulation.sleep(password_age).await;
    let client = create_client(simulation, &[1, 2, 3]);
    let session = create_session(&client, USERNAME, OLD_PASSWORD).await;
    incident.await;
    simulation.rotate_keys();
    create_session(&client, USERNAME, OLD_PASSWORD).await;
    client.wait_until_idle().await;
    let refreshed_session = create_session(&client, USERNAME, OLD_PASSWORD).await;
    assert_eq!(refreshed_session.certified.statement.version, 2);
    simulation.sleep(5 * SECOND).await;
    session
}

/// Has operator 1 take its partitions over under an epoch from the clock, with no loss.
async fn forge_loss_epoch(simulation: &Simulation) {
    let epoch = (simulation.get_node(get_name(1)).get_time().0 / 1000) as u32 - 60;
    let request = takeover::PeerRequest::AnnounceClaim(sign_claim(simulation, 1, epoch));
    send_request(simulation, (1, 1), request).await.expect("the claim is valid");
    simulation.wait_until_ready().await;
}

async fn stop_two_and_lose_three_disks(simulation: &Simulation) {
    crash_nodes(simulation, &[4, 5]);
    lose_three_disks(simulation).await;
}

#[test]
fn refresh_after_a_real_or_forged_loss_keeps_an_earlier_session() {
    for is_forged in [false, true] {
        let simulation = &start_with_account(7);
        let incident = match is_forged {
            true => forge_loss_epoch(simulation).left_future(),
            false => stop_two_and_lose_three_disks(simulation).right_future(),
        };
        simulation.block_on(async {
            let session = create_session_before_refresh(simulation, 3 * MINUTE, incident).await;
            assert_current(simulation, &session, true).await;
        });
    }
}

fn check_session_of_a_new_password(simulation: &Simulation, incident: impl Future<Output = ()>) {
    simulation.block_on(async {
        let session = create_session_before_refresh(simulation, Duration::ZERO, incident).await;
        let result = simulation.create_client().check_session(&session.certified).await;
        assert!(result.expect("the operators agree"), "the refresh ended the session");
    });
}

#[test]
fn refresh_after_a_loss_keeps_the_first_session_of_a_password() {
    let simulation = &start_with_account(8);
    check_session_of_a_new_password(simulation, stop_two_and_lose_three_disks(simulation));
}

#[test]
fn refresh_after_a_forged_loss_keeps_the_first_session_of_a_password() {
    let simulation = &start_with_account(9);
    check_session_of_a_new_password(simulation, forge_loss_epoch(simulation));
}

/// All five lose the claims too, so counting would give each operator its lost epoch again.
#[test]
fn session_of_a_lost_write_ends_if_the_backup_predates_the_epochs_of_its_signers() {
    let simulation = &start_with_account(5);
    simulation.block_on(async {
        let image = simulation.get_disk(get_name(5)).copy_image();
        for operator in 1..=3 {
            wipe_nodes(simulation, &[operator]);
            simulation.wait_until_ready().await;
        }
        write_at_three_operators(simulation, 1).await;
        let session = create_session(&simulation.create_client(), USERNAME, THIEF_PASSWORD).await;
        (1..=5).for_each(|operator| simulation.wipe(get_name(operator)));
        simulation.replace_disk(get_name(5), image, StoreOrigin::Suspect);
        start_nodes(simulation, &[1, 2, 3, 4, 5]);
        accept_loss(simulation, &[1, 2, 3, 4, 5]);
        simulation.wait_until_ready().await;
        assert_eq!(change_password(simulation, &[1, 2, 3, 4, 5]).await, "ok");
        simulation.sleep(5 * SECOND).await;
        assert_current(simulation, &session, false).await;
    });
}

#[test]
fn proof_of_a_lost_password_frees_no_guess_at_the_password_with_its_version() {
    let simulation = &start_with_account(6);
    simulation.block_on(async {
        write_at_three_operators(simulation, 1).await;
        let (cluster, driver) = (simulation.get_cluster(), simulation.create_client_driver());
        let challenge = Challenge {
            audience: "default".to_owned(),
            nonce: Nonce([0; 32]),
            public_key: simulation.application_key.get_public_key(),
        };
        let guesser = Guesser::new(Arc::clone(&cluster), Arc::clone(&driver) as _);
        let mut login = HeldLogin::new(cluster, driver, USERNAME, THIEF_PASSWORD, challenge);
        let operators = [1, 2, 3].map(get_operator);
        assert!(login.open_envelope(&operators).await);
        for operator in operators {
            login.collect_signature(operator).await.expect("the password is correct");
        }
        let (_, request) = login.build_request().expect("three operators signed");
        let Certified { statement, signatures } = request.token.decode().expect("it is valid");
        let account = statement.account;
        lose_three_disks(simulation).await;
        assert_eq!(change_password(simulation, &[1, 2, 3, 4, 5]).await, "ok");
        simulation.sleep(5 * SECOND).await;

        login.guess.renew_timestamp();
        let results = login.guess.request_evaluations(&OperatorIndex::ALL).await;
        assert!(results.iter().all(Result::is_ok));
        let proof = Certified { statement: Statement::Session(statement), signatures };
        guesser.broadcast_request(&OperatorIndex::ALL, &Request::Confirm(proof)).await;
        simulation.sleep(MINUTE).await;
        for operator in 1..=5 {
            assert_eq!(simulation.get_node(get_name(operator)).count_attempts(&account), Ok(1));
        }
    });
}

#[test]
fn refresh_after_an_accepted_loss_ends_no_session() {
    let simulation = &start_with_account(4);
    simulation.block_on(async {
        let (client, request) = (simulation.create_client(), SessionRequest::default());
        let create_session = async || {
            let session = client.login(USERNAME, OLD_PASSWORD, &request, Default::default()).await;
            client.wait_until_idle().await;
            session.expect("the password is correct").certified
        };
        let session = create_session().await;
        wipe_nodes(simulation, &[1, 2, 3]);
        accept_loss(simulation, &[1, 2, 3]);
        simulation.wait_until_ready().await;
        simulation.rotate_keys();
        assert_eq!(client.check_session(&session).await, Ok(true));
        create_session().await;
        assert_eq!(create_session().await.statement.version, 2);
        simulation.sleep(5 * SECOND).await;
        let is_current = client.check_session(&session).await.expect("all operators run");
        assert!(is_current, "a refresh ends a session from before an accepted loss");
    });
}

/// Every operator loses the lineage that it had from holding the state before the refresh.
#[test]
fn takeovers_after_a_loss_and_a_refresh_keep_the_first_session_of_a_password() {
    let simulation = &start_with_account(10);
    simulation.block_on(async {
        let incident = stop_two_and_lose_three_disks(simulation);
        let session = create_session_before_refresh(simulation, Duration::ZERO, incident).await;
        for operator in 1..=5 {
            wipe_nodes(simulation, &[operator]);
            simulation.wait_until_ready().await;
        }
        assert_current(simulation, &session, true).await;
    });
}

#[test]
fn new_recovery_code_after_a_loss_keeps_only_the_sessions_of_a_surviving_password() {
    for is_lost in [false, true] {
        let (mut config, registrar) =
            (SimulationConfig::default(), SigningKey::from_seed(&[7; 32]));
        config.settings.put_registrar(registrar.get_public_key(), &Action::ALL);
        let simulation = &Simulation::with_config(11, config);
        simulation.block_on(async {
            register_account(simulation, USERNAME).await;
            simulation.sleep(5 * SECOND).await;
            write_at_three_operators(simulation, is_lost.into()).await;
            let client = simulation.create_client();
            let mut password = if is_lost { THIEF_PASSWORD } else { OLD_PASSWORD };
            let session = create_session(&client, USERNAME, password).await;
            lose_three_disks(simulation).await;
            if is_lost {
                assert_eq!(change_password(simulation, &[1, 2, 3, 4, 5]).await, "ok");
                password = NEW_PASSWORD;
            }
            simulation.sleep(5 * SECOND).await;

            let (cluster, now) =
                (simulation.get_cluster(), simulation.get_node(get_name(1)).get_time());
            let (username, action) =
                (Username::parse(USERNAME).expect("it is valid"), Action::RecoveryCode);
            let ticket = simulation.scheduler.sample(|rng| {
                Ticket::sign(
                    cluster.get_id(),
                    &username,
                    action,
                    &registrar,
                    now..now + MINUTE,
                    rng,
                )
            });
            let options = WriteOptions { ticket: Some(&ticket), ..Default::default() };
            client.replace_recovery_code(USERNAME, password, options).await.expect("all five run");
            simulation.sleep(5 * SECOND).await;
            assert_current(simulation, &session, !is_lost).await;
        });
    }
}
