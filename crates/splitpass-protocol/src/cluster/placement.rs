//! An operator's temporary overrides of its shard map. `chains.md` has the rules and the encoding.
//!
//! A placement is no link of a chain: a newer one replaces it. So moves use no space in the document,
//! and two placements that contradict each other are no fork.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::Digest;

use super::{
    Cluster, ClusterDocument, ClusterError, KeyPolicy, Operator, OperatorChange, OperatorKeys,
    OperatorUpdate, ShardMap, ShardRange, SignedUpdate,
};
use crate::encoding::hash_with_domain;
use crate::message::{Refusal, Reply, Response};
use crate::{NodeId, OPERATOR_COUNT, Partition, Timestamp};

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
pub struct EntryVersion(u64, PlacementVersion);

/// The big-endian key epoch, the rest of the `predecessor` and half of the signature. It is all zeros
/// without a placement. The epoch comes first, so that no sequence number under a stolen key outlasts
/// a rotation.
type PlacementVersion = [u8; 52];

/// A placement that has been verified for an operator's current shard map.
#[derive(Clone, Debug)]
pub(super) struct AdoptedPlacement {
    version: PlacementVersion,
    /// The moved ranges, [`SEPARATOR`] and the lost ranges.
    ranges: Vec<ShardRange>,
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

impl AdoptedPlacement {
    /// Returns the key epoch, the sequence number and the loss time.
    fn read_header(&self) -> (u32, u64, u32) {
        let read_number = |range: Range<usize>| {
            self.version[range].iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
        };
        (read_number(0..4) as u32, read_number(8..16), read_number(16..20) as u32)
    }
}

impl Operator {
    /// Returns the placement, unless there has been none since the last new shard map.
    pub fn get_placement(&self) -> Option<Placement> {
        let adopted = self.placement.as_ref()?;
        let mut lists = adopted.ranges.split(|range| *range == SEPARATOR).map(<[_]>::to_vec);
        let (moved_ranges, lost_ranges) = (lists.next()?, lists.next()?);
        Some(Placement { moved_ranges, lost_ranges, loss_time_s: adopted.read_header().2 })
    }

    /// Returns a value that increases with every update and every placement.
    pub fn get_version(&self) -> EntryVersion {
        EntryVersion(self.revision, self.placement.as_ref().map_or([0; _], |it| it.version))
    }

    /// Returns the sequence number of the placement, if the current key has signed it.
    pub(super) fn get_placement_number(&self) -> Option<u64> {
        let (key_epoch, sequence_number, _) = self.placement.as_ref()?.read_header();
        (key_epoch == self.get_key_epoch()).then_some(sequence_number)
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
        let sequence_number = entry.get_placement_number().map_or(1, |it| it.saturating_add(1));
        // A concurrent balancer's later moves must not displace a loss, which could then be repeated.
        let sequence_number = sequence_number.max(u64::from(placement.loss_time_s) << u32::BITS);
        let header = [
            &PREDECESSOR_PREFIX[..],
            &(entry.get_shard_map_version() as u32).to_be_bytes(),
            &sequence_number.to_be_bytes(),
            &placement.loss_time_s.to_be_bytes(),
        ];
        let predecessor = Digest(header.concat().try_into().expect("the header has 32 bytes"));
        let ranges = [&placement.moved_ranges[..], &[SEPARATOR], &placement.lost_ranges].concat();
        let change = OperatorChange::SetShardMap(ShardMap(ranges));
        let update = OperatorUpdate { operator, predecessor, change };
        let signed = SignedUpdate { signatures: vec![keys.sign(self, &update)], update };
        self.merge_placements(&[signed]).ok_or_else(|| {
            ClusterError::InvalidValue(format!(
                "the placement has over {MAX_PLACEMENT_RANGE_COUNT} ranges, or an invalid one"
            ))
        })
    }

    /// Returns this cluster with those of `candidates` that are valid and newer, if there are any.
    pub fn merge_placements(&self, candidates: &[SignedUpdate<OperatorUpdate>]) -> Option<Self> {
        let mut candidates_to_try = candidates.iter().take(OPERATOR_COUNT);
        candidates_to_try.find(|signed| self.verify_placement(signed).is_some())?;
        let mut cluster = self.clone();
        cluster.adopt_placements(candidates);
        Some(cluster)
    }

