//! Clients whose `cluster.json` is older than the operators'.

use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::try_join_all;
use itertools::Itertools;
use splitpass_client_core::Platform;
use splitpass_crypto::{Argon2Profile, OprfOutput};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::account::{WriteKind, WriteValue};
use splitpass_protocol::cluster::{EpochKeys, OperatorChange, SignedUpdate};
use splitpass_protocol::message::Purpose;
use splitpass_protocol::transport::ReplyPacket;
use splitpass_sim::guesser::Guesser;
use splitpass_sim::hooks::{HookedPlatform, PlatformHooks, StretchFuture};
use splitpass_sim::malicious::{Behavior, Coalition};
use splitpass_verifier::internal::OfflineVerifier;

use super::transport::SlowStretch;
use super::*;

/// Returns the key epochs of each credential that a client sent to operator 1.
fn list_written_key_epochs(fixture: &Fixture) -> Vec<[u32; 5]> {
    let get_epochs = |(name, request): &(_, Request)| match request {
        Request::Write(write) if *name == get_name(1) => match &write.value {
            WriteValue::Change(credential) | WriteValue::Refresh(credential) => {
                Some(credential.header.key_epochs)
            }
            _ => None,
        },
        _ => None,
    };
    fixture.requests.lock().iter().filter_map(get_epochs).collect()
}

#[test]
fn login_learns_a_full_key_rotation_and_refreshes_the_credential_once() {
    let (fixture, mut device) = (Fixture::new(0), DeviceState::default());
    let mut log_in = || {
        let session = fixture.log_in_with(&fixture.client, PASSWORD, Some(&mut device)).0.unwrap();
        fixture.block_on(fixture.client.wait_until_idle());
        let claims = session.certified.statement;
        (claims.version, claims.generation, device.device_key.as_ref().unwrap().get_public_key())
    };
    let (_, generation, device_key) = log_in();
    fixture.rotate_keys();
    assert_eq!(log_in(), (1, generation, device_key));
    assert_eq!(log_in(), (2, generation, device_key));
    assert_eq!(list_written_key_epochs(&fixture), [[1; 5]]);
    assert_eq!(fixture.client.get_cluster().get_digest(), fixture.get_cluster().get_digest());
}

#[test]
fn login_that_ends_before_the_new_cluster_json_arrives_refreshes_the_credential() {
    let fixture = Fixture::new(0);
    let [_, activated, _] = fixture.prepare_rotation(OperatorIndex::ALL[4]);
    fixture.publish_cluster(activated);
    fixture.delay_requests(|_, request| delay_if(is_download(request), SECOND / 2));
    fixture.log_in_with_known_application_key().unwrap();
    assert_eq!(fixture.client.get_cluster().get_key_epochs(), [0; 5]);
    fixture.block_on(fixture.client.wait_until_idle());
    assert_eq!(list_written_key_epochs(&fixture), [[0, 0, 0, 0, 1]]);
}

struct StretchCounter(Arc<AtomicUsize>);

impl PlatformHooks for StretchCounter {
    fn stretch(
        &self,
        inner: &Arc<dyn Platform>,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> StretchFuture {
        self.0.fetch_add(1, Ordering::Relaxed);
        let (delay, output) = (inner.sleep(ROUND_TRIP), inner.stretch(oprf_output, profile));
        delay.then(|()| output).boxed()
    }
}

#[test]
fn change_that_learns_a_key_rotation_in_its_login_needs_no_second_login() {
    // The second dealing takes longer than the part of the timeout that the login has left.
    for stretch_duration in [Duration::ZERO, 2 * SECOND] {
        let fixture = Fixture::new(9);
        let hooks = SlowStretch(stretch_duration);
        let platform = HookedPlatform { inner: fixture.create_client_driver(), hooks };
        let config = Simulation::build_client_config(&OperatorIndex::ALL);
        let config = ClientConfig { timeout: 3 * SECOND, ..config };
        let client = Client::new(fixture.get_cluster(), Arc::new(platform), config);
        fixture.rotate_keys();
        let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
        fixture.block_on(change).unwrap();
        let finishes = fixture.list_receivers(is_finish);
        assert!(finishes.iter().all_unique(), "{stretch_duration:?}: {finishes:?}");
        assert_eq!(list_written_key_epochs(&fixture), [[1; 5]], "{stretch_duration:?}");
        fixture.advance_time(TIMEOUT);
        assert_eq!([1, 2, 3, 4, 5].map(|operator| fixture.count_attempts(operator)), [0; 5]);
    }
}

#[test]
fn change_that_deals_again_searches_the_subsets_only_once() {
    let (fixture, stretch_count) = (Fixture::new(9), Arc::<AtomicUsize>::default());
    let hooks = StretchCounter(Arc::clone(&stretch_count));
    let platform = HookedPlatform { inner: fixture.create_client_driver(), hooks };
    let config = Simulation::build_client_config(&OperatorIndex::ALL);
    let client = Client::new(fixture.get_cluster(), Arc::new(platform), config);
    fixture.rotate_keys();
    // The unsealed document lacks the last update, so the adoption needs sealed downloads.
    let (rotated, operator) = (fixture.get_cluster(), OperatorIndex::ALL[0]);
    let change = OperatorChange::PutNodes(Vec::new());
    fixture.publish_cluster(rotated.change_own_entry(&fixture.get_keys(operator), change).unwrap());
    fixture.network.set_packet_interceptor(move |network, transmission| {
        let body = transmission.packet.body.answer_unsealed(&rotated);
        let edit_reply = |reply: Option<ReplyPacket>| {
            reply.map(|reply| ReplyPacket { body: body.unwrap_or(reply.body), ..reply })
        };
        network.transmit_packet(transmission).map_ok(edit_reply).boxed()
    });
    Coalition::new(&fixture, &OperatorIndex::ALL[..2], Behavior::WrongEvaluation).install();
    // The liars answer first, and all others during the first Argon2id run.
    for operator in 3..=5 {
        let latency = Duration::from_millis(3 * u64::from(operator));
        fixture.get_disk(get_name(operator)).set_sync_latency(latency);
    }
    fixture
        .block_on(client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default()))
        .unwrap();
    // Two credentials and ten subsets.
    assert_eq!(stretch_count.load(Ordering::Relaxed), 12);
}

