//! Arithmetic modulo p = 2^255 - 19 on eight independent elements, in five limbs of radix 2^51.
//!
//! # Limb bounds
//!
//! | Value | Every limb is below |
//! |---|---|
//! | [`Field`] | [`REDUCED_BOUND`] = 2^51 + 2^18, so IFMA's 52-bit operands lose nothing |
//! | A product or square | [`PRODUCT_BOUND`] = 2^59 |
//! | The subtrahend of an [`Unreduced`] difference | [`SUBTRAHEND_BOUND`] = 2^60 |
//! | An [`Unreduced`] difference | The minuend's bound + 2^61 |
//! | The input of [`Unreduced::reduce`] | 2^64: any value |
//!
//! The largest value in any formula is doubling's `2 * product + (product - product)` < 2^62.

use std::ops::{Add, Mul, Neg, Sub};

use zeroize::DefaultIsZeroes;

use super::constants::SQRT_M1;
use super::vector::{Mask, Vector};

pub(super) const REDUCED_BOUND: u64 = (1 << 51) + (1 << 18);
pub(super) const PRODUCT_BOUND: u64 = 1 << 59;
pub(super) const SUBTRAHEND_BOUND: u64 = 1 << 60;

const LIMB_MASK: u64 = (1 << 51) - 1;
/// The limbs of 1024p, which a subtraction adds so that no limb underflows.
const BIAS: [u64; 5] =
    [(LIMB_MASK - 18) << 10, LIMB_MASK << 10, LIMB_MASK << 10, LIMB_MASK << 10, LIMB_MASK << 10];

