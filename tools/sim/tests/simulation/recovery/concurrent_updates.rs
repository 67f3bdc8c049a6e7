//! Updates of `cluster.json` that reach the nodes in different orders.
#![allow(clippy::unwrap_used)]

mod competing_settings;

use std::sync::Arc;

use futures::FutureExt;
use futures::future::ready;
use splitpass_node::{PeerRequest, ownership, shares};
use splitpass_protocol::NodeId;
use splitpass_protocol::cluster::{Cluster, EpochKeys, NodeAddress, OperatorChange, SignedUpdate};
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::Refusal;
use splitpass_sim::{NodeName, Simulation};

use crate::support::{SECOND, decode_peer_call, get_name, get_operator};

/// Returns a replacement of the stopped operator 5 that operators 1 to 3 have signed, and the later
/// retirement of the key of operator 3. No node has either.
fn sign_replacement_and_retirement(simulation: &Simulation) -> (Cluster, Cluster) {
    simulation.crash(get_name(5));
    let cluster = simulation.get_cluster();
    let mut entry = cluster.get_document().genesis.operators[4].clone();
    entry.keys = simulation.scheduler.sample(EpochKeys::generate).build_public_keys(vec![9]);
    let update = cluster.propose_operator_change(get_operator(5), OperatorChange::Replace(entry));
    let sign = |signer| simulation.get_keys(get_operator(signer)).sign(&cluster, &update);
    let signatures = [1, 2, 3].map(sign).into();
    let replaced = cluster.append_operator_update(SignedUpdate { update, signatures }).unwrap();
    let [.., retired] = simulation.prepare_rotation(get_operator(3));
    (replaced, retired)
}

fn give_cluster(simulation: &Simulation, operators: [u8; 2], cluster: &Cluster) {
    for operator in operators {
        simulation.get_node(get_name(operator)).update_cluster(cluster.get_document()).unwrap();
    }
}

fn list_key_epochs(simulation: &Simulation) -> [u32; 4] {
    [1, 2, 3, 4].map(|it| simulation.get_node(get_name(it)).get_cluster().get_key_epochs()[4])
}

/// An honest signer's `rotate retire` ends this split. A malicious one leaves it.
#[test]
#[should_panic(expected = "a signer's retirement splits the nodes")]
fn known_issue_replacement_that_overlaps_a_signers_retirement_reaches_all_nodes() {
    let simulation = Simulation::new(0);
    let (replaced, retired) = sign_replacement_and_retirement(&simulation);
    give_cluster(&simulation, [1, 2], &replaced);
    give_cluster(&simulation, [3, 4], &retired);
    simulation.advance_time(5 * SECOND);
    assert_eq!(list_key_epochs(&simulation)[..2], [10_000; 2]);
    assert_eq!(list_key_epochs(&simulation), [10_000; 4], "a signer's retirement splits the nodes");
}

#[test]
fn replacement_under_a_key_that_was_just_retired_is_refused() {
    let simulation = Simulation::new(1);
    let (replaced, retired) = sign_replacement_and_retirement(&simulation);
    give_cluster(&simulation, [1, 2], &replaced);
    give_cluster(&simulation, [3, 4], &retired);
    assert!(simulation.get_node(get_name(3)).update_cluster(replaced.get_document()).is_err());
    simulation.advance_time(5 * SECOND);
    assert_eq!(list_key_epochs(&simulation), [10_000, 10_000, 0, 0]);

    // The signer's new signature on the same update completes it.
    let mut signed = replaced.get_document().operator_updates[4][0].clone();
    signed.signatures[2] = simulation.get_keys(get_operator(3)).sign(&retired, &signed.update);
    give_cluster(&simulation, [3, 4], &retired.append_operator_update(signed).unwrap());
    simulation.advance_time(5 * SECOND);
    let digests = [1, 4].map(|it| *simulation.get_node(get_name(it)).get_cluster().get_digest());
    assert_eq!(digests[0], digests[1]);
}

/// Each node's file comes from its own copy of the directory of operator 2, whose only node is down.
fn start_nodes_of_two_directories(simulation: &Simulation, delay: std::time::Duration) {
    let (cluster, operator) = (simulation.get_cluster(), get_operator(2));
    simulation.crash(get_name(2));
    for id in [2, 3] {
        let address = format!("node-{id}.example:443");
        let node =
            NodeAddress { id: NodeId(id), client_address: address.clone(), peer_address: address };
        let change = OperatorChange::PutNodes(vec![node]);
        let branch = cluster.change_own_entry(&simulation.get_keys(operator), change).unwrap();
        simulation.set_cluster(Arc::new(branch));
        simulation.start(NodeName::new(2, id));
        simulation.advance_time(delay);
    }
    simulation.advance_time(10 * SECOND);
}

