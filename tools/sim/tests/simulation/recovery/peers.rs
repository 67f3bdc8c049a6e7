//! Heartbeats: the spread of `cluster.json`, their cost, and peers that lie in them.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use splitpass_node::login::ExportedAttempts;
use splitpass_node::ownership::HeartbeatResponse;
use splitpass_protocol::store::LogPosition;
use splitpass_protocol::{AccountId, Epochs};

use super::*;

/// Lets `tamper` change every recovery response of operators 4 and 5.
fn tamper_with_responses<T: borsh::BorshSerialize + borsh::BorshDeserialize>(
    simulation: &Simulation,
    is_selected: fn(&PeerRequest) -> bool,
    tamper: impl Fn(&mut T) + Send + Sync + 'static,
) {
    let tamper = Arc::new(tamper);
    simulation.network.set_interceptor(move |network, call| {
        let is_tampered = call.destination.operator.get() >= 4
            && decode_peer_call(&call).is_some_and(|(_, request)| is_selected(&request));
        let (response, tamper) = (network.transmit(call), Arc::clone(&tamper));
        if !is_tampered {
            return response;
        }
        async move {
            let mut result: Result<T, Refusal> = decode(&response.await?).expect("it is valid");
            result.iter_mut().for_each(&*tamper);
            Ok(encode(&result))
        }
        .boxed()
    });
}

fn tamper_with_heartbeats(
    simulation: &Simulation,
    tamper: impl Fn(&mut HeartbeatResponse) + Send + Sync + 'static,
) {
    let is_selected = |request: &PeerRequest| matches!(request, PeerRequest::Ownership(_));
    tamper_with_responses(simulation, is_selected, move |response| {
        if let ownership::PeerResponse::Heartbeat(heartbeat) = response {
            tamper(heartbeat);
        }
    });
}

/// Requires that operator 1 has served without interruption, under the first epochs.
async fn assert_undisturbed(simulation: &Simulation) {
    simulation.sleep(MINUTE).await;
    let statistics = get_statistics(simulation, get_name(1));
    assert_eq!((statistics.served_partition_count, statistics.takeover_count), (4, 0));
    let response = send_guess(&mut prepare_guess(simulation), 2).await.expect("it answers");
    assert_eq!(response.epochs, Epochs::default());
}

#[test]
fn forged_claims_fence_nobody() {
    let simulation = &start_with_account(1);
    let mislabeled = sign_claim(simulation, 4, 7);
    let mut forged = mislabeled.clone();
    forged.signature.operator = forged.claim.operator;
    for claim in [mislabeled, forged] {
        let relayed = claim.clone();
        tamper_with_heartbeats(simulation, move |response| response.claims = vec![relayed.clone()]);
        simulation.block_on(async {
            let announcement = takeover::PeerRequest::AnnounceClaim(claim.clone());
            send_request(simulation, (4, 1), announcement).await.expect_err("it is forged");
            let request = takeover::PeerRequest::RecordClaim {
                partition: Partition(0),
                rule: ownership::SourceRule::ThreeServing,
                claim,
            };
            send_request(simulation, (4, 2), request).await.expect_err("it is forged");
            assert_undisturbed(simulation).await;
        });
    }
}

#[test]
fn one_epoch_is_granted_to_one_claim_even_across_a_restart() {
    let simulation = &start_with_account(2);
    let first = sign_claim(simulation, 1, 1);
    let claim = Claim { nonce: [1; 16], ..first.claim };
    let signature = simulation.get_keys(claim.operator).sign(&simulation.get_cluster(), &claim);
    let second = SignedClaim { claim, signature };
    let is_granted = async |claim: &SignedClaim| {
        let request = takeover::PeerRequest::RecordClaim {
            partition: Partition(0),
            rule: ownership::SourceRule::ThreeServing,
            claim: claim.clone(),
        };
        match send_request(simulation, (1, 2), request).await {
            Ok(PeerResponse::Grant { is_granted, .. }) => is_granted,
            other => panic!("{other:?}"),
        }
    };
    simulation.block_on(async {
        simulation.partition(&[get_name(2)]);
        assert!(is_granted(&first).await);
        assert!(!is_granted(&second).await);
        simulation.restart(get_name(2));
        simulation.sleep(2 * SECOND).await;
        assert!(!is_granted(&second).await);
    });
}

