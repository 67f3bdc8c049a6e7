//! An operator's temporary overrides of its shard map. `chains.md` has the rules and the encoding.
//!
//! A placement is no link of a chain: a newer one replaces it. So moves use no space in the document,
//! and two placements that contradict each other are no fork.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::Digest;

use super::error::ensure_valid;
use super::{
    Cluster, ClusterDocument, ClusterError, KeyPolicy, Operator, OperatorChange, OperatorKeys,
    OperatorUpdate, ShardMap, ShardRange, SignedUpdate,
};
use crate::encoding::hash_with_domain;
use crate::message::{Refusal, Reply, Response};
use crate::{NodeId, OperatorIndex, Partition, Timestamp};

/// The most ranges in both lists of a placement together. Five such placements fit the pages of an update.
pub const MAX_PLACEMENT_RANGE_COUNT: usize = 480;
/// The first half of a placement's `predecessor`, which no link has.
const PREDECESSOR_PREFIX: &[u8; 16] = b"placement\0\0\0\0\0\0\0";
/// Precedes the lost ranges. No node has the number 0.
const SEPARATOR: ShardRange =
    ShardRange { first: Partition(0), last: Partition(0), node: NodeId(0) };
/// The leading bytes of a cluster's digest that depend on the placements.
const TAG_BYTES: usize = 4;

/// Where a balancer has put an operator's partitions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Placement {
    /// Owners in place of those in the shard map. A range of an unlisted node has no effect.
    pub moved_ranges: Vec<ShardRange>,
    /// Partitions that may be taken over without a dead node, and that node.
    pub lost_ranges: Vec<ShardRange>,
    /// The Unix time at which a range was last added to `lost_ranges`.
    pub loss_time_s: u32,
}

/// Orders the states of an operator's entry: by the chain, and then by the placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct EntryVersion {
    revision: u64,
    placement: Option<PlacementVersion>,
}

/// The key epoch comes first, so that no sequence number under a stolen key outlasts a rotation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct PlacementVersion {
    key_epoch: u32,
    sequence_number: u64,
    digest: [u8; 32],
}

/// A placement that has been verified for an operator's current shard map.
#[derive(Clone, Debug)]
pub(super) struct AdoptedPlacement {
    placement: Placement,
    version: PlacementVersion,
    /// The base shard map with the moved ranges.
    pub(super) shard_map: ShardMap,
}

impl Placement {
    /// Returns the dead node without which `partition` may be taken over.
    pub fn get_lost_node(&self, partition: Partition) -> Option<NodeId> {
        let mut ranges = self.lost_ranges.iter();
        ranges.find(|it| (it.first..=it.last).contains(&partition)).map(|it| it.node)
    }
}

impl Operator {
    /// Returns the placement, unless there has been none since the last new shard map.
    pub fn get_placement(&self) -> Option<&Placement> {
        self.placement.as_ref().map(|it| &it.placement)
    }

    pub(super) fn get_placement_epoch(&self) -> Option<u32> {
        self.placement.as_ref().map(|it| it.version.key_epoch)
    }

    /// Returns a value that increases with every update and every placement.
    pub fn get_version(&self) -> EntryVersion {
        let placement = self.placement.as_ref().map(|it| it.version);
        EntryVersion { revision: self.revision, placement }
    }
}

impl Cluster {
    /// Returns whether two clusters' digests differ at most because of their placements.
    pub fn have_same_chains(first: &Digest, second: &Digest) -> bool {
        first.0[TAG_BYTES..] == second.0[TAG_BYTES..]
    }

    /// Adds `time` and the identity of this cluster to `result`.
    ///
    /// Clients of release 0.4.1 ignore the revision, and must see the digest of the chains alone. They
    /// would otherwise download `cluster.json` from three operators in every process.
    pub fn build_reply(&self, time: Timestamp, result: Result<Response, Refusal>) -> Reply {
        Reply {
            time,
            cluster_revision: self.revision | u64::from(self.placement_tag) << u32::BITS,
            cluster_digest: toggle_placement_tag(self.digest, self.placement_tag),
            accepted_epochs: self.get_accepted_epochs(),
            result,
        }
    }

    /// Returns this cluster with `placement` for the operator that holds `keys`.
    pub fn set_placement(
        &self,
        keys: &OperatorKeys,
        placement: &Placement,
    ) -> Result<Self, ClusterError> {
        keys.validate(self)?;
        let (operator, entry) = (keys.get_operator(), self.get_operator(keys.get_operator()));
        let previous = entry.placement.as_ref().map(|it| it.version);
        let previous = previous.filter(|it| it.key_epoch == entry.get_key_epoch());
        let sequence_number = previous.map_or(0, |it| it.sequence_number.saturating_add(1));
        let base_version = entry.get_shard_map_version() as u32;
        let header = (PREDECESSOR_PREFIX, base_version, sequence_number, placement.loss_time_s);
        let mut predecessor = Digest([0; 32]);
        borsh::to_writer(&mut predecessor.0[..], &header).expect("the header has 32 bytes");
        let ranges = [&placement.moved_ranges[..], &[SEPARATOR], &placement.lost_ranges].concat();
        let change = OperatorChange::SetShardMap(ShardMap(ranges));
        let update = OperatorUpdate { operator, predecessor, change };
        let signed = SignedUpdate { signatures: vec![keys.sign(self, &update)], update };
        let mut cluster = Cow::Borrowed(self);
        adopt_placements(&mut cluster, &[signed]);
        ensure_valid!(
            matches!(cluster, Cow::Owned(_)),
            "the placement has over {MAX_PLACEMENT_RANGE_COUNT} ranges, or one outside the partitions"
        );
        Ok(cluster.into_owned())
    }

