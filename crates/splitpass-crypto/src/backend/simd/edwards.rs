//! Constant-time multiplication of one edwards25519 point per lane.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson (2008) for `a = -1`. They are complete,
//! so no input needs a special case.

use macro_rules_attribute::apply;
use zeroize::DefaultIsZeroes;

use super::constants::{D, TWO_D};
use super::field::{Field, Ratio, Unreduced, Words, invert_values};
use super::vector::{EVEN_LANES, LANE_COUNT, Mask, ODD_LANES, Vector, map_limbs};

/// One point per lane, in extended coordinates. Every limb is below `PRODUCT_BOUND`.
#[derive(Clone, Copy, Default)]
pub(super) struct Point {
    pub(super) x: Unreduced,
    pub(super) y: Unreduced,
    pub(super) z: Unreduced,
    pub(super) t: Unreduced,
}

/// The arguments of [`Point::from_completed`].
type Completed = [Field; 4];

/// One point per lane, prepared as the second operand of an addition.
#[derive(Clone, Copy, Default)]
pub(super) struct Addend {
    pub(super) y_plus_x: Field,
    pub(super) y_minus_x: Field,
    pub(super) two_z: Field,
    pub(super) two_d_t: Field,
}

/// The multiples 1 to 8 of each lane's point.
#[derive(Clone, Copy, Default)]
pub(super) struct Table([Addend; 8]);

/// The same with `z = 1`, as `[y + x, y - x, 2dt]`. An addition then needs one product less.
#[derive(Clone, Copy, Default)]
struct AffineTable([[Field; 3]; 8]);

/// How many of a scalar's 64 digits each lane multiplies in a fixed-base product.
pub(super) const DIGITS_PER_LANE: usize = 64 / LANE_COUNT;

/// Multiples of one point `P`: lane `j` of table `i` holds those of `16^(DIGITS_PER_LANE * j + i) * P`.
pub(crate) struct FixedBaseTable([AffineTable; DIGITS_PER_LANE]);

impl DefaultIsZeroes for Point {}

impl Point {
    pub(super) const IDENTITY: Self = Self {
        x: Field::ZERO.widen(),
        y: Field::ONE.widen(),
        z: Field::ONE.widen(),
        t: Field::ZERO.widen(),
    };

    #[inline(always)]
    pub(super) fn from_affine(x: Field, y: Field) -> Self {
        Self { x: x.widen(), y: y.widen(), z: Field::ONE.widen(), t: x.multiply_unreduced(y) }
    }

    /// Builds the point with `x = e / g` and `y = h / f`.
    #[inline(always)]
    pub(super) fn from_completed([e, f, g, h]: Completed) -> Self {
        Self {
            x: e.multiply_unreduced(f),
            y: g.multiply_unreduced(h),
            z: f.multiply_unreduced(g),
            t: e.multiply_unreduced(h),
        }
    }

    /// Applies [`Vector::permute`] to every limb.
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn permute(&self, indices: &Vector, other: &Self) -> Self {
        Self {
            x: self.x.permute(*indices, &other.x),
            y: self.y.permute(*indices, &other.y),
            z: self.z.permute(*indices, &other.z),
            t: self.t.permute(*indices, &other.t),
        }
    }

    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn add(&self, other: &Self) -> Self {
        Self::from_completed(self.add_signed(&other.to_addend(), None))
    }

    /// Returns the sums of adjacent lanes: first those of `self`, then those of `other`.
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn add_adjacent_lanes(&self, other: &Self) -> Self {
        self.permute(&EVEN_LANES, other).add(&self.permute(&ODD_LANES, other))
    }

    /// Multiplies by `2^count`, where `count` is at least 1.
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn double_repeatedly(&mut self, count: u32) {
        // One copy of the formula, so that a product's loop fits the processor's micro-op cache.
        for remaining_count in (0..count).rev() {
            self.assign_completed(self.double(), remaining_count == 0);
        }
    }

    /// Returns `u / v = x^2` for the `y` coordinate in an RFC 8032 encoding.
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn start_decoding(encoding: &Words) -> Ratio {
        let y_squared = Field::from_words(encoding).square();
        Ratio { u: y_squared - Field::ONE, v: D * y_squared + Field::ONE }
    }

    /// Returns the negation of the point with a valid RFC 8032 `encoding`, given `|x|`.
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn finish_decoding_negated(encoding: &Words, root: &Field) -> Self {
        Self::from_affine(root.negate_if(!encoding[3].is_negative()), Field::from_words(encoding))
    }

    /// Returns the RFC 8032 encoding, given the inverse of `z`.
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn finish_encoding(&self, inverse: &Field) -> Words {
        let mut words = (self.y.reduce() * *inverse).to_words();
        words[3] = words[3] | (self.x.reduce() * *inverse).to_words()[0].shift_left::<63>();
        words
    }

