//! Products of limbs of radix 2^51, modulo p, from IFMA's 52-bit multiplications.

use super::simd::field::{PRODUCT_BOUND, REDUCED_BOUND};
use super::simd::vector::{Vector, map_limbs};

// The bound of a result, proved at compile time.
const _: () = {
    let low = 1 << 52;
    let high = ((REDUCED_BOUND as u128).pow(2) >> 52) as u64;
    // Column `k` has `k + 1` low and `k` high halves; column `k + 5` has `4 - k` and `5 - k`.
    let mut k = 0;
    while k < 5 {
        let folded = 19 * ((4 - k) * low + 2 * (5 - k) * high);
        assert!((k + 1) * low + 2 * k * high + folded < PRODUCT_BOUND);
        k += 1;
    }
};

/// `left` has at most five limbs.
#[inline(always)]
pub(super) fn multiply_limbs<const N: usize>(
    left: &[Vector; N],
    right: &[Vector; 5],
) -> [Vector; 5] {
    // A high half has weight 2^52, which is twice the next column's weight.
    let columns = map_limbs!(column => {
        let high = add_column::<true>(Vector::ZERO, left, right, column, N);
        add_column::<false>(high + high, left, right, column, N)
    }; 0 1 2 3 4 5 6 7 8 9);
    fold_columns(&columns)
}

#[inline(always)]
pub(super) fn square_limbs(limbs: &[Vector; 5]) -> [Vector; 5] {
    // Products of different limbs occur twice, so Horner's rule in 2 sums four groups:
    // 4 * high(different) + 2 * (high(equal) + low(different)) + low(equal).
    let columns = map_limbs!(column => {
        let (half, limb) = (column / 2, limbs[column / 2]);
        let mut sum = add_column::<true>(Vector::ZERO, limbs, limbs, column, half);
        sum = add_column::<false>(sum + sum, limbs, limbs, column, column.div_ceil(2));
        if column % 2 == 1 {
            sum = sum.add_high_product(limb, limb);
            sum + sum
        } else {
            (sum + sum).add_low_product(limb, limb)
        }
    }; 0 1 2 3 4 5 6 7 8 9);
    fold_columns(&columns)
}

/// Adds to `sum` the low or high halves in `column` from the first `row_count` limbs of `left`.
#[inline(always)]
fn add_column<const HIGH: bool>(
    mut sum: Vector,
    left: &[Vector],
    right: &[Vector; 5],
    column: usize,
    row_count: usize,
) -> Vector {
    map_limbs!(row => {
        let index = column.wrapping_sub(row + HIGH as usize);
        if row < row_count && index < 5 {
            sum = match HIGH {
                true => sum.add_high_product(left[row], right[index]),
                false => sum.add_low_product(left[row], right[index]),
            };
        }
    });
    sum
}

/// Applies 2^255 = 19.
#[inline(always)]
fn fold_columns(columns: &[Vector; 10]) -> [Vector; 5] {
    map_limbs!(index => columns[index] + columns[index + 5].multiply_wrapping(Vector::splat(19)))
}
