//! SHA-512 and HMAC-SHA-512 of independent messages, one per lane.

use std::array;

use macro_rules_attribute::apply;

use super::sha512::{INITIAL_STATE, State, compress, load_words, store_words};
use super::vector::{LANE_COUNT, Vector};
use crate::backend::{Hash, Messages};
use crate::wire::get_array;

const BLOCK_LENGTH: usize = 128;

#[apply(enable_features)]
pub(super) fn compute_hashes(messages: &Messages) -> Vec<Hash> {
    let mut hashes = vec![[0; 64]; messages.len()];
    for (chunk_index, outputs) in hashes.chunks_mut(LANE_COUNT).enumerate() {
        let indices = get_message_indices(chunk_index, messages);
        store_words(&absorb(INITIAL_STATE, 0, indices.map(|index| messages.get(index))), outputs);
    }
    hashes
}

#[apply(enable_features)]
pub(super) fn compute_macs<'a>(
    messages: &Messages,
    get_key: &dyn Fn(usize) -> &'a Hash,
) -> Vec<Hash> {
    let mut outer_padding = [Vector::ZERO; 8];
    outer_padding[0] = Vector::splat(1 << 63);
    outer_padding[7] = Vector::splat(8 * (BLOCK_LENGTH as u64 + 64));

    let mut macs = vec![[0; 64]; messages.len()];
    for (chunk_index, outputs) in macs.chunks_mut(LANE_COUNT).enumerate() {
        let indices = get_message_indices(chunk_index, messages);
        let keys = load_words(&indices.map(get_key));
        let absorb_key = |byte: u8| {
            let pad = Vector::splat(u64::from_le_bytes([byte; 8]));
            let mut padded_keys = keys;
            for word in &mut padded_keys {
                *word = *word ^ pad;
            }
            compress(&INITIAL_STATE, &padded_keys, &[pad; 8])
        };
        let inner =
            absorb(absorb_key(0x36), BLOCK_LENGTH, indices.map(|index| messages.get(index)));
        store_words(&compress(&absorb_key(0x5c), &inner, &outer_padding), outputs);
    }
    macs
}

/// Idle lanes repeat the last message.
fn get_message_indices(chunk_index: usize, messages: &Messages) -> [usize; LANE_COUNT] {
    array::from_fn(|lane| (chunk_index * LANE_COUNT + lane).min(messages.len() - 1))
}

/// Hashes one padded message per lane into `state`, which has absorbed `prefix_length` bytes.
#[apply(enable_features)]
fn absorb(mut state: State, prefix_length: usize, messages: [&[u8]; LANE_COUNT]) -> State {
    // Each message's last one or two blocks: its incomplete block, 0x80, zeros and the bit length.
    let mut tails = [[[0; BLOCK_LENGTH]; 2]; LANE_COUNT];
    let mut block_counts = [0; LANE_COUNT];
    for (lane, message) in messages.iter().enumerate() {
        let (blocks, remainder) = message.as_chunks::<BLOCK_LENGTH>();
        let tail_count = (remainder.len() + 17).div_ceil(BLOCK_LENGTH);
        let bit_length = 8 * (prefix_length + message.len()) as u64;
        tails[lane][0][..remainder.len()].copy_from_slice(remainder);
        tails[lane][0][remainder.len()] = 0x80;
        tails[lane][tail_count - 1][BLOCK_LENGTH - 8..].copy_from_slice(&bit_length.to_be_bytes());
        block_counts[lane] = blocks.len() + tail_count;
    }
    for block_index in 0..block_counts.into_iter().max().unwrap_or(0) {
        let blocks: [&[u8; BLOCK_LENGTH]; LANE_COUNT] = array::from_fn(|lane| {
            let blocks = messages[lane].as_chunks().0;
            blocks
                .get(block_index)
                .unwrap_or_else(|| &tails[lane][(block_index - blocks.len()) % 2])
        });
        let first_half = load_words(&blocks.map(|block| get_array(block, 0)));
        let second_half = load_words(&blocks.map(|block| get_array(block, 64)));
        let next_state = compress(&state, &first_half, &second_half);
        let counts = Vector::from_lanes(block_counts.map(|count| count as u64));
        let is_active = (Vector::splat(block_index as u64) - counts).is_negative();
        for (word, next_word) in state.iter_mut().zip(&next_state) {
            *word = is_active.select(*next_word, *word);
        }
    }
    state
}
