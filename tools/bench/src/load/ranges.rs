//! The ranges of accounts for which a report keeps separate latencies.

use itertools::Itertools as _;
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::{AccountId, ClusterId, OperatorIndex, Partition};

/// Adjacent ranges of a larger cluster are joined, so that reports stay small.
const MAX_RANGE_COUNT: usize = 16;

/// The runs of partitions that have the same five nodes.
pub(super) struct AccountRanges {
    cluster_id: ClusterId,
    partition_count: u16,
    first_partitions: Vec<u16>,
}

impl AccountRanges {
    pub(super) fn new(cluster: &Cluster) -> Self {
        let partition_count = cluster.get_settings().partition_count;
        // Every generator must find the same ranges, whichever placements it has seen.
        let maps = OperatorIndex::ALL.map(|it| cluster.get_operator(it).get_base_shard_map());
        let list_owners = |index| maps.map(|map| map.get_owner(Partition(index)));
        let starts = (0..partition_count).dedup_by(|a, b| list_owners(*a) == list_owners(*b));
        let starts = starts.collect_vec();
        let step = starts.len().div_ceil(MAX_RANGE_COUNT);
        let first_partitions = starts.into_iter().step_by(step).collect();
        Self { cluster_id: *cluster.get_id(), partition_count, first_partitions }
    }

    /// Returns the first partition of the range of the normalized `username`.
    pub(super) fn find_range(&self, username: &str) -> u16 {
        let account = AccountId::derive(&self.cluster_id, username);
        let Partition(index) = account.get_partition(self.partition_count);
        self.first_partitions[self.first_partitions.partition_point(|first| *first <= index) - 1]
    }
}
