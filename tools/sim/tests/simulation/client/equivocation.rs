//! Operators that show different `cluster.json` documents to different parties.

use splitpass_protocol::cluster::{Cluster, KeyPolicy, OperatorChange};
use splitpass_sim::equivocation::Equivocation;
use splitpass_sim::workload::create_static_key_verifier;
use splitpass_verifier::{LoginRequest, Verifier, VerifierConfig};

use super::*;

fn create_client_from(fixture: &Fixture, cluster: Arc<Cluster>) -> Client {
    let config = Simulation::build_client_config(&OperatorIndex::ALL);
    Client::new(cluster, fixture.create_client_driver(), config)
}

/// Logs in with `client`, and has a verifier that uses `verifier_client` accept the session.
fn log_in_and_verify(fixture: &Fixture, client: &Client, verifier_client: Client, label: &str) {
    let (session, duration) = fixture.log_in_with(client, PASSWORD, None);
    let session = session.unwrap_or_else(|error| panic!("{label}: {error}"));
    assert!(duration < 3 * ROUND_TRIP, "{label}: {duration:?}");
    let verifier = create_static_key_verifier(verifier_client, fixture.application_key.clone());
    let request = LoginRequest::new(session.encode_token(), session.compute_proof());
    let result = fixture.block_on(verifier.verify(&request));
    result.unwrap_or_else(|error| panic!("{label}: {error}"));
}

fn get_node_cluster(fixture: &Fixture, operator: u8) -> Arc<Cluster> {
    fixture.get_node(get_name(operator)).get_cluster()
}

#[test]
fn logins_verifications_changes_and_resets_succeed_through_the_honest_operators() {
    for (equivocation, member_count) in itertools::iproduct!(Equivocation::ALL, 1..=2) {
        let (fixture, label) = (Fixture::new(1), format!("{member_count} of {equivocation:?}"));
        let receipt =
            fixture.block_on(fixture.client.register("bob", PASSWORD, Default::default()));
        let code = receipt.unwrap().recovery_code.unwrap();
        equivocation.install(&fixture, &OperatorIndex::ALL[..member_count]);
        let client = fixture.configure_client(|config| config.refresh_at_login = false);
        for _ in 0..10 {
            fixture.advance_time(2 * SECOND);
            log_in_and_verify(&fixture, &client, fixture.create_client(), &label);
        }
        let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
        fixture.block_on(change).unwrap_or_else(|error| panic!("{label}: {error}"));
        let reset = client.reset("bob", &code, NEW_PASSWORD, Default::default());
        fixture.block_on(reset).unwrap_or_else(|error| panic!("{label}: {error}"));
    }
}

#[test]
fn saved_document_with_private_updates_heals() {
    for equivocation in &Equivocation::ALL[..4] {
        let (fixture, label) = (Fixture::new(2), format!("{equivocation:?}"));
        let damaged = equivocation.install(&fixture, &OperatorIndex::ALL[..1]);
        let create_damaged_client = || create_client_from(&fixture, Arc::clone(&damaged));
        log_in_and_verify(&fixture, &create_damaged_client(), fixture.create_client(), &label);
        log_in_and_verify(&fixture, &fixture.create_client(), create_damaged_client(), &label);

        fixture.crash(get_name(1));
        let client = create_damaged_client();
        let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
        fixture.block_on(change).unwrap_or_else(|error| panic!("{label}: {error}"));
        let expected = get_node_cluster(&fixture, 2);
        assert_eq!(client.get_cluster().get_digest(), expected.get_digest(), "{label}");
    }
}

#[test]
fn confirmed_update_stays_when_three_operators_deny_it_later() {
    let fixture = Fixture::new(3);
    let genesis = fixture.get_cluster();
    fixture.rotate_keys();
    let rotated = fixture.block_on(fixture.client.update_cluster()).unwrap();
    assert_eq!(rotated.get_key_epochs(), [1; 5]);
    fixture.edit_replies(move |_, reply| {
        reply.cluster_digest = *genesis.get_digest();
        reply.result = Ok(Response::Cluster(Box::new(genesis.get_document().clone())));
    });
    assert_eq!(fixture.block_on(fixture.client.update_cluster()).unwrap().get_key_epochs(), [1; 5]);
}

#[test]
fn outdated_client_uses_no_signature_under_a_key_that_its_owner_has_retired() {
    let fixture = Fixture::new(8);
    let (liar, genesis) = (get_name(1).operator, fixture.get_cluster());
    let rotated = Equivocation::PrivateRetirement.install(&fixture, &[liar]);
    for operator in 2..=5 {
        fixture.get_node(get_name(operator)).update_cluster(rotated.get_document()).unwrap();
    }
    assert_eq!(get_node_cluster(&fixture, 1).get_digest(), genesis.get_digest());
    // The liar finishes first, and no document arrives before the result.
    let scheduler = Arc::clone(&fixture.scheduler);
    fixture.network.set_interceptor(move |network, call| {
        let delay = match (call.source, decode(&call.request)) {
            (Host::Node(_), _) | (_, Ok(Request::GetCluster | Request::GetClusterUpdates(_))) => {
                NEVER
            }
            _ => delay_if(call.destination.operator != liar, ROUND_TRIP / 4),
        };
        let network = Arc::clone(network);
        scheduler.sleep(delay).then(move |()| network.transmit(call)).boxed()
    });
    let session = fixture.log_in_with_known_application_key().unwrap();
    assert_eq!(fixture.client.get_cluster().get_digest(), genesis.get_digest());
    assert_eq!(rotated.verify_quorum(&session.certified, KeyPolicy::Active), Ok(()));
}

