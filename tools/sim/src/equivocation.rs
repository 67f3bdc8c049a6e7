//! Malicious operators that show different `cluster.json` documents to different parties.
//!
//! Their production nodes keep running, answer clients first, and exchange no document with a peer.

use std::sync::Arc;
use std::time::Duration;

use futures::future::ready;
use futures::{FutureExt as _, TryFutureExt as _};
use splitpass_node::{NetworkError, PeerRequest, ownership};
use splitpass_protocol::cluster::{
    Cluster, EpochKeys, NodeAddress, OperatorChange, OperatorKeys, SignedUpdate,
};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{Reply, Request, Response};
use splitpass_protocol::{NodeId, OperatorIndex, THRESHOLD};

use crate::{Host, Simulation};

/// How much later than the members the honest operators receive clients' requests.
const HONEST_DELAY: Duration = Duration::from_millis(5);

/// What the members show, and to whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Equivocation {
    /// They sign with keys that they show to every second client that asks, and to no peer.
    PrivateKeys,
    /// They sign with their public keys, and show their retirement to every second client that asks.
    PrivateRetirement,
    /// They sign new settings, and show clients their retirement without those settings.
    RetirementWithoutSettings,
    /// They show clients a node list and a shard map that peers do not have.
    PrivateNodes,
    /// They show a rotation to each half of their peers, and sign with the first half's keys.
    ForkedKeys,
    /// They sign with keys that they show to half of their peers as current, and to the rest as retired.
    ForkedRetirement,
}

impl Equivocation {
    /// Every variant.
    pub const ALL: [Self; 6] = [
        Self::PrivateKeys,
        Self::PrivateRetirement,
        Self::RetirementWithoutSettings,
        Self::PrivateNodes,
        Self::ForkedKeys,
        Self::ForkedRetirement,
    ];

    /// Makes `members` behave so, and replaces the network's interceptor.
    ///
    /// Returns the document that they show to clients.
    pub fn install(self, simulation: &Simulation, members: &[OperatorIndex]) -> Arc<Cluster> {
        let public = simulation.get_cluster();
        let (shown, member_keys) = self.build_branch(simulation, members, &public);
        let is_member = |operator| members.contains(&operator);
        let give = |cluster: &Cluster, is_recipient: &dyn Fn(OperatorIndex) -> bool| {
            for name in simulation.list_nodes().into_iter().filter(|it| is_recipient(it.operator)) {
                let result = simulation.get_node(name).update_cluster(cluster.get_document());
                result.expect("the updates are valid");
            }
        };
        let mut peers = OperatorIndex::ALL.to_vec();
        peers.retain(|operator| !is_member(*operator));
        let (first_half, second_half) = peers.split_at(2);
        match self {
            Self::PrivateKeys | Self::ForkedKeys => {
                member_keys.iter().for_each(|keys| simulation.set_keys(keys));
                give(&shown, &is_member);
            }
            Self::RetirementWithoutSettings => {
                publish_settings(simulation, [members, &peers].concat())
            }
            _ => {}
        }
        if matches!(self, Self::ForkedKeys | Self::ForkedRetirement) {
            give(&shown, &|operator| first_half.contains(&operator));
            let (other, _) = Self::PrivateKeys.build_branch(simulation, members, &public);
            give(&other, &|operator| second_half.contains(&operator));
        }
        self.intercept_calls(simulation, members.to_vec(), public, Arc::clone(&shown));
        shown
    }

