//! A node's feed: the decisions that it adopted, in order.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::AccountId;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::store::{StoreError, Table, WriteBatch};

use super::summary::{BucketRange, Summary, contains_account};
use super::{MAX_VERSIONS_PER_MESSAGE, RecordVersion};
use crate::{Node, NodeParameters, StoreOrigin};

/// The entries that a feed keeps: 35 minutes at 500 writes a second. A follower that is further behind
/// finds the rest by comparing digests.
const FEED_CAPACITY: u64 = 1 << 20;
/// The key in [`Table::Metadata`] of the cursor after the last entry.
const FEED_END_KEY: &[u8] = b"repair/feed";

/// A position in one node's feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedCursor {
    /// Random, and replaced when the node's store is new or restored.
    pub feed_id: [u8; 16],
    /// The number of entries before the position.
    pub sequence: u64,
}

/// A part of a feed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FeedPage {
    /// The entries in the requested ranges.
    pub entries: Vec<(AccountId, RecordVersion)>,
    /// Where to continue.
    pub cursor: FeedCursor,
    /// The summary of the requested ranges if the page reaches the end of the feed.
    pub summary: Option<Summary>,
}

impl FeedCursor {
    pub(crate) fn load_end(parameters: &NodeParameters) -> Result<Self, StoreError> {
        let stored: Option<Self> = parameters.store.read(Table::Metadata, FEED_END_KEY)?;
        let intact = stored.filter(|_| parameters.store_origin == StoreOrigin::Intact);
        Ok(intact.unwrap_or_else(|| Self {
            feed_id: parameters.environment.generate_bytes(),
            sequence: stored.map_or(0, |end| end.sequence),
        }))
    }

    /// Adds `entries` at this cursor, the feed's end, to `batch`. Returns the new end.
    pub(crate) fn append_entries(
        mut self,
        entries: &[(AccountId, RecordVersion)],
        batch: &mut WriteBatch,
    ) -> Self {
        for entry in entries {
            batch.put(Table::Feed, &self.sequence.to_be_bytes(), entry);
            if let Some(evicted) = self.sequence.checked_sub(FEED_CAPACITY) {
                batch.delete(Table::Feed, &evicted.to_be_bytes());
            }
            self.sequence += 1;
        }
        batch.put(Table::Metadata, FEED_END_KEY, &self);
        self
    }
}

/// Returns the page at `cursor`, or the last page if `cursor` is not in this node's feed.
///
/// A follower without a valid cursor is new or rebuilt and holds most of the records already, so a
/// comparison of digests costs less than reading the whole feed.
pub(crate) async fn read_feed(
    node: &Node,
    ranges: &[BucketRange],
    cursor: Option<FeedCursor>,
) -> Result<FeedPage, Refusal> {
    let end = node.records.index.get_feed_end();
    let cursor = cursor.filter(|it| it.feed_id == end.feed_id && it.sequence <= end.sequence);
    let first = match cursor {
        Some(cursor) => cursor.sequence.max(end.sequence.saturating_sub(FEED_CAPACITY)),
        None => end.sequence.saturating_sub(MAX_VERSIONS_PER_MESSAGE as u64),
    };
    let sequence = end.sequence.min(first + MAX_VERSIONS_PER_MESSAGE as u64);
    let summary = (sequence == end.sequence).then(|| node.records.index.summarize_ranges(ranges));
    let mut entries = Vec::new();
    if first < sequence {
        let (first_key, last_key) = (first.to_be_bytes(), (sequence - 1).to_be_bytes());
        for (_, value) in
            node.store.scan(Table::Feed, &first_key, &last_key, MAX_VERSIONS_PER_MESSAGE)?
        {
            let entry: (AccountId, RecordVersion) = decode(&value).map_err(StoreError::from)?;
            entries.extend(contains_account(ranges, &entry.0).then_some(entry));
        }
        // A crash must not reuse a sequence number that a follower has passed.
        node.store.flush().await?;
    }
    Ok(FeedPage { entries, cursor: FeedCursor { sequence, ..end }, summary })
}
