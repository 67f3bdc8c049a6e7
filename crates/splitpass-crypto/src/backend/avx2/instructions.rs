//! The AVX2 and FMA instructions of [`Vector`], whose module states the entry rule.

#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;

use super::simd::vector::{LANE_COUNT, Vector, implement_operators, wrap_intrinsic};

pub(super) type Register = __m256i;

implement_operators!(
    Add::add = _mm256_add_epi64,
    Sub::sub = _mm256_sub_epi64,
    BitAnd::bitand = _mm256_and_si256,
    BitOr::bitor = _mm256_or_si256,
    BitXor::bitxor = _mm256_xor_si256
);

impl Vector {
    wrap_intrinsic!(pub(super) fn shift_left<COUNT: i32>() = _mm256_slli_epi64);
    wrap_intrinsic!(pub(super) fn shift_right<COUNT: i32>() = _mm256_srli_epi64);
    wrap_intrinsic!(pub(super) fn shift_right_by(counts) = _mm256_srlv_epi64);
    wrap_intrinsic!(pub(super) fn zip_even(other) = _mm256_unpacklo_epi64);
    wrap_intrinsic!(pub(super) fn zip_odd(other) = _mm256_unpackhi_epi64);
    wrap_intrinsic!(pub(super) fn shuffle_bytes(indices) = _mm256_shuffle_epi8);
    wrap_intrinsic!(fn shift_left_by(counts) = _mm256_sllv_epi64);
    wrap_intrinsic!(fn multiply_low_halves(other) = _mm256_mul_epu32);
    wrap_intrinsic!(fn compare_greater(other) = _mm256_cmpgt_epi64);
    wrap_intrinsic!(fn permute_half_lanes(indices) = _mm256_permutevar8x32_epi32);
    wrap_intrinsic!(fn permute_lane_pairs<CONTROL: i32>(other) = _mm256_permute2x128_si256);

    #[inline(always)]
    pub(super) fn rotate_right<const COUNT: i32>(self) -> Self {
        self.shift_right::<COUNT>() | self.shift_left_by(Self::splat(64 - COUNT as u64))
    }

    #[inline(always)]
    pub(super) fn get_magnitude(self) -> Self {
        (self ^ self.extend_sign()) - self.extend_sign()
    }

    /// Lane `i` of the result is lane `indices[i]` of the 8 lanes of `self` and `other`.
    #[inline(always)]
    pub(super) fn permute(self, indices: Self, other: Self) -> Self {
        let halves = indices.shift_left::<1>() | indices.shift_left::<33>() | Self::splat(1 << 32);
        let is_in_other = indices.shift_left::<61>().is_negative();
        is_in_other.select(other.permute_half_lanes(halves), self.permute_half_lanes(halves))
    }

    /// Copies bit 63 to all bits.
    #[inline(always)]
    pub(super) fn extend_sign(self) -> Self {
        Self::ZERO.compare_greater(self)
    }

    /// Adds `left * right`. Both must be below 2^26.
    #[inline(always)]
    pub(super) fn add_small_product(self, left: Self, right: Self) -> Self {
        self + left.multiply_low_halves(right)
    }

    #[inline(always)]
    pub(super) fn xor_both(self, second: Self, third: Self) -> Self {
        self ^ second ^ third
    }

    #[inline(always)]
    pub(super) fn choose_bits(self, if_set: Self, if_clear: Self) -> Self {
        (self & (if_set ^ if_clear)) ^ if_clear
    }

    #[inline(always)]
    pub(super) fn compute_majority(self, second: Self, third: Self) -> Self {
        ((self ^ second) & (second ^ third)) ^ second
    }

    /// Computes `high = self * other + offsets[1]` and `low = self * other + (offsets[0] - high)` in
    /// `f64`, each rounded once, and adds the bits of `[low, high]` to `sums` as integers.
    #[inline(always)]
    pub(super) fn add_split_product(
        self,
        other: Self,
        offsets: [Self; 2],
        sums: [Self; 2],
    ) -> [Self; 2] {
        // SAFETY: the callee requires AVX2 and FMA: the entry rule.
        unsafe { add_split_product_in_registers(self, other, offsets, sums) }
    }

