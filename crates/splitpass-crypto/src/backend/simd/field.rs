//! Arithmetic modulo p = 2^255 - 19 on one element per lane, in five limbs of radix 2^51.
//!
//! # Limb bounds
//!
//! | Value | Every limb is below |
//! |---|---|
//! | [`Field`] | [`REDUCED_BOUND`] = 2^51 + 2^18, so it fits an IFMA operand and the mantissa of an `f64` |
//! | A product or square | [`PRODUCT_BOUND`] = 2^59 |
//! | The subtrahend of an [`Unreduced`] difference | [`SUBTRAHEND_BOUND`] = 2^60 |
//! | An [`Unreduced`] difference | The minuend's bound + 2^61 |
//! | The input of [`Unreduced::reduce`] | 2^64: any value |
//!
//! The largest value in any formula is doubling's `2 * product + (product - product)` < 2^62.

use std::ops::{Add, Mul, Neg, Sub};

use macro_rules_attribute::apply;
use zeroize::DefaultIsZeroes;

use super::constants::SQRT_M1;
use super::product::{multiply_limbs, square_limbs};
use super::vector::{Mask, Vector, map_limbs};

pub(crate) const REDUCED_BOUND: u64 = (1 << 51) + (1 << 18);
pub(crate) const PRODUCT_BOUND: u64 = 1 << 59;
pub(super) const SUBTRAHEND_BOUND: u64 = 1 << 60;

const LIMB_MASK: u64 = (1 << 51) - 1;
/// The limbs of 1024p, which a subtraction adds so that no limb underflows.
const BIAS: [u64; 5] =
    [(LIMB_MASK - 18) << 10, LIMB_MASK << 10, LIMB_MASK << 10, LIMB_MASK << 10, LIMB_MASK << 10];

// The bounds, proved at compile time. The back end's `product` module proves `PRODUCT_BOUND`.
const _: () = {
    assert!(LIMB_MASK + 19 * (u64::MAX >> 51) < REDUCED_BOUND && REDUCED_BOUND <= 1 << 52);
    assert!(SUBTRAHEND_BOUND <= BIAS[0] && BIAS[1] < 1 << 61);
};

/// One 256-bit string per lane, as little-endian 64-bit words.
pub(super) type Words = [Vector; 4];

/// One field element per lane that can be multiplied.
#[derive(Clone, Copy, Default)]
pub(super) struct Field(pub(super) [Vector; 5]);

/// One field element per lane whose carries have not been propagated.
#[derive(Clone, Copy, Default)]
pub(super) struct Unreduced(pub(super) [Vector; 5]);

impl DefaultIsZeroes for Field {}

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
        Unreduced(multiply_limbs(&self.0, &other.0))
    }

    /// Multiplies by a `factor` of at most 2^51, for a fifth of the products.
    #[inline(always)]
    pub(super) fn scale_unreduced(self, factor: u64) -> Unreduced {
        Unreduced(multiply_limbs(&[Vector::splat(factor)], &self.0))
    }

    #[inline(always)]
    pub(super) fn square_unreduced(self) -> Unreduced {
        Unreduced(square_limbs(&self.0))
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

    #[inline(always)]
    fn get_canonical_limbs(self) -> [Vector; 5] {
        // The value is below 2p, so the carry out of `value + 19` tells whether it is at least p.
        let mut limbs = self.0;
        let mut carry = Vector::splat(19);
        for limb in &limbs {
            carry = (*limb + carry).shift_right::<51>();
        }
        carry = Vector::ZERO.add_small_product(carry, Vector::splat(19));
        for limb in &mut limbs {
            let sum = *limb + carry;
            (*limb, carry) = (sum & Vector::splat(LIMB_MASK), sum.shift_right::<51>());
        }
        limbs
    }
}

impl Unreduced {
    /// Propagates each limb's carry to the next limb, all in parallel.
    #[inline(always)]
    pub(super) fn reduce(self) -> Field {
        Field(map_limbs!(index => {
            let low_bits = self.0[index] & Vector::splat(LIMB_MASK);
            let carry = self.0[(index + 4) % 5].shift_right::<51>();
            match index {
                0 => low_bits.add_small_product(carry, Vector::splat(19)),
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
    #[apply(enable_features)]
    pub(super) fn compute_radicand(&self) -> Field {
        self.u * (self.v.square() * self.v).square() * self.v
    }

    /// Returns whether `u / v` is a square, and the nonnegative root of it or of `sqrt(-1) * u / v`.
    #[inline(never)]
    #[apply(enable_features)]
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
#[apply(enable_features)]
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
#[apply(enable_features)]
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
#[apply(enable_features)]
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

/// Replaces every value by its inverse, or zero by zero, with one exponentiation (Montgomery's trick).
///
/// `prefixes` is scratch space of the same length.
#[inline(never)]
#[apply(enable_features)]
pub(super) fn invert_values(values: &mut [Field], prefixes: &mut [Field]) {
    let mut product = Field::ONE;
    for (value, prefix) in values.iter().zip(prefixes.iter_mut()) {
        // A zero is skipped, so that it does not affect the other values.
        *prefix = product;
        product = Field::select(value.is_zero(), product, product * *value);
    }
    let mut power = [product];
    raise_interleaved(&mut power);
    // p - 2 = 8 * (p - 5) / 8 + 3.
    let mut inverse = (power[0].square().square() * product).square() * product;
    for (value, prefix) in values.iter_mut().zip(prefixes.iter()).rev() {
        let (is_zero, next_inverse) = (value.is_zero(), inverse * *value);
        *value = Field::select(is_zero, Field::ZERO, inverse * *prefix);
        inverse = Field::select(is_zero, inverse, next_inverse);
    }
}