#[test]
fn stolen_key_cannot_use_up_the_epochs() {
    let simulation = &start_with_account(3);
    let announce = async |epoch| {
        let request = takeover::PeerRequest::AnnounceClaim(sign_claim(simulation, 1, epoch));
        send_request(simulation, (4, 2), request).await
    };
    simulation.block_on(async {
        announce(Epochs::EXCLUDED - 1).await.expect_err("the epoch is too high");
        let highest_epoch = simulation.get_node(get_name(2)).get_time().0 / 1000;
        announce(highest_epoch as u32).await.expect("the epoch is allowed");
        simulation.sleep(20 * SECOND).await;
        assert_eq!(get_statistics(simulation, get_name(1)).takeover_count, 4);
        assert_eq!(log_in(simulation, &[1, 2, 3], OLD_PASSWORD).await, "ok");
    });
}

#[test]
fn forged_position_forces_no_rebuild() {
    let simulation = &start_with_account(4);
    let (cluster, keys) = (simulation.get_cluster(), simulation.get_keys(get_name(4).operator));
    for is_signed_again in [false, true] {
        let (cluster, keys) = (Arc::clone(&cluster), Arc::clone(&keys));
        tamper_with_heartbeats(simulation, move |response| {
            let position = response.position.as_mut();
            let Some(signed) = position.filter(|it| it.signature.operator.get() == 1) else {
                return;
            };
            signed.position.log_position = LogPosition(u64::MAX);
            if is_signed_again {
                signed.signature = keys.sign(&cluster, &signed.position);
            }
        });
        simulation.block_on(assert_undisturbed(simulation));
    }
}

#[test]
fn position_with_a_partition_out_of_range_is_ignored() {
    let simulation = &start_with_account(11);
    // A retired key suffices, because positions verify under every key that was ever listed.
    let (cluster, keys) = (simulation.get_cluster(), simulation.get_keys(get_name(1).operator));
    tamper_with_heartbeats(simulation, move |response| {
        if let Some(signed) = &mut response.position
            && signed.signature.operator.get() == 1
        {
            signed.position.log_position = LogPosition(u64::MAX);
            signed.position.served = vec![(PartitionRange::from_partition(Partition(4)), 0)];
            signed.signature = keys.sign(&cluster, &signed.position);
        }
    });
    simulation.block_on(assert_undisturbed(simulation));
}

#[test]
fn source_cannot_displace_attempts_with_confirmed_ones() {
    let simulation = &start_with_account(12);
    let account = AccountId::derive(simulation.get_cluster().get_id(), USERNAME);
    let client = simulation.create_client();
    let mut entries = Vec::new();
    simulation.block_on(async {
        exhaust_guesses(simulation, &[1, 2, 3]).await;
        // The source's own logins, which every peer will confirm.
        register_account(simulation, "mallory").await;
        for _ in 0..96 {
            let session = client
                .login("mallory", OLD_PASSWORD, &Default::default(), Default::default())
                .await;
            let claims = session.expect("the password is correct").certified.statement;
            // The fields of an exported entry: key, class, proof and remaining_ms.
            entries.push((claims.attempt, claims.version, 0_u8, 0_u8, u64::MAX));
        }
    });
    let forged: ExportedAttempts = decode(&encode(&(account, entries))).expect("it is valid");
    simulation.network.set_interceptor(move |network, call| {
        use takeover::PeerRequest::ExportNewAttempts;
        let (rows, partition) = (vec![forged.clone()], account.get_partition(4));
        let response: RecoveryResult = match decode_peer_call(&call) {
            _ if call.destination != get_name(4) => return network.transmit(call),
            Some((_, PeerRequest::Takeover(ExportNewAttempts { export, .. })))
                if export.first_account.get_partition(4) == partition =>
            {
                Ok(PeerResponse::NewAttempts { rows, next_account: None, watermark: None })
            }
            _ => return network.transmit(call),
        };
        futures::future::ready(Ok(encode(&response))).boxed()
    });
    simulation.block_on(async {
        wipe_nodes(simulation, &[1]);
        simulation.wait_until_ready().await;
        simulation.sleep(MINUTE).await;
        let result = send_guess(&mut prepare_guess(simulation), 1).await;
        assert!(matches!(result, Err(Refusal::Throttled { .. })), "{result:?}");
    });
}

