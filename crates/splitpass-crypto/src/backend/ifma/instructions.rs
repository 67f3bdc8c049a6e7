//! The AVX-512 instructions of [`Vector`], whose module states the entry rule.

#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;

use super::simd::vector::{
    EVEN_LANES, LANE_COUNT, ODD_LANES, Vector, implement_operators, wrap_intrinsic,
};

pub(super) type Register = __m512i;

implement_operators!(
    Add::add = _mm512_add_epi64,
    Sub::sub = _mm512_sub_epi64,
    BitAnd::bitand = _mm512_and_si512,
    BitOr::bitor = _mm512_or_si512,
    BitXor::bitxor = _mm512_xor_si512
);

impl Vector {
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
        fn apply_logic<TABLE: i32>(second, third) = _mm512_ternarylogic_epi64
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
    wrap_intrinsic!(pub(super) fn shuffle_bytes(indices) = _mm512_shuffle_epi8);

    /// Copies bit 63 to all bits.
    #[inline(always)]
    pub(super) fn extend_sign(self) -> Self {
        self.shift_right_signed::<63>()
    }

    /// Adds `left * right`. Both must be below 2^26.
    #[inline(always)]
    pub(super) fn add_small_product(self, left: Self, right: Self) -> Self {
        self.add_low_product(left, right)
    }

    #[inline(always)]
    pub(super) fn xor_both(self, second: Self, third: Self) -> Self {
        self.apply_logic::<0x96>(second, third)
    }

    #[inline(always)]
    pub(super) fn choose_bits(self, if_set: Self, if_clear: Self) -> Self {
        self.apply_logic::<0xca>(if_set, if_clear)
    }

    #[inline(always)]
    pub(super) fn compute_majority(self, second: Self, third: Self) -> Self {
        self.apply_logic::<0xe8>(second, third)
    }
}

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

/// LLVM turns the blend intrinsics into loads that are masked by the secret condition, whose cache
/// footprint may depend on it. It cannot look into inline assembly, so both operands are loaded.
#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn select_in_registers(mask: __m512i, if_set: __m512i, mut result: __m512i) -> __m512i {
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
