//! The earlier versions of `cluster.json` with which a client must still be served.

use std::sync::Arc;

use rand::seq::IndexedRandom as _;
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

/// A client connects after four missed rotations, and one more may be in progress.
const MAX_MISSED_ROTATION_COUNT: u32 = 3;

pub(super) struct ClusterVersions {
    /// The oldest first.
    versions: Vec<Arc<Cluster>>,
    /// By operator: the version with its latest entry.
    latest: [Arc<Cluster>; OPERATOR_COUNT],
}

impl ClusterVersions {
    pub(super) fn new(cluster: &Arc<Cluster>) -> Self {
        let latest = std::array::from_fn(|_| Arc::clone(cluster));
        Self { versions: vec![Arc::clone(cluster)], latest }
    }

    /// Adds `cluster`, and drops the versions that reach fewer than three operators. Any three
    /// operators without an outage then include one that can give a client the update.
    pub(super) fn insert(&mut self, cluster: Arc<Cluster>) {
        for (operator, latest) in OperatorIndex::ALL.into_iter().zip(&mut self.latest) {
            let get_revision = |cluster: &Cluster| cluster.get_operator(operator).get_revision();
            if get_revision(&cluster) > get_revision(latest) {
                *latest = Arc::clone(&cluster);
            }
        }
        if self.versions.iter().all(|version| version.get_digest() != cluster.get_digest()) {
            self.versions.push(cluster);
        }
        self.versions.retain(|version| {
            let operators = OperatorIndex::ALL.into_iter().zip(&self.latest);
            operators.filter(|(it, latest)| reaches_operator(version, latest, *it)).count()
                >= THRESHOLD
        });
    }

    /// Returns the oldest version in half of the calls, and otherwise any.
    pub(super) fn sample_version(&self) -> Option<Arc<Cluster>> {
        let oldest = self.versions.first().filter(|_| rand::random());
        oldest.or_else(|| self.versions.choose(&mut rand::rng())).cloned()
    }
}

/// Returns whether `version` lists a node of `operator` that is in `latest`, and accepts its certificate.
fn reaches_operator(version: &Cluster, latest: &Cluster, operator: OperatorIndex) -> bool {
    let (entry, latest) = (version.get_operator(operator), latest.get_operator(operator));
    latest.get_newest_key_epoch() <= entry.get_newest_key_epoch() + MAX_MISSED_ROTATION_COUNT
        && entry.iter_nodes().any(|node| latest.get_node(node.id).is_some())
}