/// Returns a fixture whose client has logged in, and whose refresh starts arrive 500 ms later.
fn begin_delayed_refresh(seed: u64) -> Fixture {
    let fixture = Fixture::new(seed);
    fixture.rotate_keys();
    fixture.block_on(fixture.client.update_cluster()).unwrap();
    fixture.delay_requests(|_, request| {
        let is_refresh = matches!(request, Request::Start(StartRequest {
            purpose: Purpose::Write(intent), ..
        }) if intent.kind == WriteKind::Refresh);
        delay_if(is_refresh, SECOND / 2)
    });
    fixture.log_in(PASSWORD).0.unwrap();
    assert!(fixture.client.is_refreshing());
    fixture
}

#[test]
fn refresh_that_a_change_overtakes_costs_no_attempt() {
    let fixture = begin_delayed_refresh(7);
    let client = fixture.create_client();
    fixture
        .block_on(client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default()))
        .unwrap();
    fixture.block_on(fixture.client.wait_until_idle());
    assert_eq!([1, 2, 3, 4, 5].map(|operator| fixture.count_attempts(operator)), [0; 5]);
}

#[test]
fn guess_that_is_repeated_across_a_refresh_and_a_change_is_one_attempt() {
    let fixture = begin_delayed_refresh(8);
    let guesser = Guesser::new(fixture.get_cluster(), fixture.create_client_driver());
    let mut guess = guesser.prepare_guess(USERNAME, "wrong").unwrap();
    let mut evaluate = || {
        let responses = fixture.block_on(guess.request_evaluations(&OperatorIndex::ALL));
        (responses[0].as_ref().unwrap().version_tag, fixture.count_attempts(1))
    };
    let (first_tag, _) = evaluate();
    fixture.block_on(fixture.client.wait_until_idle());
    let (second_tag, attempt_count) = evaluate();
    assert_ne!(first_tag, second_tag);
    assert_eq!(attempt_count, 1);
    let change =
        fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
    assert_eq!(evaluate().1, 1);
}

#[test]
fn change_is_never_sealed_to_retired_keys() {
    let fixture = Fixture::new(1);
    fixture.rotate_keys();
    let change =
        fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
    assert_eq!(list_written_key_epochs(&fixture), [[1; 5]]);
    fixture.log_in(NEW_PASSWORD).0.unwrap();
}

/// The rotation has revision 15, so the client's is lower, equal and higher.
#[test]
fn updates_that_one_operator_shows_only_to_a_client_hide_no_rotation_and_block_no_change() {
    for update_count in [1, 15, 20] {
        let fixture = Fixture::new(6);
        let keys = fixture.get_keys(get_name(5).operator);
        let forked = (0..update_count).fold(fixture.get_cluster(), |cluster, _| {
            let change = OperatorChange::PutNodes(Vec::new());
            cluster.change_own_entry(&keys, change).unwrap().into()
        });
        let config = Simulation::build_client_config(&OperatorIndex::ALL);
        let client = Client::new(forked, fixture.create_client_driver(), config);
        fixture.rotate_keys();
        let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
        assert!(fixture.block_on(change).is_ok(), "{update_count} updates");
        assert_eq!(list_written_key_epochs(&fixture), [[1; 5]]);
    }
}

