//! Checks the limb bounds that `field` states, at their extremes, against big integers.

use std::array;

use num_bigint::BigUint;
use proptest::prelude::*;

use super::super::requires_features;
use super::Simd;
use super::edwards::Point;
use super::field::{Field, PRODUCT_BOUND, REDUCED_BOUND, SUBTRAHEND_BOUND, Unreduced};
use super::lanes::store_strings;
use super::paired::{PairedAddend, PairedPoint};
use super::vector::{LANE_COUNT, Vector};

type Limbs = [[u64; LANE_COUNT]; 5];

/// Generates limbs of at most `maximum`, mostly at the extremes and around the limbs of p.
fn generate_limbs(maximum: u64) -> impl Strategy<Value = Limbs> {
    let limb = prop_oneof![
        4 => Just(maximum),
        3 => Just((1 << 51) - 1),
        1 => (1u64 << 51) - 20..(1 << 51) + 2,
        1 => 0..2u64,
        // Products of these are ties when they are rounded to a multiple of 2^51.
        1 => (0..1u64 << 25).prop_map(|factor| (2 * factor + 1) << 25),
        2 => 0..=maximum,
    ];
    prop::collection::vec(limb, 5 * LANE_COUNT)
        .prop_map(|limbs| array::from_fn(|index| limbs.as_chunks().0[index]))
}

fn get_modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn get_values(vectors: [Vector; 5]) -> [BigUint; LANE_COUNT] {
    array::from_fn(|lane| {
        let limbs = vectors.iter().rev().map(|vector| vector.to_lanes()[lane]);
        limbs.fold(BigUint::ZERO, |value, limb| (value << 51) + limb) % get_modulus()
    })
}

/// Asserts that every limb of `result` is below `bound` and every lane is congruent to `expected`.
#[track_caller]
fn assert_result(result: [Vector; 5], bound: u64, expected: impl Fn(usize) -> BigUint) {
    assert!(result.iter().flat_map(|vector| vector.to_lanes()).all(|limb| limb < bound));
    assert_eq!(get_values(result), array::from_fn(|lane| expected(lane) % get_modulus()));
}

fn assert_supported() {
    assert!(Simd::detect().is_some(), "the processor lacks the back end's target features");
}

proptest! {
    #[requires_features]
    #[test]
    fn products_stay_below_their_bound(
        left in generate_limbs(REDUCED_BOUND - 1),
        right in generate_limbs(REDUCED_BOUND - 1),
    ) {
        assert_supported();
        let [left, right] = [left, right].map(|limbs| Field(limbs.map(Vector::from_lanes)));
        let (x, y) = (get_values(left.0), get_values(right.0));
        assert_result(left.multiply_unreduced(right).0, PRODUCT_BOUND, |lane| &x[lane] * &y[lane]);
        assert_result(left.square_unreduced().0, PRODUCT_BOUND, |lane| &x[lane] * &x[lane]);
        assert_result(left.scale_unreduced(1 << 51).0, PRODUCT_BOUND, |lane| &x[lane] << 51);
    }

    #[requires_features]
    #[test]
    fn reduction_accepts_every_limb(limbs in generate_limbs(u64::MAX)) {
        assert_supported();
        let input = Unreduced(limbs.map(Vector::from_lanes));
        let values = get_values(input.0);
        assert_result(input.reduce().0, REDUCED_BOUND, |lane| values[lane].clone());
    }

    #[requires_features]
    #[test]
    fn subtraction_does_not_underflow(
        left in generate_limbs(SUBTRAHEND_BOUND - 1),
        right in generate_limbs(SUBTRAHEND_BOUND - 1),
    ) {
        assert_supported();
        let [left, right] = [left, right].map(|limbs| Unreduced(limbs.map(Vector::from_lanes)));
        let (x, y) = (get_values(left.0), get_values(right.0));
        let bound = SUBTRAHEND_BOUND + (1 << 61);
        assert_result((left - right).0, bound, |lane| &x[lane] + get_modulus() - &y[lane]);
    }

    #[requires_features]
    #[test]
    fn encoding_is_canonical(limbs in generate_limbs(REDUCED_BOUND - 1)) {
        assert_supported();
        let field = Field(limbs.map(Vector::from_lanes));
        let values = get_values(field.0);
        let strings = store_strings(&field.to_words());
        assert_eq!(strings.map(|string| BigUint::from_bytes_le(&string)), values);
        assert_eq!(field.is_negative().declassify(), values.each_ref().map(|value| value.bit(0)));
        assert_eq!(field.is_zero().declassify(), values.map(|value| value == BigUint::ZERO));
    }

    /// The formulas are polynomials, so coordinates that are off the curve test them as well.
    #[requires_features]
    #[test]
    #[allow(unsafe_code)]
    fn point_formulas_accept_the_largest_limbs(
        limbs in prop::array::uniform8(generate_limbs(PRODUCT_BOUND - 1)),
    ) {
        assert_supported();
        let apply_formulas = |[x, y, z, t, x2, y2, z2, t2]: [Unreduced; 8]| {
            let mut point = Point { x, y, z, t };
            // SAFETY: `assert_supported` detected the callee's target features.
            let sum = unsafe { point.add(&Point { x: x2, y: y2, z: z2, t: t2 }) };
            // SAFETY: as above.
            unsafe { point.double_repeatedly(2) };
            let mut paired = [PairedPoint { xy: x, zt: y }; 2];
            // SAFETY: as above.
            unsafe { paired[0].add(&PairedAddend { xy: z.reduce(), zt: t.reduce() }) };
            // SAFETY: as above.
            unsafe { paired[1].double_repeatedly(2) };
            let results = [sum, point].into_iter().flat_map(|it| [it.x, it.y, it.z, it.t]);
            results.chain(paired.into_iter().flat_map(|it| [it.xy, it.zt]))
        };
        let inputs = limbs.map(|limbs| Unreduced(limbs.map(Vector::from_lanes)));
        let expected = apply_formulas(inputs.map(|input| input.reduce().widen()));
        for (result, expected) in apply_formulas(inputs).zip(expected) {
            let expected = get_values(expected.0);
            assert_result(result.0, PRODUCT_BOUND, |lane| expected[lane].clone());
        }
    }
}
