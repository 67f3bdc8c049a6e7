//! Executes a [`GroupBatch`]: decodes the bases, multiplies, adds and encodes.

use curve25519_dalek::Scalar;
use macro_rules_attribute::apply;
use zeroize::Zeroizing;

use super::edwards::{Point, Table, multiply_twice, sum_products};
use super::field::raise_to_p58;
use super::lanes::*;
use super::paired::{PAIR_COUNT, sum_adjacent_products};
use super::ristretto::{Decoding, DoubledEncoding, Mapping};
use super::schedule::{Lane, Schedule};
use super::vector::LANE_COUNT;
use crate::backend::{Base, GroupBatch};
use crate::wire::get_array;

/// Points, and for each base or term the number of the lane that holds it, if any does.
struct Lanes {
    points: Zeroizing<Vec<Point>>,
    numbers: Vec<Option<usize>>,
}

#[apply(enable_features)]
pub(super) fn compute_sums(batch: &GroupBatch) -> Vec<Option<[u8; 32]>> {
    let bases = decode_bases(&batch.bases);
    let sums = add_products(batch, &multiply_terms(batch, &bases));

    let encodings = sums.iter().map(|sum| DoubledEncoding::start(sum));
    let encodings = Zeroizing::new(encodings.collect::<Vec<_>>());
    let inverses = compute_inverses(encodings.iter().map(|encoding| encoding.denominator));
    let strings =
        (0..sums.len()).flat_map(|index| store_strings(&encodings[index].finish(&inverses[index])));

    let mut outputs = Vec::with_capacity(batch.sums.len());
    outputs.extend(batch.sums.iter().zip(strings).map(|(sum, string)| {
        let mut base_indices = batch.terms[sum.clone()].iter().filter_map(|term| term.base.0);
        base_indices.all(|index| bases.numbers[index].is_some()).then_some(string)
    }));
    outputs
}

/// An invalid base gets no lane, so that it is multiplied as the identity.
#[apply(enable_features)]
fn decode_bases(bases: &[Base]) -> Lanes {
    let (mut encoded, mut uniform) = (Vec::new(), Vec::new());
    for (index, base) in bases.iter().enumerate() {
        match base {
            Base::Encoded(bytes) => encoded.push((index, bytes)),
            Base::Uniform(bytes) => uniform.push((index, bytes)),
        }
    }
    let start_decoding = |chunk: &[(usize, &[u8; 32])]| {
        Decoding::start(&load_strings(chunk.iter().map(|(_, bytes)| **bytes)))
    };
    // The two halves of a uniform string occupy adjacent lanes.
    let start_mapping = |chunk: &[(usize, &[u8; 64])]| {
        let halves = chunk.iter().flat_map(|(_, bytes)| [0, 32].map(|at| *get_array(*bytes, at)));
        Mapping::start(&load_strings(halves))
    };
    let decodings: Vec<_> = encoded.chunks(LANE_COUNT).map(start_decoding).collect();
    let mappings: Zeroizing<Vec<_>> =
        Zeroizing::new(uniform.chunks(LANE_COUNT / 2).map(start_mapping).collect());
    let ratios = decodings.iter().map(|decoding| &decoding.ratio);
    let ratios = ratios.chain(mappings.iter().map(|mapping| &mapping.ratio));
    let mut powers =
        Zeroizing::new(ratios.map(|ratio| ratio.compute_radicand()).collect::<Vec<_>>());
    raise_to_p58(&mut powers);
    let (decoding_powers, mapping_powers) = powers.split_at(decodings.len());

    let mut points = Zeroizing::new(Vec::with_capacity(powers.len()));
    let mut numbers = vec![None; bases.len()];
    for (vector_index, chunk) in encoded.chunks(LANE_COUNT).enumerate() {
        let (is_valid, point) = decodings[vector_index].finish(&decoding_powers[vector_index]);
        points.push(point);
        for (lane, ((index, _), is_valid)) in chunk.iter().zip(is_valid.declassify()).enumerate() {
            numbers[*index] = is_valid.then_some(vector_index * LANE_COUNT + lane);
        }
    }
    for (position, (index, _)) in uniform.iter().enumerate() {
        numbers[*index] = Some(decodings.len() * LANE_COUNT + position);
    }
    for (pair, powers) in mappings.chunks(2).zip(mapping_powers.chunks(2)) {
        let second = pair.get(1).map_or(Point::IDENTITY, |mapping| mapping.finish(&powers[1]));
        points.push(pair[0].finish(&powers[0]).add_adjacent_lanes(&second));
    }
    Lanes { points, numbers }
}