#[test]
fn position_from_before_a_rebuild_forces_no_second_one() {
    let simulation = &start_with_account(5);
    let old_position = Arc::new(Mutex::new(None));
    let replayed = Arc::clone(&old_position);
    tamper_with_heartbeats(simulation, move |response| {
        let mut replayed = replayed.lock();
        if response.position.as_ref().is_some_and(|it| it.signature.operator.get() == 1) {
            response.position = Some(
                replayed.get_or_insert_with(|| response.position.clone().expect("checked")).clone(),
            );
        }
    });
    simulation.block_on(async {
        assert!(simulation.wait_until(MINUTE, || old_position.lock().is_some()).await);
        wipe_nodes(simulation, &[1]);
        simulation.sleep(MINUTE).await;
        let statistics = get_statistics(simulation, get_name(1));
        assert_eq!((statistics.rollback_count, statistics.takeover_count), (0, 4));
    });
}

#[test]
fn two_peers_cannot_move_the_time() {
    for (offset, is_restarted) in itertools::iproduct!([10 * SECOND, 120 * MINUTE], [false, true]) {
        let simulation = &start_with_account(6);
        tamper_with_heartbeats(simulation, move |response| {
            response.clock.wall_time = response.clock.wall_time + offset;
            response.clock.trusted_time = Some(response.clock.wall_time);
        });
        simulation.block_on(async {
            crash_nodes(simulation, &[2, 3]);
            if is_restarted {
                simulation.restart(get_name(1));
            }
            simulation.sleep(10 * MINUTE).await;
            let true_time = simulation.get_clock(get_name(2)).get_wall_time();
            assert!(simulation.get_node(get_name(1)).get_time().abs_diff(true_time) < SECOND / 10);
        });
    }
}

#[test]
fn rebuild_completes_although_one_source_stalls_at_any_request() {
    use takeover::PeerRequest::{ExportInstances, ExportNewAttempts, Probe, RecordClaim};
    let stalls: [fn(&PeerRequest) -> bool; 6] = [
        |request| matches!(request, PeerRequest::Takeover(Probe(..))),
        |request| matches!(request, PeerRequest::Repair(_)),
        |request| matches!(request, PeerRequest::Takeover(RecordClaim { .. })),
        |request| matches!(request, PeerRequest::Takeover(ExportInstances(_))),
        |request| matches!(request, PeerRequest::Takeover(ExportNewAttempts { .. })),
        |request| {
            matches!(request, PeerRequest::Takeover(ExportNewAttempts { is_final: true, .. }))
        },
    ];
    for is_stalled in stalls {
        let simulation = &start_with_account(7);
        drop_peer_requests(simulation, move |_, to, request| {
            to == get_name(2) && is_stalled(request)
        });
        wipe_nodes(simulation, &[1]);
        let is_ready = || simulation.get_node(get_name(1)).is_ready();
        assert!(simulation.block_on(simulation.wait_until(10 * SECOND, is_ready)));
        assert_eq!(simulation.block_on(log_in(simulation, &[1, 3, 4], OLD_PASSWORD)), "ok");
    }
}

