//! Updates of `cluster.json` that reach the nodes in different orders.
#![allow(clippy::unwrap_used)]

use splitpass_protocol::cluster::{Cluster, EpochKeys, OperatorChange, SignedUpdate};
use splitpass_sim::Simulation;

use crate::support::{SECOND, get_name, get_operator};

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

#[test]
fn replacement_that_overlaps_a_signers_retirement_reaches_all_nodes() {
    let simulation = Simulation::new(0);
    let (replaced, retired) = sign_replacement_and_retirement(&simulation);
    give_cluster(&simulation, [1, 2], &replaced);
    give_cluster(&simulation, [3, 4], &retired);
    simulation.advance_time(5 * SECOND);
    assert_eq!(list_key_epochs(&simulation), [10_000; 4]);
}

#[test]
fn replacement_under_a_key_that_was_retired_a_minute_ago_is_refused() {
    let simulation = Simulation::new(1);
    let (replaced, retired) = sign_replacement_and_retirement(&simulation);
    simulation.partition(&[get_name(1), get_name(2)]);
    give_cluster(&simulation, [1, 2], &replaced);
    give_cluster(&simulation, [3, 4], &retired);
    assert!(simulation.get_node(get_name(3)).update_cluster(replaced.get_document()).is_err());
    simulation.advance_time(61 * SECOND);
    simulation.network.heal();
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
