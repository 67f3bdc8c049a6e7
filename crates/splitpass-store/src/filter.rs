//! Blocked Bloom filters, whose bits for one key are in one cache line.

use borsh::{BorshDeserialize, BorshSerialize};
use twox_hash::XxHash3_64;

/// The hash of a key, which serves all filters.
#[derive(Clone, Copy)]
pub(crate) struct KeyHash(u64);

/// A filter that sets one bit per key in each of its words.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct FilterBlock<const WORD_COUNT: usize>([u64; WORD_COUNT]);

impl KeyHash {
    pub(crate) fn new(key: &[u8]) -> Self {
        Self(XxHash3_64::oneshot(key))
    }

    /// Returns an index below `block_count`, or 0 if that is 0.
    pub(crate) fn select_block(self, block_count: usize) -> usize {
        let mixed = self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((u128::from(mixed) * block_count as u128) >> 64) as usize
    }

    fn get_mask(self, word_index: usize) -> u64 {
        1 << ((self.0 >> (8 * word_index)) % 64)
    }
}

impl<const WORD_COUNT: usize> FilterBlock<WORD_COUNT> {
    pub(crate) const EMPTY: Self = Self([0; WORD_COUNT]);

    pub(crate) fn insert_key(&mut self, hash: KeyHash) {
        self.0.iter_mut().enumerate().for_each(|(index, word)| *word |= hash.get_mask(index));
    }

    pub(crate) fn excludes_key(&self, hash: KeyHash) -> bool {
        self.0.iter().enumerate().fold(0, |bits, (index, word)| bits | hash.get_mask(index) & !word)
            != 0
    }
}