    /// Returns the placement in `signed` if it is valid here, and newer than its operator's.
    fn verify_placement(&self, signed: &SignedUpdate<OperatorUpdate>) -> Option<AdoptedPlacement> {
        let SignedUpdate { update, signatures } = signed;
        let (OperatorChange::SetShardMap(ShardMap(ranges)), [signature]) =
            (&update.change, &signatures[..])
        else {
            return None;
        };
        let header = update.predecessor.0.strip_prefix(PREDECESSOR_PREFIX)?;
        let (base_version, sequence_number, loss_time_s): (u32, _, _) =
            borsh::from_slice(header).ok()?;
        let (entry, key_epoch) = (self.get_operator(update.operator), signature.key_epoch);
        let version =
            PlacementVersion { key_epoch, sequence_number, digest: update.compute_digest().0 };
        let separator_index = ranges.iter().position(|range| *range == SEPARATOR)?;
        let (moved_ranges, lost_ranges) =
            (&ranges[..separator_index], &ranges[separator_index + 1..]);
        let is_valid = u64::from(base_version) == entry.get_shard_map_version()
            && Some(version) > entry.get_version().placement
            && ranges.len() <= MAX_PLACEMENT_RANGE_COUNT + 1
            && is_ascending(moved_ranges, self.settings.partition_count)
            && is_ascending(lost_ranges, self.settings.partition_count)
            && signature.operator == update.operator
            && key_epoch <= entry.get_key_epoch()
            && self.verify_signature(update, signature, KeyPolicy::Active).is_ok();
        if !is_valid {
            return None;
        }
        let listed_ranges = moved_ranges.iter().filter(|it| entry.get_node(it.node).is_some());
        let shard_map = entry.get_base_shard_map().reassign_ranges(listed_ranges);
        let (moved_ranges, lost_ranges) = (moved_ranges.to_vec(), lost_ranges.to_vec());
        let placement = Placement { moved_ranges, lost_ranges, loss_time_s };
        Some(AdoptedPlacement { placement, version, shard_map })
    }
}

impl Reply {
    /// Returns [`Cluster::get_digest`] of the operator's `cluster.json`.
    pub fn get_cluster_digest(&self) -> Digest {
        toggle_placement_tag(self.cluster_digest, (self.cluster_revision >> u32::BITS) as u32)
    }

    /// Returns its [`Cluster::get_revision`].
    pub fn get_cluster_revision(&self) -> u64 {
        self.cluster_revision & u64::from(u32::MAX)
    }
}

impl ClusterDocument {
    /// Returns the list that the encodings have in place of `forked_keys`.
    pub(super) fn list_unchained_updates(&self) -> Vec<SignedUpdate<OperatorUpdate>> {
        self.forked_keys.iter().chain(&self.placements).cloned().collect()
    }

    /// The inverse of [`Self::list_unchained_updates`].
    pub(super) fn set_unchained_updates(&mut self, mut updates: Vec<SignedUpdate<OperatorUpdate>>) {
        let is_placement = |it: &SignedUpdate<OperatorUpdate>| {
            it.update.predecessor.0.starts_with(PREDECESSOR_PREFIX)
        };
        self.placements =
            updates.split_off(updates.iter().position(is_placement).unwrap_or(updates.len()));
        self.forked_keys = updates;
    }
}

/// Takes each operator's first placement in `candidates`, if that is valid and newer. Ignores the rest.
pub(super) fn adopt_placements(
    cluster: &mut Cow<'_, Cluster>,
    candidates: &[SignedUpdate<OperatorUpdate>],
) {
    for operator in OperatorIndex::ALL {
        let Some(signed) = candidates.iter().find(|it| it.update.operator == operator) else {
            continue;
        };
        let Some(adopted) = cluster.verify_placement(signed) else { continue };
        let cluster = cluster.to_mut();
        cluster.operators[operator.to_offset()].placement = Some(adopted);
        let placements = &mut cluster.document.placements;
        placements.retain(|it| it.update.operator != operator);
        let index = placements.partition_point(|it| it.update.operator < operator);
        placements.insert(index, signed.clone());

        let versions = cluster.operators.each_ref().map(|it| it.get_version().placement);
        let Digest([first, second, third, fourth, ..]) =
            hash_with_domain("splitpass/2/placements", &versions);
        let tag = u32::from_le_bytes([first, second, third, fourth]).max(1);
        cluster.digest = toggle_placement_tag(cluster.digest, cluster.placement_tag ^ tag);
        cluster.placement_tag = tag;
    }
}

/// Converts between a cluster's digest and that of its chains alone, which release 0.4.1 computes.
fn toggle_placement_tag(mut digest: Digest, tag: u32) -> Digest {
    std::iter::zip(&mut digest.0, tag.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    digest
}

fn is_ascending(ranges: &[ShardRange], partition_count: u16) -> bool {
    ranges.iter().all(|it| it.first <= it.last && it.last.0 < partition_count)
        && ranges.windows(2).all(|pair| pair[0].last < pair[1].first)
}