/// Computes half of each product, because the encoding doubles it.
///
/// A term that was added to another term of its sum gets no lane.
#[apply(enable_features)]
fn multiply_terms(batch: &GroupBatch, bases: &Lanes) -> Lanes {
    let schedule = Schedule::new(batch);
    let scalars =
        Zeroizing::new(batch.terms.iter().map(|term| term.scalar.div_by_2()).collect::<Vec<_>>());
    let load_operands = |terms: [Option<usize>; LANE_COUNT]| {
        let get_digits = |scalar: Option<&Scalar>| recode_scalar(scalar.unwrap_or(&Scalar::ZERO));
        let digits = load_strings(terms.map(|term| get_digits(term.map(|term| &scalars[term]))));
        (
            gather_points(
                &bases.points,
                terms.map(|term| bases.numbers[batch.terms[term?].base.0?]),
            ),
            digits,
        )
    };
    let mut products = Lanes {
        points: Zeroizing::new(Vec::with_capacity(batch.terms.len() / LANE_COUNT + 6)),
        numbers: vec![None; batch.terms.len()],
    };
    for (first, second) in schedule.summed.chunks(LANE_COUNT).map(split_lanes) {
        let ((point, digits), (other_point, other_digits)) =
            (load_operands(first), load_operands(second));
        let terms = [(&Table::new(&point), &digits), (&Table::new(&other_point), &other_digits)];
        products.push(&sum_products(&terms), first);
    }
    for (first, second) in schedule.shared.chunks(LANE_COUNT).map(split_lanes) {
        let ((point, digits), (_, other_digits)) = (load_operands(first), load_operands(second));
        let [first_product, second_product] = &multiply_twice(&point, &digits, &other_digits);
        products.push(first_product, first);
        products.push(second_product, second);
    }
    for (terms, _) in schedule.single.chunks(LANE_COUNT).map(split_lanes) {
        let (point, digits) = load_operands(terms);
        products.push(&sum_products(&[(&Table::new(&point), &digits)]), terms);
    }
    for lanes in schedule.paired.chunks(PAIR_COUNT) {
        let (first, second) = split_lanes(lanes);
        let interleave = |odd_terms: [Option<usize>; LANE_COUNT]| {
            std::array::from_fn(|lane| [first, odd_terms][lane % 2][lane / 2])
        };
        let (point, digits) = load_operands(interleave(second));
        let has_odd_terms = second.iter().any(Option::is_some);
        let sums = sum_adjacent_products(&Table::new(&point), &digits, has_odd_terms);
        products.push(&sums, interleave([None; LANE_COUNT]));
    }
    let get_item = |term: &usize| [(get_generator_table(), &scalars[*term])];
    let fixed_products =
        sum_fixed_products(&schedule.fixed.iter().map(get_item).collect::<Vec<_>>());
    for (product, terms) in fixed_products.iter().zip(schedule.fixed.chunks(LANE_COUNT)) {
        products.push(product, std::array::from_fn(|lane| terms.get(lane).copied()));
    }
    products
}

/// Returns the sums in consecutive lanes.
#[apply(enable_features)]
fn add_products(batch: &GroupBatch, products: &Lanes) -> Zeroizing<Vec<Point>> {
    let add_chunk = |sums: &[std::ops::Range<usize>]| {
        let list_lanes = |index: usize| products.numbers[sums[index].clone()].iter().flatten();
        let gather_round = |round: usize| {
            let numbers = (0..sums.len()).map(|index| list_lanes(index).nth(round).copied());
            gather_points(&products.points, numbers)
        };
        let round_count = (0..sums.len()).map(|index| list_lanes(index).count()).max().unwrap_or(0);
        (1..round_count).fold(gather_round(0), |sum, round| sum.add(&gather_round(round)))
    };
    Zeroizing::new(batch.sums.chunks(LANE_COUNT).map(add_chunk).collect())
}

/// Returns the first and the second term of each lane.
fn split_lanes(lanes: &[Lane]) -> ([Option<usize>; LANE_COUNT], [Option<usize>; LANE_COUNT]) {
    (
        std::array::from_fn(|index| Some(lanes.get(index)?.first)),
        std::array::from_fn(|index| lanes.get(index)?.second),
    )
}

impl Lanes {
    fn push(&mut self, point: &Point, terms: [Option<usize>; LANE_COUNT]) {
        for (lane, term) in terms.into_iter().enumerate() {
            if let Some(term) = term {
                self.numbers[term] = Some(self.points.len() * LANE_COUNT + lane);
            }
        }
        self.points.push(*point);
    }
}
