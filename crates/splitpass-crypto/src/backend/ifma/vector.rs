//! Eight 64-bit lanes. This file holds every use of an intrinsic or of inline assembly.
//!
//! Each `unsafe` block that executes an instruction relies on **the entry rule**: `Vector` is private
//! to the `ifma` module, whose only entry points are methods of [`super::Ifma`], and an `Ifma`
//! exists only after AVX-512 F, BW, DQ and IFMA were detected. No intrinsic here takes a pointer.

#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;
use std::mem::transmute;
use std::ops::{Add, BitAnd, BitOr, BitXor, Not, Sub};

use zeroize::DefaultIsZeroes;

pub(super) const LANE_COUNT: usize = 8;

#[derive(Clone, Copy)]
pub(super) struct Vector(__m512i);

/// A condition per lane: all bits set or all bits clear. Only [`Mask::select`] acts on it.
#[derive(Clone, Copy)]
pub(super) struct Mask(Vector);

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
    pub(super) const ZERO: Self = Self::splat(0);

    #[inline(always)]
    pub(super) const fn from_lanes(lanes: [u64; LANE_COUNT]) -> Self {
        // SAFETY: both types are 64 bytes without padding, and every bit pattern is valid in both.
        Self(unsafe { transmute::<[u64; LANE_COUNT], __m512i>(lanes) })
    }

    #[inline(always)]
    pub(super) const fn to_lanes(self) -> [u64; LANE_COUNT] {
        // SAFETY: as in `from_lanes`.
        unsafe { transmute::<__m512i, [u64; LANE_COUNT]>(self.0) }
    }

    #[inline(always)]
    pub(super) const fn from_bytes(bytes: &[u8; 64]) -> Self {
        // SAFETY: as in `from_lanes`.
        Self(unsafe { transmute::<[u8; 64], __m512i>(*bytes) })
    }

    #[inline(always)]
    pub(super) const fn to_bytes(self) -> [u8; 64] {
        // SAFETY: as in `from_lanes`.
        unsafe { transmute::<__m512i, [u8; 64]>(self.0) }
    }

    #[inline(always)]
    pub(super) const fn splat(value: u64) -> Self {
        Self::from_lanes([value; LANE_COUNT])
    }

    wrap_intrinsic!(pub(super) fn shift_left<COUNT: u32>() = _mm512_slli_epi64);
    wrap_intrinsic!(pub(super) fn shift_right<COUNT: u32>() = _mm512_srli_epi64);
    wrap_intrinsic!(pub(super) fn shift_right_by(counts) = _mm512_srlv_epi64);
    wrap_intrinsic!(pub(super) fn rotate_right<COUNT: i32>() = _mm512_ror_epi64);
    wrap_intrinsic!(pub(super) fn multiply_wrapping(other) = _mm512_mullo_epi64);
    wrap_intrinsic!(pub(super) fn get_magnitude() = _mm512_abs_epi64);
    wrap_intrinsic!(
        /// Adds bits 0 to 51 of the product of the low 52 bits of `left` and `right`.
        pub(super) fn add_low_product(left, right) = _mm512_madd52lo_epu64
    );
    wrap_intrinsic!(
        /// Adds bits 52 to 103 of the product of the low 52 bits of `left` and `right`.
        pub(super) fn add_high_product(left, right) = _mm512_madd52hi_epu64
    );
    wrap_intrinsic!(
        /// Evaluates the Boolean function with the truth table `TABLE` on every bit.
        pub(super) fn apply_logic<TABLE: i32>(second, third) = _mm512_ternarylogic_epi64
    );
    wrap_intrinsic!(
        /// Lane `i` of the result is lane `indices[i]` of the 16 lanes of `self` and `other`.
        pub(super) fn permute(indices, other) = _mm512_permutex2var_epi64
    );
    wrap_intrinsic!(
        /// Lanes `2i` and `2i + 1` of the result are lane `2i` of `self` and of `other`.
        pub(super) fn zip_even(other) = _mm512_unpacklo_epi64
    );
    wrap_intrinsic!(
        /// Lanes `2i` and `2i + 1` of the result are lane `2i + 1` of `self` and of `other`.
        pub(super) fn zip_odd(other) = _mm512_unpackhi_epi64
    );
    wrap_intrinsic!(fn shift_right_signed<COUNT: u32>() = _mm512_srai_epi64);
    wrap_intrinsic!(fn shuffle_bytes(indices) = _mm512_shuffle_epi8);

    /// Reverses the byte order of every lane.
    #[inline(always)]
    pub(super) fn swap_bytes(self) -> Self {
        let (even, odd) = (0x0001_0203_0405_0607, 0x0809_0a0b_0c0d_0e0f);
        self.shuffle_bytes(Self::from_lanes([even, odd, even, odd, even, odd, even, odd]))
    }

    /// Tests bit 63.
    #[inline(always)]
    pub(super) fn is_negative(self) -> Mask {
        Mask(self.shift_right_signed::<63>())
    }

    /// Tests for zero. Lanes must be below 2^63.
    #[inline(always)]
    pub(super) fn is_zero(self) -> Mask {
        (self - Self::splat(1)).is_negative()
    }
}