#[test]
fn verifier_accepts_a_new_key_that_only_one_operator_shows_it() {
    for fixture in [Fixture::new(4), Fixture::without_pages(4)] {
        let verifier_client = fixture.create_client();
        let genesis = fixture.get_cluster();
        fixture.rotate_keys();
        fixture.edit_replies(move |operator, reply| {
            if let (2.., Ok(Response::Cluster(document))) = (operator, &mut reply.result) {
                (**document, reply.cluster_digest) =
                    (genesis.get_document().clone(), *genesis.get_digest());
            }
            if let (2.., Ok(Response::ClusterUpdates(Some(page)))) = (operator, &mut reply.result) {
                (*page, reply.cluster_digest) =
                    (build_forged_page(&genesis, genesis.get_document()), *genesis.get_digest());
            }
            if let (2.., Ok(Response::Status { .. })) = (operator, &reply.result) {
                reply.cluster_digest = *genesis.get_digest();
            }
        });
        // With a challenge, no revocation check shows the verifier the other operators' digests.
        let verifier = Verifier::new(verifier_client.clone(), VerifierConfig::default());
        let request = verifier::log_in_for(&fixture, &verifier);
        verifier::verify_request(&fixture, &verifier, &request).unwrap();
        assert_eq!(verifier_client.get_cluster().get_revision(), 0);
    }
}

#[test]
fn node_that_saw_a_signers_retirement_first_takes_the_settings_from_three_peers() {
    let fixture = Fixture::new(5);
    fixture.crash(get_name(5));
    let retired =
        Equivocation::RetirementWithoutSettings.install(&fixture, &OperatorIndex::ALL[..1]);
    fixture.start(get_name(5));
    fixture.get_node(get_name(5)).update_cluster(retired.get_document()).unwrap();
    fixture.advance_time(5 * SECOND);
    let [own, expected] = [5, 2].map(|operator| get_node_cluster(&fixture, operator));
    assert_eq!(own.get_document().settings_updates.len(), 1);
    assert_eq!(own.get_digest(), expected.get_digest());
}

#[test]
fn all_nodes_learn_of_a_fork_that_adds_no_key() {
    let fixture = Fixture::new(6);
    let (cluster, forker) = (fixture.get_cluster(), get_name(1).operator);
    let nodes: Vec<_> = cluster.get_operator(forker).iter_nodes().cloned().collect();
    for (operator, nodes) in [(2, nodes), (3, Vec::new())] {
        let branch =
            cluster.change_own_entry(&fixture.get_keys(forker), OperatorChange::PutNodes(nodes));
        fixture
            .get_node(get_name(operator))
            .update_cluster(branch.unwrap().get_document())
            .unwrap();
    }
    fixture.advance_time(5 * SECOND);
    for operator in 1..=5 {
        let cluster = get_node_cluster(&fixture, operator);
        let forks = OperatorIndex::ALL.map(|it| cluster.get_operator(it).count_forked_keys());
        assert_eq!(forks, [1, 0, 0, 0, 0]);
    }
}

#[test]
fn login_succeeds_through_one_operator_that_has_rotated_and_two_that_missed_it() {
    for is_client_current in [false, true] {
        let fixture = Fixture::new(7);
        [2, 3].into_iter().for_each(|operator| fixture.pause(get_name(operator)));
        let [.., cluster] = fixture.prepare_rotation(get_name(1).operator);
        fixture.get_node(get_name(1)).update_cluster(cluster.get_document()).unwrap();
        fixture.advance_time(10 * SECOND);
        if is_client_current {
            assert_eq!(
                fixture.block_on(fixture.client.update_cluster()).unwrap().get_key_epochs()[0],
                1
            );
        }
        [4, 5].into_iter().for_each(|operator| fixture.crash(get_name(operator)));
        [2, 3].into_iter().for_each(|operator| fixture.resume(get_name(operator)));
        assert_eq!(get_node_cluster(&fixture, 2).get_key_epochs(), [0; 5]);
        fixture.log_in(PASSWORD).0.unwrap();
    }
}

#[test]
fn write_waits_for_a_third_operator_that_has_yet_to_learn_a_signers_key() {
    let fixture = Fixture::new(7);
    fixture.pause(get_name(3));
    let [_, activated, _] = fixture.prepare_rotation(get_name(1).operator);
    fixture.get_node(get_name(1)).update_cluster(activated.get_document()).unwrap();
    fixture.advance_time(10 * SECOND);
    assert_eq!(fixture.block_on(fixture.client.update_cluster()).unwrap().get_key_epochs()[0], 1);
    [4, 5].into_iter().for_each(|operator| fixture.crash(get_name(operator)));
    fixture.resume(get_name(3));
    assert_eq!(get_node_cluster(&fixture, 3).get_key_epochs(), [0; 5]);
    let client = fixture.configure_client(|config| config.operators.truncate(3));
    fixture.block_on(client.register("bob", PASSWORD, Default::default())).unwrap();
}