    /// Returns `public` with the members' private updates, and the members' keys for it.
    fn build_branch(
        self,
        simulation: &Simulation,
        members: &[OperatorIndex],
        public: &Cluster,
    ) -> (Arc<Cluster>, Vec<Arc<OperatorKeys>>) {
        use OperatorChange::*;
        let mut branch = public.clone();
        let extend_branch = |member: &OperatorIndex| {
            let key_epoch = public.get_operator(*member).get_newest_key_epoch() + 1;
            let epoch_keys = simulation.scheduler.sample(EpochKeys::generate);
            let public_keys = epoch_keys.build_public_keys(vec![member.get(), 1]);
            let keys = simulation.get_keys(*member).with_epoch(key_epoch, epoch_keys);
            let changes = match self {
                Self::PrivateNodes => {
                    let id = NodeId(u16::MAX);
                    let shard_map = public.get_operator(*member).get_shard_map().rebalance(&[id]);
                    let node = NodeAddress::build_placeholder(*member, id);
                    vec![PutNodes(vec![node]), SetShardMap(shard_map)]
                }
                Self::ForkedRetirement => vec![PutNodes(Vec::new())],
                _ => {
                    vec![AddKeys(public_keys), ActivateKeys(key_epoch), RetireKeysBefore(key_epoch)]
                }
            };
            for change in changes {
                branch = branch.change_own_entry(&keys, change).expect("the change is valid");
            }
            Arc::new(keys)
        };
        let keys = members.iter().map(extend_branch).collect();
        (Arc::new(branch), keys)
    }

    fn intercept_calls(
        self,
        simulation: &Simulation,
        members: Vec<OperatorIndex>,
        public: Arc<Cluster>,
        shown: Arc<Cluster>,
    ) {
        let scheduler = Arc::clone(&simulation.scheduler);
        let is_selective = matches!(self, Self::PrivateKeys | Self::PrivateRetirement);
        simulation.network.set_interceptor(move |network, call| {
            let is_to_member = members.contains(&call.destination.operator);
            if let Host::Node(source) = call.source {
                let is_exchange = matches!(
                    decode(&call.request),
                    Ok(PeerRequest::Ownership(ownership::PeerRequest::ExchangeCluster(_)))
                );
                if is_exchange && (is_to_member || members.contains(&source.operator)) {
                    return ready(Err(NetworkError("connection reset".to_owned()))).boxed();
                }
                return network.transmit(call);
            }
            if !is_to_member {
                let network = Arc::clone(network);
                return scheduler
                    .sleep(HONEST_DELAY)
                    .then(move |()| network.transmit(call))
                    .boxed();
            }
            let request = decode(&call.request).expect("a client encoded it");
            let is_hidden = is_selective
                && matches!(request, Request::GetCluster | Request::GetClusterUpdates(_))
                && scheduler.sample_bool(0.5);
            let cluster = Arc::clone(if is_hidden { &public } else { &shown });
            let edit_reply = move |bytes: Vec<u8>| {
                let mut reply: Reply = decode(&bytes).expect("a node encoded it");
                (reply.cluster_revision, reply.cluster_digest) =
                    (cluster.get_revision(), *cluster.get_digest());
                reply.accepted_epochs.0.fill((0, u32::MAX));
                match (&mut reply.result, &request) {
                    (Ok(Response::Cluster(document)), _) => {
                        **document = cluster.get_document().clone()
                    }
                    (Ok(Response::ClusterUpdates(page)), Request::GetClusterUpdates(request)) => {
                        *page = cluster.build_updates_page(request)
                    }
                    _ => {}
                }
                encode(&reply)
            };
            network.transmit(call).map_ok(edit_reply).boxed()
        });
    }
}

/// Gives all nodes a settings update by the first three of `signers`. New clients do not have it.
fn publish_settings(simulation: &Simulation, signers: Vec<OperatorIndex>) {
    let cluster = simulation.get_cluster();
    let mut settings = cluster.get_settings().clone();
    settings.token_lifetime_s += 1;
    let update = cluster.propose_settings(settings);
    let sign = |signer: &OperatorIndex| simulation.get_keys(*signer).sign(&cluster, &update);
    let signatures = signers[..THRESHOLD].iter().map(sign).collect();
    let updated = cluster.append_settings_update(SignedUpdate { update, signatures });
    simulation.publish_cluster(updated.expect("the update is valid"));
    simulation.set_cluster(cluster);
}