    #[inline(always)]
    pub(super) fn multiply_by_19(self) -> Self {
        // SAFETY: the callee requires AVX2: the entry rule.
        Self(unsafe { multiply_by_19_in_registers(self.0) })
    }

    /// Returns `self - other`, where all lanes hold the bits of an `f64`.
    #[inline(always)]
    pub(super) fn subtract_floats(self, other: Self) -> Self {
        // SAFETY: the intrinsics' only requirement is processor support: the entry rule.
        Self(unsafe {
            _mm256_castpd_si256(_mm256_sub_pd(
                _mm256_castsi256_pd(self.0),
                _mm256_castsi256_pd(other.0),
            ))
        })
    }
}

/// Transposes a 4 by 4 matrix of lanes.
#[inline(always)]
pub(super) fn transpose([a, b, c, d]: [Vector; LANE_COUNT]) -> [Vector; LANE_COUNT] {
    let (even, odd) = ((a.zip_even(b), c.zip_even(d)), (a.zip_odd(b), c.zip_odd(d)));
    [
        even.0.permute_lane_pairs::<0x20>(even.1),
        odd.0.permute_lane_pairs::<0x20>(odd.1),
        even.0.permute_lane_pairs::<0x31>(even.1),
        odd.0.permute_lane_pairs::<0x31>(odd.1),
    ]
}

/// Inline assembly, so that LLVM cannot turn the blend into a load under the secret condition.
#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn select_in_registers(mask: __m256i, if_set: __m256i, if_clear: __m256i) -> __m256i {
    let result;
    // SAFETY: one instruction that reads three vector registers and writes one. It accesses no
    // memory, stack or flags, as the options declare.
    unsafe {
        asm!(
            "vblendvpd {result}, {if_clear}, {if_set}, {mask}",
            result = lateout(ymm_reg) result,
            if_clear = in(ymm_reg) if_clear,
            if_set = in(ymm_reg) if_set,
            mask = in(ymm_reg) mask,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    result
}

/// With intrinsics, LLVM postpones the additions until all 50 halves of a field product exist, and
/// spills them to the stack.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_split_product_in_registers(
    left: Vector,
    right: Vector,
    offsets: [Vector; 2],
    mut sums: [Vector; 2],
) -> [Vector; 2] {
    // SAFETY: the instructions use only the declared vector registers. The only other state that
    // they change is the inexact flag of MXCSR, so `preserves_flags` is absent.
    unsafe {
        asm!(
            "vmovapd {half}, {high_offset}",
            "vfmadd231pd {half}, {left}, {right}",
            "vpaddq {high_sum}, {high_sum}, {half}",
            "vsubpd {half}, {low_offset}, {half}",
            "vfmadd231pd {half}, {left}, {right}",
            "vpaddq {low_sum}, {low_sum}, {half}",
            half = out(ymm_reg) _,
            left = in(ymm_reg) left.0,
            right = in(ymm_reg) right.0,
            low_offset = in(ymm_reg) offsets[0].0,
            high_offset = in(ymm_reg) offsets[1].0,
            low_sum = inout(ymm_reg) sums[0].0,
            high_sum = inout(ymm_reg) sums[1].0,
            options(pure, nomem, nostack),
        );
    }
    sums
}

/// LLVM merges the equivalent shifts into a multiplication, which AVX2 must do in 32-bit parts.
#[inline]
#[target_feature(enable = "avx2")]
fn multiply_by_19_in_registers(mut value: __m256i) -> __m256i {
    // SAFETY: the instructions use only the declared vector registers.
    unsafe {
        asm!(
            "vpaddq {multiple}, {value}, {value}",
            "vpaddq {value}, {value}, {multiple}",
            "vpsllq {multiple}, {multiple}, 3",
            "vpaddq {value}, {value}, {multiple}",
            multiple = out(ymm_reg) _,
            value = inout(ymm_reg) value,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    value
}
