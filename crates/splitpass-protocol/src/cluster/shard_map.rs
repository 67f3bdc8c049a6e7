//! One operator's assignment of partitions to its nodes.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::error::{ClusterError, ensure_valid};
use crate::{NodeId, Partition};

/// Contiguous ranges in ascending order that together cover every partition.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ShardMap(pub(super) Vec<ShardRange>);

/// The partitions from `first` to `last`, inclusive, and their owner.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ShardRange {
    /// The lowest partition.
    pub first: Partition,
    /// The highest partition.
    pub last: Partition,
    /// The owner.
    pub node: NodeId,
}

impl ShardRange {
    /// Iterates over the partitions in ascending order.
    pub fn iter_partitions(&self) -> impl Iterator<Item = Partition> + use<> {
        (self.first.0..=self.last.0).map(Partition)
    }
}

impl ShardMap {
    /// Gives each of `nodes` one range of nearly equal size.
    pub fn distribute(partition_count: u16, nodes: &[NodeId]) -> Self {
        let partition_count = usize::from(partition_count);
        let get_owner = |index| nodes.get(index * nodes.len() / partition_count).copied();
        Self::from_owners((0..partition_count).filter_map(get_owner))
    }

    /// Builds the map in which partition `i` belongs to the `i`-th element of `owners`.
    pub fn from_owners(owners: impl IntoIterator<Item = NodeId>) -> Self {
        let mut ranges: Vec<ShardRange> = Vec::new();
        for (partition, node) in (0..=u16::MAX).map(Partition).zip(owners) {
            match ranges.last_mut() {
                Some(range) if range.node == node => range.last = partition,
                _ => ranges.push(ShardRange { first: partition, last: partition, node }),
            }
        }
        Self(ranges)
    }

    /// Returns the ranges in ascending order.
    pub fn get_ranges(&self) -> &[ShardRange] {
        &self.0
    }

    /// Iterates over the owner of each partition, in ascending order of partition.
    pub fn iter_owners(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().flat_map(|range| range.iter_partitions().map(|_| range.node))
    }

    /// Returns the partitions of `node` in ascending order.
    pub fn list_partitions(&self, node: NodeId) -> Vec<Partition> {
        let ranges = self.0.iter().filter(|range| range.node == node);
        ranges.flat_map(ShardRange::iter_partitions).collect()
    }

    /// Returns the map with the partitions of `old_node` given to `new_node`.
    pub fn replace_node(&self, old_node: NodeId, new_node: NodeId) -> Self {
        Self::from_owners(self.iter_owners().map(|id| if id == old_node { new_node } else { id }))
    }

    /// Returns a map that is balanced over `nodes` and moves the fewest partitions possible.
    ///
    /// Neighbouring nodes give up adjacent partitions and each receiver takes consecutive ones,
    /// which keeps the number of ranges, and so the number of a node's peers, low.
    pub fn rebalance(&self, nodes: &[NodeId]) -> Self {
        let mut owners: Vec<_> = self.iter_owners().collect();
        // The remainder goes to the nodes that already own the most.
        let mut sizes: Vec<_> =
            nodes.iter().map(|&id| (id, self.list_partitions(id).len())).collect();
        sizes.sort_by_key(|&(id, size)| (std::cmp::Reverse(size), id));
        let mut vacancies: BTreeMap<NodeId, usize> = (sizes.iter().enumerate())
            .map(|(rank, &(id, _))| (id, (owners.len() + nodes.len() - 1 - rank) / nodes.len()))
            .collect();

        // A node keeps its longest ranges, so that earlier fragments move first.
        let mut ranges: Vec<_> = self.0.iter().enumerate().collect();
        ranges.sort_by_key(|(_, range)| std::cmp::Reverse(range.last.0 - range.first.0));
        let mut moved_indices = Vec::new();
        for (position, range) in ranges {
            let mut indices: Vec<_> = range.iter_partitions().map(|p| usize::from(p.0)).collect();
            if position % 2 == 1 {
                indices.reverse();
            }
            for index in indices {
                match vacancies.get_mut(&range.node) {
                    Some(vacancy_count) if *vacancy_count > 0 => *vacancy_count -= 1,
                    _ => moved_indices.push(index),
                }
            }
        }
        moved_indices.sort_unstable();
        let receivers = vacancies.iter().flat_map(|(&id, &count)| std::iter::repeat_n(id, count));
        for (index, receiver) in moved_indices.into_iter().zip(receivers) {
            owners[index] = receiver;
        }
        Self::from_owners(owners)
    }

    /// Returns the owner of `partition`, or of the last partition if it is out of range.
    pub fn get_owner(&self, partition: Partition) -> NodeId {
        self.get_range(partition).node
    }

    /// As [`Self::get_owner`], with the adjacent partitions of that owner.
    pub(super) fn get_range(&self, partition: Partition) -> &ShardRange {
        &self.0[self.0.partition_point(|range| range.first <= partition) - 1]
    }

    pub(super) fn validate(&self, partition_count: u16) -> Result<(), ClusterError> {
        let mut next_partition = 0;
        for ShardRange { first, last, .. } in &self.0 {
            ensure_valid!(
                u32::from(first.0) == next_partition && first <= last,
                "shard_map has the range {} to {} where one must start at {next_partition}",
                first.0,
                last.0
            );
            next_partition = u32::from(last.0) + 1;
        }
        ensure_valid!(
            next_partition == u32::from(partition_count),
            "shard_map covers {next_partition} partitions, but partition_count is {partition_count}"
        );
        Ok(())
    }
}
