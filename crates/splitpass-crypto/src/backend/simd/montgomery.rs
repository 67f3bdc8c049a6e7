//! X25519 (RFC 7748 section 5) on one input per lane.

use macro_rules_attribute::apply;
use zeroize::DefaultIsZeroes;

use super::edwards::{Point, swap_if};
use super::field::{Field, Words};
use super::vector::Vector;

/// One `u` coordinate per lane: `numerator / denominator`.
#[derive(Clone, Copy, Default)]
pub(super) struct Projective {
    numerator: Field,
    pub(super) denominator: Field,
}

impl DefaultIsZeroes for Projective {}

impl Projective {
    /// Applies the birational map `u = (1 + y) / (1 - y)`.
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn from_edwards(point: &Point) -> Self {
        Self { numerator: (point.z + point.y).reduce(), denominator: (point.z - point.y).reduce() }
    }

    /// Runs the Montgomery ladder. The scalars are clamped, so that no final swap is needed.
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn multiply(scalars: &Words, coordinates: &Words) -> Self {
        const A24: u64 = 121_665;
        let x1 = Field::from_words(coordinates);
        let (mut x2, mut z2) = (Field::ONE.widen(), Field::ZERO.widen());
        let (mut x3, mut z3) = (x1.widen(), Field::ONE.widen());
        let mut previous_bit = Vector::ZERO;
        for index in (0..255).rev() {
            let bit = scalars[index / 64].shift_right_by(Vector::splat(index as u64 % 64));
            let swap = Some((bit ^ previous_bit).shift_left::<63>().is_negative());
            previous_bit = bit;
            let (a, c) = swap_if(swap, (x2 + z2).reduce(), (x3 + z3).reduce());
            let (b, d) = swap_if(swap, (x2 - z2).reduce(), (x3 - z3).reduce());
            let (aa, bb) = (a.square_unreduced(), b.square_unreduced());
            let (da, cb) = (d.multiply_unreduced(a), c.multiply_unreduced(b));
            let e = (aa - bb).reduce();
            x3 = (da + cb).reduce().square_unreduced();
            z3 = x1.multiply_unreduced((da - cb).reduce().square());
            x2 = aa.reduce().multiply_unreduced(bb.reduce());
            z2 = e.multiply_unreduced((aa + e.scale_unreduced(A24)).reduce());
        }
        Self { numerator: x2.reduce(), denominator: z2.reduce() }
    }

    /// Returns the encoding, given the inverse of `denominator`.
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn finish_encoding(&self, inverse: &Field) -> Words {
        (self.numerator * *inverse).to_words()
    }
}