#[test]
fn sources_that_report_forged_claims_do_not_count() {
    let simulation = &start_with_account(8);
    let forged = sign_claim(simulation, 4, 7);
    let is_selected = |request: &PeerRequest| matches!(request, PeerRequest::Takeover(_));
    tamper_with_responses(simulation, is_selected, move |response| {
        if let PeerResponse::Grant { claims, .. } = response {
            claims[0] = Some(forged.clone());
        }
    });
    simulation.block_on(async {
        wipe_nodes(simulation, &[1]);
        simulation.sleep(4 * SECOND).await;
        assert!(is_refusing(simulation, 1).await);
        simulation.network.clear_interceptor();
        simulation.wait_until_ready().await;
    });
}

fn start_large_cluster(node_count: u16) -> Simulation {
    let mut config = SimulationConfig { node_counts: [node_count; 5], ..Default::default() };
    config.settings.partition_count = 256;
    Simulation::with_config(9, config)
}

#[test]
fn concurrent_updates_of_cluster_json_reach_every_node_and_survive_a_restart() {
    let simulation = &start_large_cluster(16);
    let original = simulation.get_cluster();
    for name in [NodeName::new(1, 1), NodeName::new(4, 16)] {
        let address = NodeAddress::build_placeholder(name.operator, NodeId(17));
        let change = OperatorChange::PutNodes(vec![address]);
        let updated = original.change_own_entry(&simulation.get_keys(name.operator), change);
        let updated = updated.expect("the change is valid");
        simulation.get_node(name).update_cluster(updated.get_document()).expect("it chains");
    }
    let has_both = |name| simulation.get_node(name).get_cluster().get_revision() == 2;
    let is_spread = || simulation.list_nodes().into_iter().all(has_both);
    assert!(simulation.block_on(simulation.wait_until(10 * SECOND, is_spread)));

    simulation.advance_time(2 * SECOND);
    simulation.restart(get_name(2));
    assert!(has_both(get_name(2)));
}

#[test]
fn update_of_cluster_json_with_another_operators_signature_does_not_spread() {
    let simulation = &start_with_account(10);
    let (cluster, victim) = (simulation.get_cluster(), get_name(1).operator);
    let change = OperatorChange::PutNodes(vec![NodeAddress::build_placeholder(victim, NodeId(2))]);
    let update = cluster.propose_operator_change(victim, change);
    let signatures = vec![simulation.get_keys(get_name(4).operator).sign(&cluster, &update)];
    let mut document = cluster.get_document().clone();
    document.operator_updates[0]
        .push(splitpass_protocol::cluster::SignedUpdate { update, signatures });
    let request =
        PeerRequest::Ownership(ownership::PeerRequest::ExchangeCluster(Box::new(document)));
    let response = send_peer_request::<ownership::PeerResponse>(simulation, (4, 2), request);
    simulation.block_on(response).expect_err("it is forged");
    assert_eq!(simulation.get_node(get_name(2)).get_cluster().get_revision(), 0);
}

#[test]
fn requests_peers_and_rows_per_node_do_not_grow_with_the_cluster() {
    // The mean number of requests per node, and the most peers and metadata rows of a node.
    let measure_costs = |node_count| {
        let simulation = &start_large_cluster(node_count);
        simulation.advance_time(5 * SECOND);
        let receivers = Arc::new(Mutex::new(BTreeMap::<_, Vec<_>>::new()));
        let recorded = Arc::clone(&receivers);
        drop_peer_requests(simulation, move |sender, receiver, _| {
            recorded.lock().entry(sender).or_default().push(receiver);
            false
        });
        simulation.advance_time(MINUTE);
        let receivers = receivers.lock();
        let peer_counts = receivers.values().map(|receivers| BTreeSet::from_iter(receivers).len());
        let row_counts =
            receivers.keys().map(|name| count_rows(simulation, *name, Table::Metadata));
        let request_count = receivers.values().map(Vec::len).sum::<usize>() / receivers.len();
        (request_count, peer_counts.max(), row_counts.max())
    };
    let (small, large) = (measure_costs(8), measure_costs(200));
    println!("8 nodes per operator: {small:?}; 200: {large:?}");
    assert!(large.0 <= small.0 * 11 / 10 && large.1 <= small.1 && large.2 <= small.2);
}
