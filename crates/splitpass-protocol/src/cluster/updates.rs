//! The part of `cluster.json` that a holder of an older version lacks.

use std::borrow::Cow;
use std::io::Cursor;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{Digest, compute_digest};

use super::{Cluster, ClusterDocument, OperatorUpdate, SettingsUpdate, SignedUpdate};
use crate::OPERATOR_COUNT;
use crate::encoding::hash_with_domain;

/// Larger updates travel as the whole document, on a connection.
pub const MAX_UPDATES_PAGE_COUNT: usize = 16;
/// A sealed reply with this many bytes still fits a datagram on a relay's link.
const PAGE_BYTES: usize = 990;

/// The number of updates in each chain of a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainLengths {
    /// By operator.
    pub operators: [u32; OPERATOR_COUNT],
    /// Of the settings.
    pub settings: u32,
}

/// Asks for one page of what a document lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpdatesRequest {
    /// Of the receiver's document.
    pub lengths: ChainLengths,
    /// From 0.
    pub page_index: u8,
}

/// A slice of the encoded updates, which fits a datagram.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpdatesPage {
    /// At most [`MAX_UPDATES_PAGE_COUNT`].
    pub page_count: u8,
    /// The hash of all pages. It changes with the sender's document.
    pub digest: Digest,
    /// Empty if `page_index` is not below `page_count`.
    pub bytes: Vec<u8>,
}

/// A document without its genesis and without the leading updates that the receiver has.
#[derive(BorshSerialize, BorshDeserialize)]
struct ClusterUpdates<'a> {
    /// How many leading updates are omitted. It is less than requested if the sender's chain is shorter.
    omitted_lengths: ChainLengths,
    /// The hash of the last omitted links, by which the receiver detects that its chains fork.
    omitted_digest: Digest,
    operator_updates: [Cow<'a, [SignedUpdate<OperatorUpdate>]>; OPERATOR_COUNT],
    settings_updates: Cow<'a, [SignedUpdate<SettingsUpdate>]>,
    /// The forked keys and the placements.
    unchained_updates: Vec<SignedUpdate<OperatorUpdate>>,
}

impl ClusterDocument {
    /// Returns the number of updates in each chain.
    pub fn get_chain_lengths(&self) -> ChainLengths {
        ChainLengths {
            operators: self.operator_updates.each_ref().map(|chain| chain.len() as u32),
            settings: self.settings_updates.len() as u32,
        }
    }
}

impl Cluster {
    /// Answers `request`, or returns `None` if the updates exceed [`MAX_UPDATES_PAGE_COUNT`] pages.
    /// The time does not depend on the size of the document.
    pub fn build_updates_page(&self, request: &UpdatesRequest) -> Option<UpdatesPage> {
        let (document, lengths) = (&self.document, self.clamp_lengths(&request.lengths));
        let updates = ClusterUpdates {
            omitted_lengths: lengths,
            omitted_digest: self.hash_links(&lengths),
            operator_updates: std::array::from_fn(|offset| {
                document.operator_updates[offset][lengths.operators[offset] as usize..].into()
            }),
            settings_updates: document.settings_updates[lengths.settings as usize..].into(),
            unchained_updates: document.list_unchained_updates(),
        };
        let mut buffer = Cursor::new([0; MAX_UPDATES_PAGE_COUNT * PAGE_BYTES]);
        updates.serialize(&mut buffer).ok()?;
        let bytes = &buffer.get_ref()[..buffer.position() as usize];
        let mut pages = bytes.chunks(PAGE_BYTES);
        Some(UpdatesPage {
            page_count: pages.len() as u8,
            digest: hash_pages(bytes),
            bytes: pages.nth(request.page_index.into()).unwrap_or_default().to_vec(),
        })
    }

    /// Returns the sender's unverified document, given all its `pages` in order.
    ///
    /// Returns `None` if they belong to different documents, or omit an update that this cluster lacks.
    pub fn apply_updates(&self, pages: &[UpdatesPage]) -> Option<ClusterDocument> {
        let bytes: Vec<u8> = pages.iter().flat_map(|page| &page.bytes).copied().collect();
        let (digest, updates) = (hash_pages(&bytes), ClusterUpdates::try_from_slice(&bytes).ok()?);
        let lengths = updates.omitted_lengths;
        if pages.iter().any(|page| page.digest != digest)
            || self.clamp_lengths(&lengths) != lengths
            || self.hash_links(&lengths) != updates.omitted_digest
        {
            return None;
        }
        let mut document = self.document.clone();
        for (offset, new_updates) in updates.operator_updates.iter().enumerate() {
            document.operator_updates[offset].truncate(lengths.operators[offset] as usize);
            document.operator_updates[offset].extend_from_slice(new_updates);
        }
        document.settings_updates.truncate(lengths.settings as usize);
        document.settings_updates.extend_from_slice(&updates.settings_updates);
        document.set_unchained_updates(updates.unchained_updates);
        document.format_version = document.compute_format_version();
        Some(document)
    }

    fn clamp_lengths(&self, lengths: &ChainLengths) -> ChainLengths {
        let own_lengths = self.document.get_chain_lengths();
        ChainLengths {
            operators: std::array::from_fn(|offset| {
                own_lengths.operators[offset].min(lengths.operators[offset])
            }),
            settings: own_lengths.settings.min(lengths.settings),
        }
    }

    /// Hashes each chain's link after `lengths` updates. No length may exceed its chain's.
    fn hash_links(&self, lengths: &ChainLengths) -> Digest {
        let operator_links: [Digest; OPERATOR_COUNT] = std::array::from_fn(|offset| {
            (self.document.operator_updates[offset].get(lengths.operators[offset] as usize))
                .map_or(self.operators[offset].head, |next| next.update.predecessor)
        });
        let settings_link = (self.document.settings_updates.get(lengths.settings as usize))
            .map_or(self.settings_head, |next| next.update.predecessor);
        hash_with_domain("splitpass/1/omitted-links", &(self.id, operator_links, settings_link))
    }
}

fn hash_pages(bytes: &[u8]) -> Digest {
    compute_digest("splitpass/1/cluster-updates", &[bytes])
}
