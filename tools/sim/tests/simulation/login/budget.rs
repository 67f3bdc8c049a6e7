//! What adds, renews and removes an attempt, and who may use the reserved part of the limit.

use splitpass_client_core::{
    ClientError, DeviceState, LoginOptions, WriteOptions, build_registration,
};
use splitpass_crypto::SigningKey;
use splitpass_node::records::Record;
use splitpass_node::{PeerRequest, repair};
use splitpass_protocol::AccountId;
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{FinishPayload, Refusal, Request, Response};
use splitpass_protocol::statement::{Certified, Statement};
use splitpass_sim::guesser::{Guess, SUBSETS, Verdict};

use super::{
    ALL, CONTEXT_LIFETIME, DEVICE_LIMIT, Fixture, LIMIT, OPEN_LIMIT, PASSWORD, SECOND, USERNAME,
    WINDOW,
};

/// Finishes `guess` at the first three operators and returns their signatures.
pub(super) fn certify(fixture: &Fixture, guess: &Guess) -> Certified<Statement> {
    let payloads = SUBSETS[0].map(|operator| {
        let Ok(Response::Finish(ciphertext)) = fixture.finish(guess, operator) else {
            panic!("operator {operator} refused a valid KE3");
        };
        let (_, session_key) = guess.build_finish(operator).expect("the handshake was open");
        FinishPayload::decrypt(&session_key, &ciphertext).expect("the payload is authentic")
    });
    Certified {
        statement: payloads[0].statement.clone(),
        signatures: payloads.map(|it| it.signature),
    }
}

#[test]
fn retry_renews_its_entry_and_adds_none() {
    let fixture = Fixture::new(1);
    let mut guess = fixture.prepare_guess("wrong");
    fixture.block_on(guess.request_evaluations(&ALL));
    fixture.sleep(WINDOW / 2);
    guess.request.timestamp = guess.request.timestamp + WINDOW / 2;
    fixture.block_on(guess.request_evaluations(&ALL[..2]));
    assert_eq!(fixture.count_attempts(), [1; 5]);
    fixture.sleep(WINDOW + 3 * CONTEXT_LIFETIME - SECOND);
    assert_eq!(fixture.count_attempts(), [1, 1, 0, 0, 0]);
    fixture.sleep(2 * SECOND);
    assert_eq!(fixture.count_attempts(), [0; 5]);
}

#[test]
fn throttled_login_records_nothing_and_succeeds_after_retry_after() {
    let fixture = Fixture::new(2);
    fixture.add_attempts(OPEN_LIMIT);
    fixture.restart_all();
    fixture.sleep(10 * SECOND);
    let Err(ClientError::Throttled { retry_after_s }) = fixture.block_on(fixture.login(PASSWORD))
    else {
        panic!("the login is not throttled");
    };
    assert_eq!(fixture.count_attempts(), [OPEN_LIMIT; 5]);
    fixture.sleep((retry_after_s - 3) * SECOND);
    assert_eq!(fixture.count_attempts(), [OPEN_LIMIT; 5]);
    fixture.sleep(3 * SECOND);
    fixture.block_on(fixture.login(PASSWORD)).expect("an attempt has expired");
}

#[test]
fn success_and_change_remove_no_other_attempt() {
    let fixture = Fixture::new(3);
    fixture.add_attempts(5);
    fixture.block_on(fixture.login(PASSWORD)).expect("the account has room");
    fixture.change_password("new password");
    assert_eq!(fixture.count_attempts(), [5; 5]);
}

#[test]
fn reset_admits_the_resetting_device_and_no_other() {
    let fixture = Fixture::new(4);
    fixture.add_attempts(OPEN_LIMIT);
    fixture.sleep(5 * SECOND);
    let (client, mut device) = (&fixture.client, DeviceState::default());
    fixture
        .block_on(client.reset(
            USERNAME,
            &fixture.recovery_code,
            PASSWORD,
            WriteOptions { device: Some(&mut device), ..Default::default() },
        ))
        .expect("the recovery code is correct");
    fixture
        .block_on(client.login(
            USERNAME,
            PASSWORD,
            &Default::default(),
            LoginOptions { device: Some(&mut device), ..Default::default() },
        ))
        .expect("the device holds the new device key");
    fixture.sleep(SECOND);
    for result in
        [fixture.block_on(fixture.login(PASSWORD)), fixture.block_on(fixture.login_as_owner())]
    {
        assert!(matches!(result, Err(ClientError::Throttled { .. })), "{result:?}");
    }
    assert_eq!(fixture.count_attempts(), [OPEN_LIMIT; 5]);
}

#[test]
fn case_variants_of_a_username_share_one_budget() {
    let fixture = Fixture::new(5);
    for username in ["alice", "Alice", "ALICE"] {
        let request = Default::default();
        let result =
            fixture.block_on(fixture.client.login(username, "wrong", &request, Default::default()));
        assert_eq!(result.err(), Some(ClientError::InvalidCredentials));
    }
    assert_eq!(fixture.count_attempts(), [3; 5]);
}

