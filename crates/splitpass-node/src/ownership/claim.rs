//! Signed claims, by which a node takes over partitions under a higher ownership epoch.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::cluster::{Cluster, KeyPolicy};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::OperatorSignature;
use splitpass_protocol::{Epochs, NodeId, OperatorIndex, Partition, implement_signable};

use crate::Node;

/// A node's request to become the only one of its operator that serves a range of partitions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    /// The claimant's operator.
    pub operator: OperatorIndex,
    /// The claimant.
    pub node: NodeId,
    /// The claimed partitions.
    pub partitions: PartitionRange,
    /// The new ownership epoch of each of them.
    pub epoch: u32,
    /// Distinguishes competing claims for one epoch.
    pub nonce: [u8; 16],
}

/// A [`Claim`] with its operator's signature, which lets any node relay it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedClaim {
    /// The claim.
    pub claim: Claim,
    /// By `claim.operator`.
    pub signature: OperatorSignature,
}

/// The partitions from `first` to `last`, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartitionRange {
    /// The lowest partition.
    pub first: Partition,
    /// The highest partition.
    pub last: Partition,
}

implement_signable!(Claim, "splitpass/1/claim");

impl SignedClaim {
    /// Checks the fields and that the claimant's operator signed them.
    ///
    /// The epoch must not exceed the Unix time in seconds. Otherwise one claim by a stolen key could
    /// take the last epoch, and its operator could never serve the partition again.
    pub(crate) fn verify(&self, node: &Node, policy: KeyPolicy) -> Result<(), Refusal> {
        let Claim { operator, partitions, epoch, .. } = self.claim;
        let cluster = node.get_cluster();
        partitions.validate(&cluster)?;
        let max_epoch = (node.get_time().0 / 1000).min((Epochs::EXCLUDED - 1).into());
        if u64::from(epoch) > max_epoch {
            return Err(Refusal::InvalidRequest(format!("epoch {epoch} exceeds {max_epoch}")));
        }
        let is_valid = self.signature.operator == operator
            && cluster.verify_signature(&self.claim, &self.signature, policy).is_ok();
        is_valid.then_some(()).ok_or(Refusal::InvalidProof)
    }
}

impl PartitionRange {
    /// Returns the range that holds only `partition`.
    pub fn from_partition(partition: Partition) -> Self {
        Self { first: partition, last: partition }
    }

    /// Returns whether `partition` is in the range.
    pub fn contains(self, partition: Partition) -> bool {
        RangeInclusive::new(self.first, self.last).contains(&partition)
    }

    /// Iterates over the partitions in ascending order.
    pub fn iter_partitions(self) -> impl Iterator<Item = Partition> {
        (self.first.0..=self.last.0).map(Partition)
    }

    /// Merges ascending partitions into maximal contiguous ranges that have equal values.
    pub(crate) fn coalesce<T: PartialEq>(
        entries: impl IntoIterator<Item = (Partition, T)>,
    ) -> Vec<(Self, T)> {
        let mut ranges: Vec<(Self, T)> = Vec::new();
        for (partition, value) in entries {
            match ranges.last_mut() {
                Some((range, last_value))
                    if range.last.0.checked_add(1) == Some(partition.0) && *last_value == value =>
                {
                    range.last = partition;
                }
                _ => ranges.push((Self::from_partition(partition), value)),
            }
        }
        ranges
    }

    /// Fails if the range is empty or exceeds the cluster's partitions.
    pub(crate) fn validate(self, cluster: &Cluster) -> Result<(), Refusal> {
        let partition_count = cluster.get_settings().partition_count;
        if self.first <= self.last && self.last.0 < partition_count {
            return Ok(());
        }
        Err(Refusal::InvalidRequest(format!(
            "partitions {} to {} are not a range below partition_count {partition_count}",
            self.first.0, self.last.0
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coalesce_splits_at_gaps_and_at_changed_values() {
        let entries = [(0, 7), (1, 7), (2, 8), (4, 8)].map(|(id, epoch)| (Partition(id), epoch));
        let ranges: Vec<_> = PartitionRange::coalesce(entries)
            .into_iter()
            .map(|(range, epoch)| (range.first.0, range.last.0, epoch))
            .collect();
        assert_eq!(ranges, [(0, 1, 7), (2, 2, 8), (4, 4, 8)]);
    }
}