// The bounds, proved at compile time.
const _: () = {
    assert!(LIMB_MASK + 19 * (u64::MAX >> 51) < REDUCED_BOUND && REDUCED_BOUND <= 1 << 52);
    assert!(SUBTRAHEND_BOUND <= BIAS[0] && BIAS[1] < 1 << 61);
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

/// Eight 256-bit strings as little-endian 64-bit words.
pub(super) type Words = [Vector; 4];

/// Eight field elements that can be multiplied.
#[derive(Clone, Copy, Default)]
pub(super) struct Field(pub(super) [Vector; 5]);

/// Eight field elements whose carries have not been propagated.
#[derive(Clone, Copy, Default)]
pub(super) struct Unreduced(pub(super) [Vector; 5]);

impl DefaultIsZeroes for Field {}

/// Builds five limbs from an expression of the limb index. Unlike `array::from_fn` it involves no
/// closure, which would be compiled without the AVX-512 features.
macro_rules! map_limbs {
    ($index:ident => $limb:expr) => {
        map_limbs!($index => $limb; 0 1 2 3 4)
    };
    ($index:ident => $limb:expr; $($value:literal)+) => {
        [$({ let $index: usize = $value; $limb }),+]
    };
}

impl Field {
    pub(super) const ZERO: Self = Self::splat([0; 5]);
    pub(super) const ONE: Self = Self::splat([1, 0, 0, 0, 0]);

    pub(super) const fn splat(limbs: [u64; 5]) -> Self {
        Self(map_limbs!(index => Vector::splat(limbs[index])))
    }

    /// Reads 255 bits and ignores the last one. The value may exceed p.
    #[inline(always)]
    pub(super) fn from_words(words: &Words) -> Self {
        let limbs = [
            words[0],
            words[0].shift_right::<51>() | words[1].shift_left::<13>(),
            words[1].shift_right::<38>() | words[2].shift_left::<26>(),
            words[2].shift_right::<25>() | words[3].shift_left::<39>(),
            words[3].shift_right::<12>(),
        ];
        Self(map_limbs!(index => limbs[index] & Vector::splat(LIMB_MASK)))
    }

    /// Returns the canonical encoding.
    #[inline(always)]
    pub(super) fn to_words(self) -> Words {
        let limbs = self.get_canonical_limbs();
        [
            limbs[0] | limbs[1].shift_left::<51>(),
            limbs[1].shift_right::<13>() | limbs[2].shift_left::<38>(),
            limbs[2].shift_right::<26>() | limbs[3].shift_left::<25>(),
            limbs[3].shift_right::<39>() | limbs[4].shift_left::<12>(),
        ]
    }

    #[inline(always)]
    pub(super) const fn widen(self) -> Unreduced {
        Unreduced(self.0)
    }

    #[inline(always)]
    pub(super) fn multiply_unreduced(self, other: Self) -> Unreduced {
        // A high half has weight 2^52, which is twice the next column's weight.
        let columns = map_limbs!(column => {
            let high = add_column::<true>(Vector::ZERO, &self, &other, column, 5);
            add_column::<false>(high + high, &self, &other, column, 5)
        }; 0 1 2 3 4 5 6 7 8 9);
        fold_columns(&columns)
    }

    #[inline(always)]
    pub(super) fn square_unreduced(self) -> Unreduced {
        // Products of different limbs occur twice, so Horner's rule in 2 sums four groups:
        // 4 * high(different) + 2 * (high(equal) + low(different)) + low(equal).
        let columns = map_limbs!(column => {
            let (half, limb) = (column / 2, self.0[column / 2]);
            let mut sum = add_column::<true>(Vector::ZERO, &self, &self, column, half);
            sum = add_column::<false>(sum + sum, &self, &self, column, column.div_ceil(2));
            if column % 2 == 1 {
                sum = sum.add_high_product(limb, limb);
                sum + sum
            } else {
                (sum + sum).add_low_product(limb, limb)
            }
        }; 0 1 2 3 4 5 6 7 8 9);
        fold_columns(&columns)
    }

    #[inline(always)]
    pub(super) fn square(self) -> Self {
        self.square_unreduced().reduce()
    }

    #[inline(always)]
    pub(super) fn select(mask: Mask, if_set: Self, if_clear: Self) -> Self {
        Self(map_limbs!(index => mask.select(if_set.0[index], if_clear.0[index])))
    }

    /// Tests whether the canonical value is odd.
    #[inline(always)]
    pub(super) fn is_negative(self) -> Mask {
        self.get_canonical_limbs()[0].shift_left::<63>().is_negative()
    }

    #[inline(always)]
    pub(super) fn is_zero(self) -> Mask {
        let limbs = self.get_canonical_limbs();
        (limbs[0] | limbs[1] | limbs[2] | limbs[3] | limbs[4]).is_zero()
    }

    #[inline(always)]
    pub(super) fn negate_if(self, mask: Mask) -> Self {
        Self::select(mask, -self, self)
    }

    #[inline(always)]
    pub(super) fn get_absolute(self) -> Self {
        self.negate_if(self.is_negative())
    }

    /// Returns `1 / self`, or zero for zero, given `power` from [`raise_to_p58`].
    #[inline(always)]
    pub(super) fn finish_inversion(self, power: Self) -> Self {
        // p - 2 = 8 * (p - 5) / 8 + 3.
        (power.square().square() * self).square() * self
    }

    #[inline(always)]
    fn get_canonical_limbs(self) -> [Vector; 5] {
        // The value is below 2p, so the carry out of `value + 19` tells whether it is at least p.
        let mut limbs = self.0;
        let mut carry = Vector::splat(19);
        for limb in &limbs {
            carry = (*limb + carry).shift_right::<51>();
        }
        carry = Vector::ZERO.add_low_product(carry, Vector::splat(19));
        for limb in &mut limbs {
            let sum = *limb + carry;
            (*limb, carry) = (sum & Vector::splat(LIMB_MASK), sum.shift_right::<51>());
        }
        limbs
    }
}

/// Adds to `sum` the low or high halves in `column` from the first `row_count` limbs of `left`.
#[inline(always)]
fn add_column<const HIGH: bool>(
    mut sum: Vector,
    left: &Field,
    right: &Field,
    column: usize,
    row_count: usize,
) -> Vector {
    map_limbs!(row => {
        let index = column.wrapping_sub(row + HIGH as usize);
        if row < row_count && index < 5 {
            sum = match HIGH {
                true => sum.add_high_product(left.0[row], right.0[index]),
                false => sum.add_low_product(left.0[row], right.0[index]),
            };
        }
    });
    sum
}

/// Applies 2^255 = 19.
#[inline(always)]
fn fold_columns(columns: &[Vector; 10]) -> Unreduced {
    let factor = Vector::splat(19);
    Unreduced(map_limbs!(index => columns[index] + columns[index + 5].multiply_wrapping(factor)))
}

impl Unreduced {
    /// Propagates each limb's carry to the next limb, all in parallel.
    #[inline(always)]
    pub(super) fn reduce(self) -> Field {
        Field(map_limbs!(index => {
            let low_bits = self.0[index] & Vector::splat(LIMB_MASK);
            let carry = self.0[(index + 4) % 5].shift_right::<51>();
            match index {
                0 => low_bits.add_low_product(carry, Vector::splat(19)),
                _ => low_bits + carry,
            }
        }))
    }

    /// Applies [`Vector::permute`] to every limb.
    #[inline(always)]
    pub(super) fn permute(&self, indices: Vector, other: &Self) -> Self {
        Self(map_limbs!(index => self.0[index].permute(indices, other.0[index])))
    }
}

/// Applies [`Vector::zip_even`] and [`Vector::zip_odd`] to every limb.
macro_rules! implement_zips {
    ($($name:ident),+) => {$(
        impl $name {
            #[inline(always)]
            pub(super) fn zip_even(self, other: Self) -> Self {
                Self(map_limbs!(index => self.0[index].zip_even(other.0[index])))
            }

            #[inline(always)]
            pub(super) fn zip_odd(self, other: Self) -> Self {
                Self(map_limbs!(index => self.0[index].zip_odd(other.0[index])))
            }
        }
    )+};
}

implement_zips!(Field, Unreduced);

impl Add for Unreduced {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(map_limbs!(index => self.0[index] + other.0[index]))
    }
}