#[test]
fn replayed_finishes_and_tokens_remove_no_other_attempt() {
    let fixture = Fixture::new(6);
    let guess = fixture.open_handshakes(&ALL);
    let token = Request::Confirm(certify(&fixture, &guess));
    fixture.add_attempts(4);
    assert_eq!(fixture.finish(&guess, ALL[0]), Err(Refusal::UnknownHandshake));
    for operator in ALL.iter().cycle().take(15) {
        assert_eq!(fixture.send(*operator, &token), Ok(Response::Done));
    }
    assert_eq!(fixture.count_attempts(), [4; 5]);
}

#[test]
fn proof_of_an_old_password_does_not_cover_a_guess_at_the_new_one() {
    let fixture = Fixture::new(7);
    let mut guess = fixture.open_handshakes(&ALL);
    let token = Request::Confirm(certify(&fixture, &guess));
    fixture.change_password("new password");
    // Operators that saw the proof only reserve at first.
    fixture.block_on(guess.request_evaluations(&ALL));
    fixture.block_on(guess.request_evaluations(&ALL));
    for operator in ALL {
        assert_eq!(fixture.send(operator, &token), Ok(Response::Done));
    }
    fixture.sleep(CONTEXT_LIFETIME);
    assert_eq!(fixture.count_attempts(), [1; 5]);
}

#[test]
fn token_confirms_only_its_own_attempt_and_only_with_three_signers() {
    let fixture = Fixture::new(8);
    let mut wrong_guess = fixture.prepare_guess("wrong");
    fixture.block_on(wrong_guess.request_evaluations(&ALL));
    let mut forged = certify(&fixture, &fixture.open_handshakes(&ALL[..3]));
    let Statement::Session(claims) = &mut forged.statement else { panic!("not a session") };
    claims.attempt = wrong_guess.get_attempt();
    let cluster = fixture.simulation.get_cluster();
    let [first, second] = [ALL[0], ALL[1]]
        .map(|operator| fixture.simulation.get_keys(operator).sign(&cluster, &forged.statement));
    let third = forged.signatures[2];
    for signatures in [forged.signatures, [first, second, third], [first, second, first]] {
        let request = Request::Confirm(Certified { signatures, ..forged.clone() });
        assert_eq!(fixture.send(ALL[4], &request), Err(Refusal::InvalidProof));
    }
    // The peers, which never saw a proof, do not confirm it either.
    fixture.sleep(3 * CONTEXT_LIFETIME);
    assert_eq!(fixture.count_attempts(), [1; 5]);
}

#[test]
fn attempt_that_no_peer_saw_stays() {
    let fixture = Fixture::new(9);
    fixture.block_on(fixture.prepare_guess(PASSWORD).request_evaluations(&ALL[..1]));
    fixture.sleep(WINDOW);
    assert_eq!(fixture.count_attempts(), [1, 0, 0, 0, 0]);
}

#[test]
fn evaluation_under_another_account_tests_nothing() {
    let fixture = Fixture::new(10);
    let (simulation, cluster) = (&fixture.simulation, fixture.simulation.get_cluster());
    let registration =
        simulation.scheduler.sample(|rng| build_registration(&cluster, "bob", PASSWORD, rng));
    let WriteValue::Register { credential, recovery_key } = registration.expect("valid").value
    else {
        panic!("not a registration");
    };
    // Bob's credential, sealed shares included, is also committed under Mallory's name.
    for (username, expected) in [("bob", Verdict::Correct), ("mallory", Verdict::Undecided)] {
        let account = AccountId::derive(cluster.get_id(), username);
        let record =
            Record::certify_registration(account, credential.clone(), recovery_key, |vote| {
                SUBSETS[0].map(|operator| simulation.get_keys(operator).sign(&cluster, vote))
            });
        let offer = PeerRequest::Repair(repair::PeerRequest::Offer(vec![record.expect("valid")]));
        for operator in ALL {
            let node = simulation.get_node(operator.into());
            fixture.block_on(node.handle_peer_request(ALL[0], &encode(&offer)));
        }
        let mut guess = fixture.guesser.prepare_guess("bob", PASSWORD).expect("valid");
        guess.request.account = account;
        fixture.block_on(guess.request_evaluations(&ALL));
        assert_eq!(fixture.block_on(guess.test_password()), expected, "{username}");
    }
}

#[test]
fn flood_of_unknown_usernames_evicts_no_attempt() {
    let fixture = Fixture::new(11);
    fixture.add_attempts(OPEN_LIMIT);
    for index in 0..2000 {
        let mut guess = fixture.guesser.prepare_guess(&format!("user{index}"), "x").expect("valid");
        fixture.block_on(guess.request_evaluations(&ALL[..1]));
    }
    fixture.sleep(2 * CONTEXT_LIFETIME);
    let get_statistics = || fixture.simulation.get_node(ALL[0].into()).get_login_statistics();
    assert_eq!(get_statistics().attempt_count as usize, 2000 + OPEN_LIMIT);
    assert_eq!(fixture.count_attempts(), [OPEN_LIMIT; 5]);

    fixture.sleep(WINDOW + 3 * CONTEXT_LIFETIME);
    let statistics = get_statistics();
    assert_eq!((statistics.handshake_count, statistics.scheduled_check_count), (0, 0));
    let disk = fixture.simulation.get_disk(ALL[0].into());
    assert_eq!(disk.list_rows(splitpass_protocol::store::Table::Attempts), []);
}