#[test]
fn verifier_accepts_new_keys_after_an_update() {
    let fixture = Fixture::new(2);
    fixture.rotate_keys();
    let session = fixture.log_in_with(&fixture.create_client(), PASSWORD, None).0.unwrap();
    let verify = |cluster| {
        let (token, proof) = (session.encode_token(), session.compute_proof());
        let now = fixture.get_clock(get_name(1)).get_wall_time();
        OfflineVerifier::new(cluster, "default").verify(
            &token,
            &proof,
            &fixture.application_key,
            now,
        )
    };
    assert!(verify(fixture.client.get_cluster()).unwrap_err().may_need_cluster_update());
    fixture.pause(get_name(1));
    verify(fixture.block_on(fixture.client.update_cluster()).unwrap()).unwrap();
}

#[test]
fn two_operators_cannot_substitute_a_third_operators_keys_or_cause_repeated_downloads() {
    for fixture in [Fixture::new(3), Fixture::without_pages(3)] {
        let (cluster, victim) = (fixture.get_cluster(), get_name(3).operator);
        let keys = fixture.scheduler.sample(EpochKeys::generate).build_public_keys(vec![9]);
        let update = cluster.propose_operator_change(victim, OperatorChange::AddKeys(keys));
        let sign = |operator| fixture.get_keys(get_name(operator).operator).sign(&cluster, &update);
        let signatures = vec![sign(1), sign(2)];
        let mut document = cluster.get_document().clone();
        document.operator_updates[victim.to_offset()].push(SignedUpdate { update, signatures });
        let forged_page = build_forged_page(&cluster, &document);
        fixture.edit_replies(move |operator, reply| {
            if operator <= 2 {
                if let Ok(Response::ClusterUpdates(Some(page))) = &mut reply.result {
                    page.clone_from(&forged_page);
                }
                reply.cluster_digest.0 = [0xff; 32];
                if let Ok(Response::Cluster(served)) = &mut reply.result {
                    **served = document.clone();
                }
            }
        });
        let change =
            fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
        fixture.block_on(change).unwrap();
        (0..5).for_each(|_| drop(fixture.log_in(NEW_PASSWORD).0.unwrap()));
        assert_eq!(
            fixture.list_receivers(is_download).len(),
            2 + 2 * usize::from(fixture.refuses_pages)
        );
        assert_eq!(fixture.client.get_cluster().get_digest(), cluster.get_digest());
    }
}

#[test]
fn requests_go_to_each_operators_owner_of_the_account() {
    let config = SimulationConfig { node_counts: [1, 2, 3, 4, 2], ..SimulationConfig::default() };
    let fixture = Fixture::with_config(4, config);
    for index in 0..8 {
        fixture
            .block_on(fixture.client.register(
                &format!("user{index}"),
                PASSWORD,
                Default::default(),
            ))
            .unwrap();
    }
    let (cluster, requests) = (fixture.get_cluster(), fixture.requests.lock());
    for (name, request) in requests.iter() {
        let partition = cluster.get_partition(&request.get_account().unwrap());
        assert_eq!(name.id, cluster.get_owner(name.operator, partition).id);
    }
    assert!(requests.iter().any(|(name, _)| name.id.0 > 1));
}

#[test]
fn refreshes_after_a_rotation_are_limited_whatever_the_login_rate() {
    const LOGIN_RATE: u32 = 1000;
    let fixture = Fixture::new(5);
    let usernames: Vec<_> = (0..100).map(|index| format!("user{index}")).collect();
    let registrations =
        usernames.iter().map(|it| fixture.client.register(it, PASSWORD, Default::default()));
    fixture.block_on(try_join_all(registrations)).unwrap();
    fixture.rotate_keys();
    // No refresh arrives, so every login finds an outdated credential.
    let is_refresh = |request: &Request| {
        matches!(request, Request::Start(StartRequest { purpose: Purpose::Write(_), .. }))
    };
    fixture.delay_requests(move |_, request| delay_if(is_refresh(request), NEVER));
    let count_refreshes = || {
        let starts = fixture.list_starts().into_iter();
        starts.filter(|it| matches!(it.purpose, Purpose::Write(_))).unique_by(|it| it.ke1).count()
    };
    let run_one_second = || {
        let log_in = async |index: u32| {
            fixture.sleep(index * SECOND / LOGIN_RATE).await;
            let username = &usernames[index as usize % usernames.len()];
            fixture
                .create_client()
                .login(username, PASSWORD, &Default::default(), Default::default())
                .await
        };
        let previous_count = count_refreshes();
        fixture.block_on(try_join_all((0..LOGIN_RATE).map(log_in))).unwrap();
        count_refreshes() - previous_count
    };
    let counts = [run_one_second(), run_one_second()];
    assert!((70..200).contains(&counts[1]), "{counts:?}");
}