impl Sub for Unreduced {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(map_limbs!(index => self.0[index] + Vector::splat(BIAS[index]) - other.0[index]))
    }
}

impl Add for Field {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        (self.widen() + other.widen()).reduce()
    }
}

impl Sub for Field {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        (self.widen() - other.widen()).reduce()
    }
}

impl Mul for Field {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        self.multiply_unreduced(other).reduce()
    }
}

impl Neg for Field {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self::ZERO - self
    }
}

/// RFC 9496's `SQRT_RATIO_M1(u, v)`, split around the exponentiation so that it can be batched.
#[derive(Clone, Copy, Default)]
pub(super) struct Ratio {
    pub(super) u: Field,
    pub(super) v: Field,
}

impl Ratio {
    /// Returns the input of [`raise_to_p58`].
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn compute_radicand(&self) -> Field {
        self.u * (self.v.square() * self.v).square() * self.v
    }

    /// Returns whether `u / v` is a square, and the nonnegative root of it or of `sqrt(-1) * u / v`.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn finish_root(&self, power: &Field) -> (Mask, Field) {
        let Self { u, v } = *self;
        let root = u * v.square() * v * *power;
        let check = v * root.square();
        let (has_correct_sign, has_flipped_sign) = ((check - u).is_zero(), (check + u).is_zero());
        let needs_rotation = has_flipped_sign | (check + u * SQRT_M1).is_zero();
        let root = Field::select(needs_rotation, root * SQRT_M1, root);
        (has_correct_sign | has_flipped_sign, root.get_absolute())
    }
}

/// One chain of squarings is limited by latency; this many independent ones fill the multipliers.
const INTERLEAVED_COUNT: usize = 3;

/// Raises every value to the power (p - 5) / 8 = 2^252 - 3.
#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn raise_to_p58(values: &mut [Field]) {
    let (chunks, remainder) = values.as_chunks_mut::<INTERLEAVED_COUNT>();
    for chunk in chunks {
        raise_interleaved(chunk);
    }
    let (pairs, remainder) = remainder.as_chunks_mut::<2>();
    for pair in pairs {
        raise_interleaved(pair);
    }
    for value in remainder {
        raise_interleaved(std::array::from_mut(value));
    }
}

#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn raise_interleaved<const N: usize>(values: &mut [Field; N]) {
    // `ones_k` is the power whose exponent is k one bits.
    let ones_2 = square_and_multiply(values, 1, values);
    let ones_4 = square_and_multiply(&ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply(&ones_4, 1, values);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply(&ones_10, 10, &ones_10);
    let ones_25 = square_and_multiply(&ones_20, 5, &ones_5);
    let ones_50 = square_and_multiply(&ones_25, 25, &ones_25);
    let ones_100 = square_and_multiply(&ones_50, 50, &ones_50);
    let ones_200 = square_and_multiply(&ones_100, 100, &ones_100);
    let ones_250 = square_and_multiply(&ones_200, 50, &ones_50);
    *values = square_and_multiply(&ones_250, 2, values);
}

#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn square_and_multiply<const N: usize>(
    values: &[Field; N],
    squaring_count: u32,
    factors: &[Field; N],
) -> [Field; N] {
    let mut results = *values;
    for _ in 0..squaring_count {
        for result in &mut results {
            *result = result.square();
        }
    }
    for (result, factor) in results.iter_mut().zip(factors) {
        *result = *result * *factor;
    }
    results
}