#[test]
fn gauges_follow_every_write_and_expiry_without_a_sweep() {
    let fixture = Fixture::new(11);
    let get_gauges = || {
        let statistics = fixture.simulation.get_node(ALL[0].into()).get_login_statistics();
        (statistics.attempt_count as usize, statistics.throttled_account_count)
    };
    fixture.add_attempts(OPEN_LIMIT);
    assert_eq!(get_gauges(), (OPEN_LIMIT, 1));
    fixture.sleep(WINDOW / 2);
    for count in 1..=1000 {
        let mut guess = fixture.guesser.prepare_guess(&format!("user{count}"), "x").expect("valid");
        fixture.block_on(guess.request_evaluations(&ALL[..1]));
        assert_eq!(get_gauges(), (OPEN_LIMIT + count, 1));
    }
    fixture.sleep(WINDOW / 2 + 3 * CONTEXT_LIFETIME + SECOND);
    assert_eq!(get_gauges(), (1000, 0));
}

#[test]
fn owner_logs_in_while_a_botnet_keeps_the_account_throttled() {
    let fixture = Fixture::new(12);
    for _ in 0..20 {
        let burst = SUBSETS.iter().cycle().take(50).map(|subset| async {
            fixture.prepare_guess("wrong").request_evaluations(subset).await;
        });
        let both =
            futures::future::join(futures::future::join_all(burst), fixture.login_as_owner());
        fixture.block_on(both).1.expect("the reserved part has room");
        fixture.sleep(CONTEXT_LIFETIME);
    }
    assert_eq!(fixture.count_attempts(), [OPEN_LIMIT; 5]);
}

#[test]
fn rebuild_leaves_the_reserved_part_to_the_owner() {
    let fixture = Fixture::new(15);
    fixture.add_attempts_with_false_proofs();
    fixture.rebuild(ALL[0]);
    assert!(fixture.count_attempts()[0] >= 3 * OPEN_LIMIT);
    ALL[3..].iter().for_each(|operator| fixture.simulation.crash((*operator).into()));
    fixture.block_on(fixture.login_as_owner()).expect("the reserved part has room");
}

#[test]
fn new_device_key_admits_the_owner_at_a_stale_operator() {
    let fixture = Fixture::new(16);
    let (simulation, mut device) = (&fixture.simulation, DeviceState::default());
    fixture.add_attempts(OPEN_LIMIT);
    simulation.partition(&[ALL[0].into()]);
    let reset = fixture.client.reset(
        USERNAME,
        &fixture.recovery_code,
        PASSWORD,
        WriteOptions { device: Some(&mut device), ..Default::default() },
    );
    fixture.block_on(reset).expect("four operators are connected");
    fixture.sleep(5 * SECOND);
    simulation.network.heal();
    let (client, request) = (simulation.create_client_for(&ALL[..3]), Default::default());
    let login = client.login(
        USERNAME,
        PASSWORD,
        &request,
        LoginOptions { device: Some(&mut device), ..Default::default() },
    );
    fixture.block_on(login).expect("the stale operator pulls the new device key");
}

#[test]
fn recovery_code_admits_a_new_device() {
    let fixture = Fixture::new(13);
    fixture.add_attempts(OPEN_LIMIT);
    let recovery_code = Some(fixture.recovery_code.clone());
    let mut device = DeviceState { recovery_code, ..DeviceState::default() };
    let request = Default::default();
    let login = fixture.client.login(
        USERNAME,
        PASSWORD,
        &request,
        LoginOptions { device: Some(&mut device), ..Default::default() },
    );
    fixture.block_on(login).expect("the reserved part has room");
}

#[test]
fn reserved_part_needs_a_proof_for_the_same_element_and_timestamp() {
    let fixture = Fixture::new(14);
    fixture.add_attempts(OPEN_LIMIT);
    let is_evaluated =
        |guess: &mut Guess| fixture.block_on(guess.request_evaluations(&ALL[..1]))[0].is_ok();
    let mut owner = fixture.prepare_guess("typo");
    owner.add_device_proof(&fixture.device_key);
    assert!(is_evaluated(&mut owner));

    let mut other = fixture.prepare_guess("wrong");
    other.request.timestamp = owner.request.timestamp;
    other.request.owner_proof = owner.request.owner_proof;
    assert!(!is_evaluated(&mut other), "another element");
    other.add_device_proof(&SigningKey::from_seed(&[1; 32]));
    assert!(!is_evaluated(&mut other), "another key");
    owner.request.timestamp.0 += 1;
    assert!(!is_evaluated(&mut owner), "a renewal with another timestamp");

    (0..LIMIT).for_each(|_| fixture.block_on(fixture.guess(&ALL)));
    assert_eq!(fixture.count_attempts(), [DEVICE_LIMIT; 5]);
}
