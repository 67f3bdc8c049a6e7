//! The bytes of the write-ahead log and their replay, without I/O. Public for fuzzing.
//!
//! A segment is a sequence of groups with consecutive positions. A group is a header and the Borsh
//! encodings of its batches, padded to [`BLOCK_BYTES`], so a write never touches a synced block.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::store::WriteBatch;

use crate::limits::validate_batch;

/// The alignment of groups.
pub const BLOCK_BYTES: usize = 4096;

/// The length of a group's header, including its checksum.
pub const HEADER_BYTES: usize = 32;

/// Collects batches into one group.
pub struct GroupBuilder {
    bytes: Vec<u8>,
    batch_count: u32,
}

/// Replays segments, which must be given in the order of their first positions.
pub struct LogReplay {
    store_id: u64,
    position: u64,
    highest_position: u64,
}

/// What a segment held.
#[derive(Debug, Default)]
pub struct ReplayedSegment {
    /// The position of the last batch in the segment's sequence of valid groups.
    pub last_position: u64,
    /// The byte range of the last group that contributed a batch.
    pub last_applied_group: Option<std::ops::Range<usize>>,
    /// The offset and first position of each header after that sequence.
    pub later_headers: Vec<(usize, u64)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct GroupHeader {
    /// Random and unknown to clients, so that a stale value cannot pass for a header.
    store_id: u64,
    first_position: u64,
    batch_count: u32,
    payload_bytes: u32,
    payload_checksum: u32,
}

/// Returns the position of the first batch of the group that starts `bytes`, if its header is valid.
pub fn read_first_position(store_id: u64, bytes: &[u8]) -> Option<u64> {
    GroupHeader::parse(store_id, bytes).map(|header| header.first_position)
}

impl Default for GroupBuilder {
    fn default() -> Self {
        Self::reuse_buffer(Vec::new())
    }
}

impl GroupBuilder {
    /// Returns an empty group in the allocation of `bytes`.
    pub fn reuse_buffer(mut bytes: Vec<u8>) -> Self {
        bytes.clear();
        bytes.resize(HEADER_BYTES, 0);
        Self { bytes, batch_count: 0 }
    }

    /// Appends `batch`.
    pub fn push_batch(&mut self, batch: &WriteBatch) {
        batch.serialize(&mut self.bytes).expect("writing to a Vec cannot fail");
        self.batch_count += 1;
    }

    /// Returns whether the group has no batch.
    pub fn is_empty(&self) -> bool {
        self.batch_count == 0
    }

    /// Returns the length of the encoded batches.
    pub fn get_payload_bytes(&self) -> usize {
        self.bytes.len() - HEADER_BYTES
    }

    /// Returns the padded bytes of the group, whose first batch has `first_position`.
    pub fn encode_group(mut self, store_id: u64, first_position: u64) -> Vec<u8> {
        let (header_bytes, payload) = self.bytes.split_at_mut(HEADER_BYTES);
        let header = GroupHeader {
            store_id,
            first_position,
            batch_count: self.batch_count,
            payload_bytes: payload.len() as u32,
            payload_checksum: crc32fast::hash(payload),
        };
        let (checksum, fields) = header_bytes.split_at_mut(4);
        header.serialize(&mut &mut *fields).expect("the fields fill the header exactly");
        checksum.copy_from_slice(&crc32fast::hash(fields).to_le_bytes());
        self.bytes.resize(self.bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        self.bytes
    }
}

impl LogReplay {
    /// Starts a replay of the batches after `checkpoint_position`.
    pub fn new(store_id: u64, checkpoint_position: u64) -> Self {
        Self { store_id, position: checkpoint_position, highest_position: 0 }
    }

    /// Returns the position of the last batch applied.
    pub fn get_position(&self) -> u64 {
        self.position
    }

    /// Returns whether a group follows a missing one. Only one group is ever unsynced, so the
    /// missing one was durable: this is corruption, not a torn tail.
    pub fn has_gap(&self) -> bool {
        self.highest_position > self.position.saturating_add(1)
    }

    /// Passes each batch of `segment` that continues the log to `apply_batch`.
    pub fn replay_segment(
        &mut self,
        segment: &[u8],
        mut apply_batch: impl FnMut(WriteBatch),
    ) -> ReplayedSegment {
        let mut replayed = ReplayedSegment::default();
        let mut offset = 0;
        while let Some(rest) = segment.get(offset..)
            && let Some(header) = GroupHeader::parse(self.store_id, rest)
            && (offset == 0 || header.first_position - 1 == replayed.last_position)
            && header.first_position - 1 <= self.position
            && let last_position = header.first_position - 1 + u64::from(header.batch_count)
            && let Some(batches) = match last_position <= self.position {
                true => Some(Vec::new()),
                false => header.decode_batches(rest),
            }
        {
            let end = offset + HEADER_BYTES + header.payload_bytes as usize;
            // A group appears twice if its write failed and was repeated in another segment.
            for (batch, position) in batches.into_iter().zip(header.first_position..) {
                if position > self.position {
                    apply_batch(batch);
                    self.position = position;
                    replayed.last_applied_group = Some(offset..end);
                }
            }
            replayed.last_position = last_position;
            offset = end.next_multiple_of(BLOCK_BYTES);
        }
        for offset in (offset..segment.len()).step_by(BLOCK_BYTES) {
            if let Some(position) = read_first_position(self.store_id, &segment[offset..]) {
                self.highest_position = self.highest_position.max(position);
                replayed.later_headers.push((offset, position));
            }
        }
        replayed
    }
}

impl GroupHeader {
    fn parse(store_id: u64, bytes: &[u8]) -> Option<Self> {
        let (checksum, fields) = bytes.get(..HEADER_BYTES)?.split_first_chunk()?;
        let header: Self = borsh::from_slice(fields).ok()?;
        let is_valid = header.store_id == store_id
            && (1..1 << 63).contains(&header.first_position)
            && crc32fast::hash(fields) == u32::from_le_bytes(*checksum);
        is_valid.then_some(header)
    }

    fn decode_batches(&self, group: &[u8]) -> Option<Vec<WriteBatch>> {
        let mut payload = group.get(HEADER_BYTES..)?.get(..self.payload_bytes as usize)?;
        if crc32fast::hash(payload) != self.payload_checksum {
            return None;
        }
        let batches: Vec<_> = (0..self.batch_count)
            .map(|_| WriteBatch::deserialize(&mut payload).ok())
            .map(|batch| batch.filter(|batch| validate_batch(batch).is_ok()))
            .collect::<Option<_>>()?;
        (payload.is_empty() && !batches.is_empty()).then_some(batches)
    }
}
