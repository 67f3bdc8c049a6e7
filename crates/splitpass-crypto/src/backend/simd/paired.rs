//! Constant-time multiplication of one point per pair of adjacent lanes.
//!
//! A pass of `edwards` costs the same however many lanes are idle. Here a doubling or an addition
//! takes half as many field multiplications, so a single login finishes sooner. The formulas and the
//! limb bounds are those of `edwards`. `(a | b)` has `a` in the even and `b` in the odd lanes.

use macro_rules_attribute::apply;

use super::edwards::{Point, Table, swap_if};
use super::field::{Field, Unreduced, Words};
use super::vector::{LANE_COUNT, Vector};

pub(super) const PAIR_COUNT: usize = LANE_COUNT / 2;

/// One point per pair of lanes, in extended coordinates. Every limb is below `PRODUCT_BOUND`.
#[derive(Clone, Copy)]
pub(super) struct PairedPoint {
    /// `(x | y)`
    pub(super) xy: Unreduced,
    /// `(z | t)`
    pub(super) zt: Unreduced,
}

/// One point per pair of lanes, prepared as the second operand of an addition.
#[derive(Clone, Copy)]
pub(super) struct PairedAddend {
    /// `(y - x | y + x)`
    pub(super) xy: Field,
    /// `(2z | 2dt)`
    pub(super) zt: Field,
}

/// Returns, in lanes `2i` and `2i + 1`, the sum of the products in those two lanes of the operands.
///
/// The digits are those of `sum_products`. Without `has_odd_terms`, the odd lanes are ignored.
#[inline(never)]
#[apply(enable_features)]
pub(super) fn sum_adjacent_products(table: &Table, words: &Words, has_odd_terms: bool) -> Point {
    let Point { x, y, z, t } = Point::IDENTITY;
    let mut sum = PairedPoint { xy: x.zip_even(y), zt: z.zip_even(t) };
    for window in (0..64).rev() {
        let nibbles = words[window / 16].shift_right_by(Vector::splat(4 * (window % 16) as u64));
        let [even_addend, odd_addend] = &select_addends(table, &nibbles);
        sum.add(even_addend);
        if has_odd_terms {
            sum.add(odd_addend);
        }
        if window > 0 {
            sum.double_repeatedly(4);
        }
    }
    let PairedPoint { xy, zt } = sum;
    Point { x: xy.zip_even(xy), y: xy.zip_odd(xy), z: zt.zip_even(zt), t: zt.zip_odd(zt) }
}

/// Returns the signed multiples for the even lanes of `table`, and those for the odd lanes.
#[inline(never)]
#[apply(enable_features)]
fn select_addends(table: &Table, nibbles: &Vector) -> [PairedAddend; 2] {
    let (addend, is_negative) = table.select_entry(nibbles);
    let (y_plus_x, y_minus_x) = swap_if(Some(is_negative), addend.y_plus_x, addend.y_minus_x);
    let (two_z, two_d_t) = (addend.two_z, addend.two_d_t.negate_if(is_negative));
    [
        PairedAddend { xy: y_minus_x.zip_even(y_plus_x), zt: two_z.zip_even(two_d_t) },
        PairedAddend { xy: y_minus_x.zip_odd(y_plus_x), zt: two_z.zip_odd(two_d_t) },
    ]
}

// In these formulas, a name of one letter is valid only in the even lanes.
impl PairedPoint {
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn add(&mut self, addend: &PairedAddend) {
        let (x, y) = (self.xy, self.xy.zip_odd(self.xy));
        let a = (y - x).zip_even(y + x).reduce().multiply_unreduced(addend.xy);
        let d = self.zt.reduce().multiply_unreduced(addend.zt);
        let (b, c) = (a.zip_odd(a), d.zip_odd(d));
        *self = Self::from_completed(b - a, d - c, d + c, b + a);
    }

    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn double_repeatedly(&mut self, count: u32) {
        let mut point = *self;
        for _ in 0..count {
            let Self { xy, zt } = point;
            let x_squared = xy.reduce().square_unreduced();
            let sum_squared = (xy + xy.zip_odd(xy)).zip_even(zt).reduce().square_unreduced();
            let y_squared = x_squared.zip_odd(x_squared);
            let z_squared = sum_squared.zip_odd(sum_squared);
            let (g, h) = (x_squared - y_squared, x_squared + y_squared);
            point = Self::from_completed(h - sum_squared, z_squared + z_squared + g, g, h);
        }
        *self = point;
    }

    /// Builds the point with `x = e / g` and `y = h / f`.
    #[inline(always)]
    fn from_completed(e: Unreduced, f: Unreduced, g: Unreduced, h: Unreduced) -> Self {
        let (eg, fh) = (e.zip_even(g).reduce(), f.zip_even(h).reduce());
        let ge = eg.zip_odd(eg).zip_even(eg);
        Self { xy: eg.multiply_unreduced(fh), zt: ge.multiply_unreduced(fh) }
    }
}