/// Indices for [`Vector::permute`].
pub(super) const EVEN_LANES: Vector = Vector::from_lanes([0, 2, 4, 6, 8, 10, 12, 14]);
/// Indices for [`Vector::permute`].
pub(super) const ODD_LANES: Vector = Vector::from_lanes([1, 3, 5, 7, 9, 11, 13, 15]);

/// Transposes an 8 by 8 matrix of lanes.
#[inline(always)]
pub(super) fn transpose(mut rows: [Vector; LANE_COUNT]) -> [Vector; LANE_COUNT] {
    for _ in 0..3 {
        let previous = rows;
        for index in 0..4 {
            rows[index] = previous[2 * index].permute(EVEN_LANES, previous[2 * index + 1]);
            rows[index + 4] = previous[2 * index].permute(ODD_LANES, previous[2 * index + 1]);
        }
    }
    rows
}

impl Mask {
    /// Returns `if_set` in the lanes where the condition holds, and `if_clear` in the others.
    #[inline(always)]
    pub(super) fn select(self, if_set: Vector, if_clear: Vector) -> Vector {
        // SAFETY: `select_in_registers` requires AVX-512 F: the entry rule.
        Vector(unsafe { select_in_registers(self.0.0, if_set.0, if_clear.0) })
    }

    /// Reveals the conditions. Only for public results, such as the validity of an encoding.
    #[inline(always)]
    pub(super) fn declassify(self) -> [bool; LANE_COUNT] {
        self.0.to_lanes().map(|lane| lane != 0)
    }
}

/// LLVM turns the blend intrinsics into loads that are masked by the secret condition, whose cache
/// footprint may depend on it. It cannot look into inline assembly, so both operands are loaded.
#[inline]
#[target_feature(enable = "avx512f")]
fn select_in_registers(mask: __m512i, if_set: __m512i, mut result: __m512i) -> __m512i {
    // SAFETY: one instruction that reads three vector registers and writes the first. It accesses
    // no memory, stack or flags, as the options declare.
    unsafe {
        asm!(
            "vpternlogq {result}, {if_set}, {mask}, 0xd8",
            result = inout(zmm_reg) result,
            if_set = in(zmm_reg) if_set,
            mask = in(zmm_reg) mask,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    result
}

macro_rules! implement_operators {
    ($($operator:ident::$method:ident = $intrinsic:ident),+) => {$(
        impl $operator for Vector {
            type Output = Self;
            wrap_intrinsic!(fn $method(other) = $intrinsic);
        }
    )+};
}

implement_operators!(
    Add::add = _mm512_add_epi64,
    Sub::sub = _mm512_sub_epi64,
    BitAnd::bitand = _mm512_and_si512,
    BitOr::bitor = _mm512_or_si512,
    BitXor::bitxor = _mm512_xor_si512
);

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
