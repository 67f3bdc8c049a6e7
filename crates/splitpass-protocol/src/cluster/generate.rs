//! A whole cluster in memory, for simulations and tests.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand_core::CryptoRng;
use splitpass_crypto::SymmetricKey;

use super::{
    Cluster, ClusterDocument, ClusterError, EnumerationContribution, EpochKeys, Genesis,
    NodeAddress, OperatorEntry, OperatorKeys, Settings, ShardMap, combine_contributions,
};
use crate::{NodeId, OPERATOR_COUNT, OperatorIndex};

/// A cluster with all five operators' private keys.
#[derive(Clone, Debug)]
pub struct GeneratedCluster {
    /// The public part.
    pub cluster: Arc<Cluster>,
    /// The operators' keys, in index order.
    pub keys: [Arc<OperatorKeys>; OPERATOR_COUNT],
}

/// Runs the steps of setup for all five operators, with placeholders for TLS roots and addresses.
pub fn generate_cluster(
    settings: Settings,
    node_counts: [u16; OPERATOR_COUNT],
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<GeneratedCluster, ClusterError> {
    let epoch_keys = OperatorIndex::ALL.map(|_| EpochKeys::generate(rng));
    let operators = OperatorIndex::ALL.map(|operator| {
        let ids: Vec<_> = (1..=node_counts[operator.to_offset()]).map(NodeId).collect();
        OperatorEntry {
            keys: epoch_keys[operator.to_offset()].build_public_keys(vec![operator.get()]),
            nodes: ids.iter().map(|&id| NodeAddress::build_placeholder(operator, id)).collect(),
            shard_map: ShardMap::distribute(settings.partition_count, &ids),
        }
    });
    let cluster = Cluster::verify(ClusterDocument::new(Genesis { settings, operators }))?;
    let contributions = std::iter::zip(OperatorIndex::ALL, &epoch_keys)
        .map(|(operator, keys)| EnumerationContribution::generate(&cluster, operator, keys, rng))
        .collect::<Result<Vec<_>, _>>()?;
    // All five derive the same key, and a simulation runs this once per seed.
    let enumeration_key =
        combine_contributions(&cluster, OperatorIndex::ALL[0], &epoch_keys[0], &contributions)?;
    let [first, second, third, fourth, fifth] = OperatorIndex::ALL.map(|operator| {
        let epochs = BTreeMap::from([(0, epoch_keys[operator.to_offset()].clone())]);
        OperatorKeys::new(operator, epochs, SymmetricKey::generate(rng), enumeration_key.clone())
            .map(Arc::new)
    });
    let keys = [first?, second?, third?, fourth?, fifth?];
    Ok(GeneratedCluster { cluster: Arc::new(cluster), keys })
}

impl NodeAddress {
    /// Returns addresses that resolve nowhere, for a simulated node.
    pub fn build_placeholder(operator: OperatorIndex, id: NodeId) -> Self {
        let host = format!("node-{}.operator-{operator}.invalid", id.0);
        Self { id, client_address: format!("{host}:1"), peer_address: format!("{host}:2") }
    }
}
