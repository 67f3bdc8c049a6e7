//! The lane type. The back end's `instructions` module adds the operations that need an intrinsic.
//!
//! Each `unsafe` block that executes an instruction relies on **the entry rule**: `Vector` is private
//! to its back end, whose only entry points are methods of [`super::Simd`], and a `Simd` exists only
//! after the back end's target features were detected. No intrinsic takes a pointer.

#![allow(unsafe_code)]

use std::mem::transmute;
use std::ops::{BitAnd, BitOr, Not};

use zeroize::DefaultIsZeroes;

use super::instructions::{Register, select_in_registers};

pub(crate) const VECTOR_LENGTH: usize = size_of::<Register>();
pub(crate) const LANE_COUNT: usize = VECTOR_LENGTH / 8;

/// [`LANE_COUNT`] lanes of 64 bits.
#[derive(Clone, Copy)]
pub(crate) struct Vector(pub(crate) Register);

/// A condition per lane: all bits set or all bits clear. Only [`Mask::select`] acts on it.
#[derive(Clone, Copy)]
pub(crate) struct Mask(Vector);

/// Defines a method whose body is one intrinsic on register operands.
macro_rules! wrap_intrinsic {
    ($(#[$attribute:meta])* $visibility:vis fn $name:ident $(<$constant:ident: $kind:ty>)?
        ($($operand:ident),*) = $intrinsic:ident) => {
        $(#[$attribute])*
        #[inline(always)]
        $visibility fn $name $(<const $constant: $kind>)? (self, $($operand: Self),*) -> Self {
            // SAFETY: the intrinsic's only requirement is processor support: the entry rule.
            Self(unsafe { $intrinsic $(::<$constant>)? (self.0, $($operand.0),*) })
        }
    };
}

impl Vector {
    pub(crate) const ZERO: Self = Self::splat(0);

    #[inline(always)]
    pub(crate) const fn from_lanes(lanes: [u64; LANE_COUNT]) -> Self {
        // SAFETY: both types have one size and no padding, and every bit pattern is valid in both.
        Self(unsafe { transmute::<[u64; LANE_COUNT], Register>(lanes) })
    }

    #[inline(always)]
    pub(crate) const fn to_lanes(self) -> [u64; LANE_COUNT] {
        // SAFETY: as in `from_lanes`.
        unsafe { transmute::<Register, [u64; LANE_COUNT]>(self.0) }
    }

    #[inline(always)]
    pub(crate) const fn from_bytes(bytes: &[u8; VECTOR_LENGTH]) -> Self {
        // SAFETY: as in `from_lanes`.
        Self(unsafe { transmute::<[u8; VECTOR_LENGTH], Register>(*bytes) })
    }

    #[inline(always)]
    pub(crate) const fn to_bytes(self) -> [u8; VECTOR_LENGTH] {
        // SAFETY: as in `from_lanes`.
        unsafe { transmute::<Register, [u8; VECTOR_LENGTH]>(self.0) }
    }

    #[inline(always)]
    pub(crate) const fn splat(value: u64) -> Self {
        Self::from_lanes([value; LANE_COUNT])
    }

    /// Returns `first + i * step` in lane `i`.
    pub(crate) const fn from_progression(first: u64, step: u64) -> Self {
        let (mut lanes, mut index) = ([first; LANE_COUNT], 1);
        while index < LANE_COUNT {
            lanes[index] = lanes[index - 1] + step;
            index += 1;
        }
        Self::from_lanes(lanes)
    }

    /// Reverses the byte order of every lane.
    #[inline(always)]
    pub(crate) fn swap_bytes(self) -> Self {
        let indices =
            const { Self::from_progression(0x0001_0203_0405_0607, 0x0808_0808_0808_0808) };
        self.shuffle_bytes(indices)
    }

    /// Tests bit 63.
    #[inline(always)]
    pub(crate) fn is_negative(self) -> Mask {
        Mask(self.extend_sign())
    }

    /// Tests for zero. Lanes must be below 2^63.
    #[inline(always)]
    pub(crate) fn is_zero(self) -> Mask {
        (self - Self::splat(1)).is_negative()
    }
}

/// Indices for [`Vector::permute`].
pub(crate) const EVEN_LANES: Vector = Vector::from_progression(0, 2);
/// Indices for [`Vector::permute`].
pub(crate) const ODD_LANES: Vector = Vector::from_progression(1, 2);

impl Mask {
    /// Returns `if_set` in the lanes where the condition holds, and `if_clear` in the others.
    #[inline(always)]
    pub(crate) fn select(self, if_set: Vector, if_clear: Vector) -> Vector {
        // SAFETY: `select_in_registers` requires processor support: the entry rule.
        Vector(unsafe { select_in_registers(self.0.0, if_set.0, if_clear.0) })
    }

    /// Reveals the conditions. Only for public results, such as the validity of an encoding.
    #[inline(always)]
    pub(crate) fn declassify(self) -> [bool; LANE_COUNT] {
        self.0.to_lanes().map(|lane| lane != 0)
    }
}

/// Implements binary operators whose bodies are one intrinsic each.
macro_rules! implement_operators {
    ($($operator:ident::$method:ident = $intrinsic:ident),+) => {$(
        impl std::ops::$operator for Vector {
            type Output = Self;
            wrap_intrinsic!(fn $method(other) = $intrinsic);
        }
    )+};
}

/// Builds five limbs from an expression of the limb index. Unlike `array::from_fn` it involves no
/// closure, which would be compiled without the target features.
macro_rules! map_limbs {
    ($index:ident => $limb:expr) => {
        map_limbs!($index => $limb; 0 1 2 3 4)
    };
    ($index:ident => $limb:expr; $($value:literal)+) => {
        [$({ let $index: usize = $value; $limb }),+]
    };
}

pub(crate) use {implement_operators, map_limbs, wrap_intrinsic};

impl Default for Vector {
    fn default() -> Self {
        Self::ZERO
    }
}

impl DefaultIsZeroes for Vector {}

impl BitAnd for Mask {
    type Output = Self;

    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Mask {
    type Output = Self;

    #[inline(always)]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Not for Mask {
    type Output = Self;

    #[inline(always)]
    fn not(self) -> Self {
        Self(self.0 ^ Vector::splat(u64::MAX))
    }
}
