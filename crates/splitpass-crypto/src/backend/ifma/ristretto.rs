//! Decoding, encoding and element derivation of RFC 9496, sections 4.3.1, 4.3.2 and 4.3.4.
//!
//! Each operation is split around its one exponentiation: `start` returns the state, whose `ratio`
//! supplies the input of `raise_to_p58`, and `finish` takes the power. Names follow the RFC.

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

#[derive(Clone, Copy, Default)]
pub(super) struct Encoding {
    pub(super) ratio: Ratio,
    u1: Field,
    u2: Field,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Mapping {
    pub(super) ratio: Ratio,
    t: Field,
    r: Field,
}

impl DefaultIsZeroes for Encoding {}
impl DefaultIsZeroes for Mapping {}

impl Decoding {
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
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
    #[target_feature(enable = "avx512ifma,avx512dq")]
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

impl Encoding {
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn start(point: &Point) -> Self {
        let u1 = (point.z + point.y).reduce() * (point.z - point.y).reduce();
        let u2 = point.x.reduce() * point.y.reduce();
        Self { ratio: Ratio { u: Field::ONE, v: u1 * u2.square() }, u1, u2 }
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn finish(&self, point: &Point, power: &Field) -> Words {
        let (x, y, z, t) = (point.x.reduce(), point.y.reduce(), point.z.reduce(), point.t.reduce());
        let (_, inverse_root) = self.ratio.finish_root(power);
        let (denominator_1, denominator_2) = (inverse_root * self.u1, inverse_root * self.u2);
        let z_inverse = denominator_1 * denominator_2 * t;
        let rotate = (t * z_inverse).is_negative();
        let (x, y) = (Field::select(rotate, y * SQRT_M1, x), Field::select(rotate, x * SQRT_M1, y));
        let denominator = Field::select(rotate, denominator_1 * INVSQRT_A_MINUS_D, denominator_2);
        let y = y.negate_if((x * z_inverse).is_negative());
        (denominator * (z - y)).get_absolute().to_words()
    }
}

impl Mapping {
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn start(uniform_bytes: &Words) -> Self {
        let t = Field::from_words(uniform_bytes);
        let r = SQRT_M1 * t.square();
        let u = (r + Field::ONE) * ONE_MINUS_D_SQ;
        Self { ratio: Ratio { u, v: -(Field::ONE + r * D) * (r + D) }, t, r }
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn finish(&self, power: &Field) -> Point {
        let (was_square, s) = self.ratio.finish_root(power);
        let s = Field::select(was_square, s, -(s * self.t).get_absolute());
        let c = Field::select(was_square, -Field::ONE, self.r);
        let n = c * (self.r - Field::ONE) * D_MINUS_ONE_SQ - self.ratio.v;
        let (w0, w1) = ((s + s) * self.ratio.v, n * SQRT_AD_MINUS_ONE);
        let s_squared = s.square();
        Point::from_completed(w0, Field::ONE + s_squared, w1, Field::ONE - s_squared)
    }
}
