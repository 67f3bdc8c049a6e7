//! Products of limbs of radix 2^51, modulo p, from double-precision fused multiply-adds.
//!
//! AVX2's integer multiplier takes 32 bits, and would need 100 products. Two fused multiply-adds
//! split a product of two limbs exactly, so 25 suffice (Emmart, Zheng and Weems, ARITH 2018):
//!
//! - `fma(a, b, 2^103)` lies in [2^103, 2^104), where an `f64` is a multiple of 2^51. It is therefore
//!   `2^103 + high * 2^51`, and its bits are those of 2^103 plus the integer `high`.
//! - The remainder `low = a * b - high * 2^51` has a magnitude of at most 2^50, because Rust always
//!   rounds to nearest. A second `fma` gives `1.5 * 2^52 + low` exactly, and its bits are those of
//!   `1.5 * 2^52` plus the integer `low`.
//!
//! The bits are summed as integers modulo 2^64. Every `f64` is an integer below 2^104, so no
//! operand or result is subnormal, infinite or NaN: the only values that take longer on any processor.

use super::simd::field::{PRODUCT_BOUND, REDUCED_BOUND};
use super::simd::vector::{Vector, map_limbs};

const INTEGER_OFFSET: f64 = (1u64 << 52) as f64;
const HIGH_OFFSET: f64 = (1u128 << 103) as f64;
const LOW_OFFSET: f64 = (3u64 << 51) as f64;

/// The limbs of 64p, which a result includes so that negative low halves cause no underflow.
const BIAS: [u64; 5] = map_limbs!(index => ((1 << 51) - if index == 0 { 19 } else { 1 }) << 6);

// The bounds of a result, proved at compile time.
const _: () = {
    let product = (REDUCED_BOUND as u128).pow(2);
    assert!(REDUCED_BOUND <= 1 << 52 && product + (1 << 51) < 1 << 103);
    assert!((HIGH_OFFSET + LOW_OFFSET) as u128 == HIGH_OFFSET as u128 + LOW_OFFSET as u128);
    let (low, high) = (1 << 50, (product >> 51) as u64 + 1);
    // Column `k` has `k + 1` low and `k` high halves; column `k + 5` has `4 - k` and `5 - k`.
    let mut k = 0;
    while k < 5 {
        let (lows, highs) = ((k + 1 + 19 * (4 - k)) * low, (k + 19 * (5 - k)) * high);
        assert!(lows <= BIAS[k as usize] && BIAS[k as usize] + lows + highs < PRODUCT_BOUND);
        k += 1;
    }
};

/// `left` has at most five limbs.
#[inline(always)]
pub(super) fn multiply_limbs<const N: usize>(
    left: &[Vector; N],
    right: &[Vector; 5],
) -> [Vector; 5] {
    let left = map_limbs!(index => convert_to_float(left[index % N]));
    let right = map_limbs!(index => convert_to_float(right[index]));
    let mut columns = [Vector::ZERO; 10];
    map_limbs!(column => add_column(&mut columns, column, &left, &right, N); 0 1 2 3 4 5 6 7 8);
    fold_columns(&columns, const { compute_corrections(N) })
}

#[inline(always)]
pub(super) fn square_limbs(limbs: &[Vector; 5]) -> [Vector; 5] {
    let limbs = map_limbs!(index => convert_to_float(limbs[index]));
    let mut columns = [Vector::ZERO; 10];
    // Products of different limbs occur twice.
    map_limbs!(column => {
        add_column(&mut columns, column, &limbs, &limbs, column.div_ceil(2));
        columns[column] = columns[column] + columns[column];
        if column % 2 == 1 {
            add_product(&mut columns, column - 1, limbs[column / 2], limbs[column / 2]);
        }
    }; 0 1 2 3 4 5 6 7 8 9);
    fold_columns(&columns, const { compute_corrections(5) })
}

/// Returns [`BIAS`] minus the offsets that `row_count` times five products leave in each limb.
const fn compute_corrections(row_count: usize) -> [u64; 5] {
    let (mut corrections, mut index) = (BIAS, 0);
    while index < 2 * 5 * row_count {
        let (product, half) = (index / 2, index % 2);
        let column = product / 5 + product % 5 + half;
        let offset = [LOW_OFFSET, HIGH_OFFSET][half].to_bits().wrapping_mul([1, 19][column / 5]);
        corrections[column % 5] = corrections[column % 5].wrapping_sub(offset);
        index += 1;
    }
    corrections
}

#[inline(always)]
fn splat_float(value: f64) -> Vector {
    Vector::splat(value.to_bits())
}

/// `limb` is below 2^52, so it fits the mantissa of 2^52.
#[inline(always)]
fn convert_to_float(limb: Vector) -> Vector {
    (limb | splat_float(INTEGER_OFFSET)).subtract_floats(splat_float(INTEGER_OFFSET))
}

/// Adds the products whose low halves are in `column`, from the first `row_count` limbs of `left`.
#[inline(always)]
fn add_column(
    columns: &mut [Vector; 10],
    column: usize,
    left: &[Vector; 5],
    right: &[Vector; 5],
    row_count: usize,
) {
    map_limbs!(row => {
        let index = column.wrapping_sub(row);
        if row < row_count && index < 5 {
            add_product(columns, column, left[row], right[index]);
        }
    });
}

/// Adds the low half of `left * right` to `column` and the high half to the next, with their offsets.
#[inline(always)]
fn add_product(columns: &mut [Vector; 10], column: usize, left: Vector, right: Vector) {
    let offsets = [splat_float(HIGH_OFFSET + LOW_OFFSET), splat_float(HIGH_OFFSET)];
    [columns[column], columns[column + 1]] =
        left.add_split_product(right, offsets, [columns[column], columns[column + 1]]);
}

/// Applies 2^255 = 19.
#[inline(always)]
fn fold_columns(columns: &[Vector; 10], corrections: [u64; 5]) -> [Vector; 5] {
    map_limbs!(index => columns[index] + Vector::splat(corrections[index]) + columns[index + 5].multiply_by_19())
}