    /// Takes those of the first five `candidates` that are valid and newer.
    pub(super) fn adopt_placements(&mut self, candidates: &[SignedUpdate<OperatorUpdate>]) {
        for signed in candidates.iter().take(OPERATOR_COUNT) {
            let Some(adopted) = self.verify_placement(signed) else { continue };
            let offset = signed.update.operator.to_offset();
            let index = self.operators[..offset].iter().filter(|it| it.placement.is_some()).count();
            match self.operators[offset].placement.replace(adopted) {
                Some(_) => self.document.placements[index] = signed.clone(),
                None => self.document.placements.insert(index, signed.clone()),
            }
            let Digest([first, second, third, fourth, ..]) =
                hash_with_domain("splitpass/2/placements", &self.document.placements);
            let tag = u32::from_le_bytes([first, second, third, fourth]).max(1);
            self.digest = toggle_placement_tag(self.digest, self.placement_tag ^ tag);
            self.placement_tag = tag;
        }
    }

    /// Returns the placement in `signed` if it is valid here, and newer than its operator's.
    fn verify_placement(&self, signed: &SignedUpdate<OperatorUpdate>) -> Option<AdoptedPlacement> {
        let SignedUpdate { update, signatures } = signed;
        let (OperatorChange::SetShardMap(ShardMap(ranges)), [signature]) =
            (&update.change, &signatures[..])
        else {
            return None;
        };
        let (entry, header) = (self.get_operator(update.operator), &update.predecessor.0[16..]);
        let mut version = [0; _];
        version[..4].copy_from_slice(&signature.key_epoch.to_be_bytes());
        version[4..20].copy_from_slice(header);
        version[20..].copy_from_slice(&signature.signature.0[32..]);
        let is_valid = is_placement(signed)
            && header[..4] == (entry.get_shard_map_version() as u32).to_be_bytes()
            && version > entry.get_version().1
            && ranges.len() <= MAX_PLACEMENT_RANGE_COUNT + 1
            && signature.operator == update.operator
            && signature.key_epoch <= entry.get_key_epoch()
            && self.verify_signature(update, signature, KeyPolicy::Active).is_ok();
        if !is_valid {
            return None;
        }
        let mut owners: Vec<_> = entry.get_base_shard_map().iter_owners().collect();
        let (mut next_index, mut separator_count) = (0, 0);
        for range in ranges {
            let (first, last) = (usize::from(range.first.0), usize::from(range.last.0));
            if *range == SEPARATOR {
                (next_index, separator_count) = (0, separator_count + 1);
            } else if first < next_index || last < first || last >= owners.len() {
                return None;
            } else {
                next_index = last + 1;
                if separator_count == 0 && entry.get_node(range.node).is_some() {
                    owners[first..next_index].fill(range.node);
                }
            }
        }
        let (ranges, shard_map) = (ranges.clone(), ShardMap::from_owners(owners));
        (separator_count == 1).then_some(AdoptedPlacement { version, ranges, shard_map })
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
        let mut updates = self.forked_keys.clone();
        updates.extend_from_slice(&self.placements);
        updates
    }

    /// The inverse of [`Self::list_unchained_updates`].
    pub(super) fn set_unchained_updates(&mut self, mut updates: Vec<SignedUpdate<OperatorUpdate>>) {
        let index = updates.iter().position(is_placement).unwrap_or(updates.len());
        self.placements = updates[index..].to_vec();
        updates.truncate(index);
        self.forked_keys = updates;
    }
}

fn is_placement(signed: &SignedUpdate<OperatorUpdate>) -> bool {
    signed.update.predecessor.0.starts_with(PREDECESSOR_PREFIX)
}

/// Converts between a cluster's digest and that of its chains alone, which release 0.4.1 computes.
fn toggle_placement_tag(mut digest: Digest, tag: u32) -> Digest {
    std::iter::zip(&mut digest.0, tag.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    digest
}