    /// As [`Self::from_completed`]. Without `needs_t`, only a doubling may follow, which does not read `t`.
    #[inline(always)]
    fn assign_completed(&mut self, [e, f, g, h]: Completed, needs_t: bool) {
        self.x = e.multiply_unreduced(f);
        self.z = f.multiply_unreduced(g);
        self.y = g.multiply_unreduced(h);
        if needs_t {
            self.t = e.multiply_unreduced(h);
        }
    }

    #[inline(always)]
    fn double(&self) -> Completed {
        let x_squared = self.x.reduce().square_unreduced();
        let y_squared = self.y.reduce().square_unreduced();
        let sum_squared = (self.x + self.y).reduce().square_unreduced();
        let z_squared = self.z.reduce().square_unreduced();
        let (g, h) = (x_squared - y_squared, x_squared + y_squared);
        let (e, f) = (h - sum_squared, z_squared + z_squared + g);
        [e.reduce(), f.reduce(), g.reduce(), h.reduce()]
    }

    #[inline(always)]
    fn to_addend(self) -> Addend {
        Addend {
            y_plus_x: (self.y + self.x).reduce(),
            y_minus_x: (self.y - self.x).reduce(),
            two_z: (self.z + self.z).reduce(),
            two_d_t: self.t.reduce() * TWO_D,
        }
    }

    /// Adds `addend`, or subtracts it in the lanes of `is_negative`.
    #[inline(always)]
    fn add_signed(&self, addend: &Addend, is_negative: Option<Mask>) -> Completed {
        let Addend { y_plus_x, y_minus_x, two_z, two_d_t } = *addend;
        let d = self.z.reduce().multiply_unreduced(two_z);
        self.complete_addition([y_plus_x, y_minus_x, two_d_t], d, is_negative)
    }

    /// `d` is twice the product of both points' `z`.
    #[inline(always)]
    fn complete_addition(
        &self,
        [y_plus_x, y_minus_x, two_d_t]: [Field; 3],
        d: Unreduced,
        is_negative: Option<Mask>,
    ) -> Completed {
        // Negating a point swaps `y + x` with `y - x` and negates `t`, which swaps `f` with `g`.
        let c = self.t.reduce().multiply_unreduced(two_d_t);
        let (f, g) = swap_if(is_negative, (d - c).reduce(), (d + c).reduce());
        let (y_plus_x, y_minus_x) = swap_if(is_negative, y_plus_x, y_minus_x);
        let a = (self.y - self.x).reduce().multiply_unreduced(y_minus_x);
        let b = (self.y + self.x).reduce().multiply_unreduced(y_plus_x);
        [(b - a).reduce(), f, g, (b + a).reduce()]
    }

    /// Adds `digit * P` from the table of `P`, where `digit + 8` is in bits 0 to 3 of `nibbles`.
    #[inline(never)]
    #[apply(enable_features)]
    fn add_multiple(&mut self, table: &Table, nibbles: &Vector, needs_t: bool) {
        let (addend, is_negative) = table.select_entry(nibbles);
        self.assign_completed(self.add_signed(&addend, Some(is_negative)), needs_t);
    }

    /// As [`Self::add_multiple`].
    #[inline(never)]
    #[apply(enable_features)]
    fn add_affine_multiple(&mut self, table: &AffineTable, nibbles: &Vector) {
        let (masks, is_negative) = decode_digit(nibbles);
        let mut addend = [Field::ONE, Field::ONE, Field::ZERO];
        for (entry, mask) in table.0.iter().zip(masks) {
            addend = map_limbs!(index => Field::select(mask, entry[index], addend[index]); 0 1 2);
        }
        self.assign_completed(
            self.complete_addition(addend, self.z + self.z, Some(is_negative)),
            true,
        );
    }
}

/// Returns whether the magnitude of `digit` is 1 to 8, and its sign. `digit + 8` is in bits 0 to 3 of `nibbles`.
#[inline(always)]
fn decode_digit(nibbles: &Vector) -> ([Mask; 8], Mask) {
    let digit = (*nibbles & Vector::splat(15)) - Vector::splat(8);
    let magnitude = digit.get_magnitude();
    let masks = map_limbs!(it => (magnitude ^ Vector::splat(it as u64)).is_zero(); 1 2 3 4 5 6 7 8);
    (masks, digit.is_negative())
}

#[inline(always)]
pub(super) fn swap_if(mask: Option<Mask>, first: Field, second: Field) -> (Field, Field) {
    match mask {
        Some(mask) => (Field::select(mask, second, first), Field::select(mask, first, second)),
        None => (first, second),
    }
}