#[test]
#[should_panic(expected = "two new nodes have forked their operator's chain")]
fn known_issue_nodes_of_two_directories_that_reach_different_peers_fork_no_chain() {
    let simulation = Simulation::new(8);
    let side = [get_name(1), NodeName::new(2, 2)];
    crate::support::drop_peer_requests(&simulation, move |sender, receiver, _| {
        side.contains(&sender) != side.contains(&receiver)
    });
    start_nodes_of_two_directories(&simulation, Default::default());
    simulation.network.clear_interceptor();
    simulation.advance_time(10 * SECOND);
    let cluster = simulation.get_node(get_name(3)).get_cluster();
    let is_forked = cluster.get_operator(get_operator(2)).is_forked();
    assert!(!is_forked, "two new nodes have forked their operator's chain");
}

#[test]
fn nodes_of_two_directories_fork_no_chain_beside_peers_that_refuse_their_offers() {
    let simulation = Simulation::new(2);
    simulation.network.set_interceptor(|network, call| match decode_peer_call(&call) {
        Some((_, PeerRequest::Ownership(ownership::PeerRequest::OfferCluster(_)))) => {
            ready(Ok(encode(&Err::<(), _>(Refusal::InvalidRequest(String::new()))))).boxed()
        }
        _ => network.transmit(call),
    });
    start_nodes_of_two_directories(&simulation, Default::default());
    let cluster = simulation.get_node(get_name(3)).get_cluster();
    let is_forked = cluster.get_operator(get_operator(2)).is_forked();
    assert!(!is_forked, "two new nodes have forked their operator's chain");
}

#[test]
fn nodes_that_two_copies_of_a_directory_have_added_fork_no_chain() {
    for (seed, delay) in (2..).zip([0, 0, 0, 5].map(|seconds| seconds * SECOND)) {
        let simulation = Simulation::new(seed);
        let operator = get_operator(2);
        start_nodes_of_two_directories(&simulation, delay);
        let clusters = [1, 3, 4, 5].map(|it| simulation.get_node(get_name(it)).get_cluster());
        for cluster in &clusters {
            assert!(!cluster.get_operator(operator).is_forked());
            assert_eq!(
                (cluster.get_revision(), cluster.get_digest()),
                (1, clusters[0].get_digest())
            );
        }
        let is_usable = |id| simulation.get_node(NodeName::new(2, id)).check_signing_keys().is_ok();
        assert_ne!(is_usable(2), is_usable(3));
    }
}

#[test]
fn operator_cannot_block_its_own_replacement_with_a_reservation() {
    let simulation = Simulation::new(6);
    let reserve = |sender, replaced| {
        let replaced = get_operator(replaced);
        let request = shares::PeerRequest::ReserveReplacement { replaced, revision: 0 };
        let call = super::send_peer_request(&simulation, (sender, 5), PeerRequest::Shares(request));
        matches!(
            simulation.block_on(call),
            Ok(shares::PeerResponse::Reservation { is_granted: true })
        )
    };
    assert!(reserve(1, 2));
    assert!(reserve(3, 1));
    // Both reservations still exclude every other replacement.
    assert!(!reserve(1, 2) && !reserve(4, 3));
}

/// Ignoring the proofs of a retired key would let this operator stay in quorums.
#[test]
fn operator_that_retires_its_key_on_two_branches_signs_no_token_that_one_branch_refuses() {
    let simulation = super::start_with_account(7);
    let [.., other_branch] = simulation.prepare_rotation(get_operator(5));
    let [.., own_branch] = simulation.prepare_rotation(get_operator(5));
    give_cluster(&simulation, [3, 4], &other_branch);
    give_cluster(&simulation, [1, 2], &own_branch);
    give_cluster(&simulation, [5, 5], &own_branch);
    simulation.set_cluster(Arc::new(own_branch));
    simulation.advance_time(5 * SECOND);
    let log_in =
        |operators| simulation.block_on(super::log_in(&simulation, operators, super::OLD_PASSWORD));
    assert_eq!(log_in(&[1, 2, 5]), "unavailable");
    assert_eq!(log_in(&[1, 2, 3]), "ok");
}
