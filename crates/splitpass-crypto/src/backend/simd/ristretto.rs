//! Decoding, encoding and element derivation of RFC 9496, sections 4.3.1, 4.3.2 and 4.3.4.
//!
//! Each operation is split around its one exponentiation: `start` returns the state, which supplies
//! the input of `raise_to_p58` or `invert_values`, and `finish` takes the result. Names follow the RFC.

use macro_rules_attribute::apply;
use zeroize::DefaultIsZeroes;

use super::constants::*;
use super::edwards::Point;
use super::field::{Field, Ratio, Words};
use super::vector::Mask;

pub(super) struct Decoding {
    pub(super) ratio: Ratio,
    s: Field,
    u1: Field,
    u2: Field,
    v: Field,
    is_canonical: Mask,
}

/// The double of a point, `x = e / f` and `y = g / h`, whose encoding needs an inversion in place of
/// a square root. The formulas are those of curve25519-dalek's `double_and_compress_batch`.
#[derive(Clone, Copy, Default)]
pub(super) struct DoubledEncoding {
    /// `efgh`, which is zero only for the identity element.
    pub(super) denominator: Field,
    e: Field,
    f: Field,
    g: Field,
    h: Field,
    eg: Field,
    fh: Field,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Mapping {
    pub(super) ratio: Ratio,
    t: Field,
    r: Field,
}

impl DefaultIsZeroes for DoubledEncoding {}
impl DefaultIsZeroes for Mapping {}

impl Decoding {
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn start(encoding: &Words) -> Self {
        let s = Field::from_words(encoding);
        let words = s.to_words();
        let difference = (words[0] ^ encoding[0])
            | (words[1] ^ encoding[1])
            | (words[2] ^ encoding[2])
            | (words[3] ^ encoding[3]);
        let is_canonical = difference.is_zero() & !difference.is_negative() & !s.is_negative();
        let s_squared = s.square();
        let (u1, u2) = (Field::ONE - s_squared, Field::ONE + s_squared);
        let u2_squared = u2.square();
        let v = -(D * u1.square()) - u2_squared;
        Self { ratio: Ratio { u: Field::ONE, v: v * u2_squared }, s, u1, u2, v, is_canonical }
    }

    /// Returns which lanes hold a valid element other than the identity, and the points.
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn finish(&self, power: &Field) -> (Mask, Point) {
        let (was_square, inverse_root) = self.ratio.finish_root(power);
        let denominator_x = inverse_root * self.u2;
        let denominator_y = inverse_root * denominator_x * self.v;
        let x = ((self.s + self.s) * denominator_x).get_absolute();
        let point = Point::from_affine(x, self.u1 * denominator_y);
        let is_rejected =
            point.t.reduce().is_negative() | point.y.reduce().is_zero() | self.s.is_zero();
        (self.is_canonical & was_square & !is_rejected, point)
    }
}

impl DoubledEncoding {
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn start(point: &Point) -> Self {
        let (x, y, z, t) = (point.x.reduce(), point.y.reduce(), point.z.reduce(), point.t.reduce());
        let (z_squared, d_t_squared) = (z.square(), D * t.square());
        let (e, g) = (x * (y + y), y.square() + x.square());
        let (f, h) = (z_squared + d_t_squared, z_squared - d_t_squared);
        let (eg, fh) = (e * g, f * h);
        Self { denominator: eg * fh, e, f, g, h, eg, fh }
    }

    /// Returns the encoding, given the inverse of `denominator`, or zero for zero.
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn finish(&self, inverse: &Field) -> Words {
        let (z_inverse, t_inverse) = (self.eg * *inverse, self.fh * *inverse);
        let rotate = (self.eg * z_inverse).is_negative();
        let (e, g) =
            (Field::select(rotate, self.g, self.e), Field::select(rotate, -self.e, self.g));
        let h = Field::select(rotate, self.f * SQRT_M1, self.h);
        let factor = Field::select(rotate, SQRT_M1, INVSQRT_A_MINUS_D);
        let g = g.negate_if((h * e * z_inverse).is_negative());
        ((h - g) * factor * g * t_inverse).get_absolute().to_words()
    }
}

impl Mapping {
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn start(uniform_bytes: &Words) -> Self {
        let t = Field::from_words(uniform_bytes);
        let r = SQRT_M1 * t.square();
        let u = (r + Field::ONE) * ONE_MINUS_D_SQ;
        Self { ratio: Ratio { u, v: -(Field::ONE + r * D) * (r + D) }, t, r }
    }

    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn finish(&self, power: &Field) -> Point {
        let (was_square, s) = self.ratio.finish_root(power);
        let s = Field::select(was_square, s, -(s * self.t).get_absolute());
        let c = Field::select(was_square, -Field::ONE, self.r);
        let n = c * (self.r - Field::ONE) * D_MINUS_ONE_SQ - self.ratio.v;
        let (w0, w1) = ((s + s) * self.ratio.v, n * SQRT_AD_MINUS_ONE);
        let s_squared = s.square();
        Point::from_completed([w0, Field::ONE + s_squared, w1, Field::ONE - s_squared])
    }
}