impl Addend {
    const IDENTITY: Self = Self {
        y_plus_x: Field::ONE,
        y_minus_x: Field::ONE,
        two_z: Field::splat([2, 0, 0, 0, 0]),
        two_d_t: Field::ZERO,
    };
}

impl Table {
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn new(point: &Point) -> Self {
        let (first, mut multiple) = (point.to_addend(), *point);
        let mut table = Self([first; 8]);
        for entry in &mut table.0[1..] {
            multiple = Point::from_completed(multiple.add_signed(&first, None));
            *entry = multiple.to_addend();
        }
        table
    }

    /// Returns `|digit| * P` and the sign of `digit`, where `digit + 8` is in bits 0 to 3 of `nibbles`.
    #[inline(always)]
    pub(super) fn select_entry(&self, nibbles: &Vector) -> (Addend, Mask) {
        let (mut addend, (masks, is_negative)) = (Addend::IDENTITY, decode_digit(nibbles));
        for (entry, mask) in self.0.iter().zip(masks) {
            addend.y_plus_x = Field::select(mask, entry.y_plus_x, addend.y_plus_x);
            addend.y_minus_x = Field::select(mask, entry.y_minus_x, addend.y_minus_x);
            addend.two_z = Field::select(mask, entry.two_z, addend.two_z);
            addend.two_d_t = Field::select(mask, entry.two_d_t, addend.two_d_t);
        }
        (addend, is_negative)
    }

    #[inline(never)]
    #[apply(enable_features)]
    fn to_affine(self) -> AffineTable {
        let mut inverses = map_limbs!(index => self.0[index].two_z; 0 1 2 3 4 5 6 7);
        invert_values(&mut inverses, &mut [Field::ZERO; 8]);
        let mut table = AffineTable::default();
        for ((fields, entry), inverse) in table.0.iter_mut().zip(&self.0).zip(&inverses) {
            *fields = [entry.y_plus_x, entry.y_minus_x, entry.two_d_t];
            for field in fields {
                *field = *field * (*inverse + *inverse);
            }
        }
        table
    }
}

/// Returns the sum over `terms` of the table's points times the signed radix-16 digits in the words.
///
/// Each nibble of a word is a digit plus 8. The terms share their doublings (Straus's method).
#[inline(never)]
#[apply(enable_features)]
pub(super) fn sum_products<const WORD_COUNT: usize>(
    terms: &[(&Table, &[Vector; WORD_COUNT])],
) -> Point {
    let mut sum = Point::IDENTITY;
    for window in (0..16 * WORD_COUNT).rev() {
        let shift = Vector::splat(4 * (window % 16) as u64);
        for (index, (table, words)) in terms.iter().enumerate() {
            let needs_t = window == 0 || index + 1 < terms.len();
            sum.add_multiple(table, &words[window / 16].shift_right_by(shift), needs_t);
        }
        if window > 0 {
            sum.double_repeatedly(4);
        }
    }
    sum
}

/// Multiplies `point` by two scalars, sharing the tables and three quarters of the doublings.
#[inline(never)]
#[apply(enable_features)]
pub(super) fn multiply_twice(point: &Point, first: &Words, second: &Words) -> [Point; 2] {
    let mut point = *point;
    let mut build_table = |is_last: bool| {
        let table = Table::new(&point);
        if !is_last {
            point.double_repeatedly(64);
        }
        table
    };
    let tables =
        [&build_table(false), &build_table(false), &build_table(false), &build_table(true)];
    let multiply = |words: &Words| {
        let get_term = |index: usize| (tables[index], std::array::from_ref(&words[index]));
        sum_products(&[get_term(0), get_term(1), get_term(2), get_term(3)])
    };
    [multiply(first), multiply(second)]
}

impl FixedBaseTable {
    /// Builds the table of the point that is in every lane of `point`.
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn new(point: &Point) -> Self {
        let (mut lanes, mut power) = (*point, *point);
        for _ in 1..LANE_COUNT {
            power.double_repeatedly(4 * DIGITS_PER_LANE as u32);
            lanes = lanes.permute(&const { Vector::from_progression(1, 1) }, &power);
        }
        let mut tables = [AffineTable::default(); DIGITS_PER_LANE];
        for table in &mut tables {
            *table = Table::new(&lanes).to_affine();
            lanes.double_repeatedly(4);
        }
        Self(tables)
    }

    /// Adds one product, spread over all lanes of `sum`. Lane `j` of `digits` holds the
    /// [`DIGITS_PER_LANE`] digits from `DIGITS_PER_LANE * j` on, each plus 8.
    #[inline(never)]
    #[apply(enable_features)]
    pub(super) fn add_product(&self, digits: &Vector, sum: &mut Point) {
        let mut nibbles = *digits;
        for table in &self.0 {
            sum.add_affine_multiple(table, &nibbles);
            nibbles = nibbles.shift_right::<4>();
        }
    }
}
