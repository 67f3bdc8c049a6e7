//! Moves bytes, scalars and points into and out of lanes. Every index here is public.

use std::sync::OnceLock;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use macro_rules_attribute::apply;
use zeroize::Zeroizing;

use super::edwards::{DIGITS_PER_LANE, FixedBaseTable, Point};
use super::field::{Field, Words, invert_values, raise_to_p58};
use super::vector::{LANE_COUNT, Vector};

/// Transposes up to one string per lane into words. Idle lanes are zero.
pub(super) fn load_strings(strings: impl IntoIterator<Item = [u8; 32]>) -> Words {
    let mut words = [[0; LANE_COUNT]; 4];
    for (lane, string) in strings.into_iter().enumerate() {
        for (word, bytes) in words.iter_mut().zip(string.as_chunks().0) {
            word[lane] = u64::from_le_bytes(*bytes);
        }
    }
    words.map(Vector::from_lanes)
}

/// Reverses [`load_strings`].
pub(super) fn store_strings(words: &Words) -> [[u8; 32]; LANE_COUNT] {
    let mut strings = [[0; 32]; LANE_COUNT];
    for (index, word) in words.iter().enumerate() {
        for (string, lane) in strings.iter_mut().zip(word.to_lanes()) {
            string.as_chunks_mut().0[index] = lane.to_le_bytes();
        }
    }
    strings
}

/// Adds `0x88..88`, so that each nibble minus 8 is a signed radix-16 digit of `scalar`.
///
/// A scalar is below 2^253, so the sum is below 2^256.
pub(super) fn recode_scalar(scalar: &Scalar) -> [u8; 32] {
    let (mut digits, mut carry) = ([0; 32], 0);
    for (output, input) in digits.as_chunks_mut().0.iter_mut().zip(scalar.as_bytes().as_chunks().0)
    {
        carry += u128::from(u64::from_le_bytes(*input)) + 0x8888_8888_8888_8888;
        *output = (carry as u64).to_le_bytes();
        carry >>= 64;
    }
    digits
}

/// Collects up to [`LANE_COUNT`] lanes, numbered across `points`. `None` and idle lanes give the identity.
#[apply(enable_features)]
pub(super) fn gather_points(
    points: &[Point],
    lane_numbers: impl IntoIterator<Item = Option<usize>>,
) -> Point {
    let mut sources = [None; LANE_COUNT];
    sources.iter_mut().zip(lane_numbers).for_each(|(source, number)| *source = number);
    let mut result = Point::IDENTITY;
    // One permutation per distinct source vector.
    while let Some(vector_index) = sources.iter().flatten().next().map(|number| number / LANE_COUNT)
    {
        let indices = std::array::from_fn(|lane| {
            let number = sources[lane].take_if(|number| *number / LANE_COUNT == vector_index);
            number.map_or(lane, |number| LANE_COUNT + number % LANE_COUNT) as u64
        });
        result = result.permute(&Vector::from_lanes(indices), &points[vector_index]);
    }
    result
}

/// Returns the inverse of each value, or zero for zero.
#[apply(enable_features)]
pub(super) fn compute_inverses(values: impl Iterator<Item = Field>) -> Zeroizing<Vec<Field>> {
    let mut values = Zeroizing::new(values.collect::<Vec<_>>());
    if !values.is_empty() {
        let mut prefixes = values.clone();
        invert_values(&mut values, &mut prefixes);
    }
    values
}

/// Builds the table of the negation of a valid Ed25519 point.
#[apply(enable_features)]
pub(super) fn build_negated_table(point: &CompressedEdwardsY) -> Box<FixedBaseTable> {
    let encoding = load_strings([point.0; LANE_COUNT]);
    let ratio = Point::start_decoding(&encoding);
    let mut power = [ratio.compute_radicand()];
    raise_to_p58(&mut power);
    let point = Point::finish_decoding_negated(&encoding, &ratio.finish_root(&power[0]).1);
    Box::new(FixedBaseTable::new(&point))
}

/// Returns the table of the generator, which Ed25519, X25519 and ristretto255 share.
#[apply(enable_features)]
pub(super) fn get_generator_table() -> &'static FixedBaseTable {
    static TABLE: OnceLock<Box<FixedBaseTable>> = OnceLock::new();
    TABLE.get_or_init(|| build_negated_table(&(-ED25519_BASEPOINT_POINT).compress()))
}

/// Computes one sum of fixed-base products per item, and returns them in consecutive lanes.
#[apply(enable_features)]
pub(super) fn sum_fixed_products<const TERM_COUNT: usize>(
    items: &[[(&FixedBaseTable, &Scalar); TERM_COUNT]],
) -> Zeroizing<Vec<Point>> {
    let sum_chunk = |chunk: &[[(&FixedBaseTable, &Scalar); TERM_COUNT]]| {
        let mut sums = [Point::IDENTITY; LANE_COUNT];
        for (sum, terms) in sums.iter_mut().zip(chunk) {
            for (table, scalar) in terms {
                let digits = recode_scalar(scalar);
                let get_lane = |lane: usize| {
                    let bytes = digits.as_chunks::<{ DIGITS_PER_LANE / 2 }>().0[lane];
                    bytes.iter().rev().fold(0, |word, byte| word << 8 | u64::from(*byte))
                };
                table.add_product(&Vector::from_lanes(std::array::from_fn(get_lane)), sum);
            }
        }
        // Each round halves the number of lanes per item, until one is left.
        let mut count = chunk.len();
        for _ in 0..LANE_COUNT.ilog2() {
            count = count.div_ceil(2);
            for index in 0..count {
                sums[index] = sums[2 * index].add_adjacent_lanes(&sums[2 * index + 1]);
            }
        }
        sums[0]
    };
    Zeroizing::new(items.chunks(LANE_COUNT).map(sum_chunk).collect())
}
