//! Ed25519 signing and strict verification (RFC 8032 section 5.1) with fixed-base tables.

use std::sync::LazyLock;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use macro_rules_attribute::apply;
use zeroize::Zeroizing;

use super::edwards::Point;
use super::lanes::{
    build_negated_table, compute_inverses, get_generator_table, store_strings, sum_fixed_products,
};
use super::{MIN_SIGNATURE_COUNT, get_table_cell};
use crate::backend::{Messages, portable};
use crate::wire::{concatenate, get_array};
use crate::{Signature, SigningKey, VerifyJob};

static SMALL_ORDER_ENCODINGS: LazyLock<[[u8; 32]; 8]> =
    LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));

#[apply(enable_features)]
pub(super) fn sign_all(jobs: &[(&SigningKey, &[u8])]) -> Vec<Signature> {
    if cfg!(feature = "aws-lc") && jobs.len() < MIN_SIGNATURE_COUNT {
        return portable::sign_all(jobs);
    }
    let nonces = hash_to_scalars(&Messages::build(jobs, |(key, message), add_message| {
        add_message(&[&key.expanded.hash_prefix, message]);
    }));
    let items: Vec<_> = nonces.iter().map(|nonce| [(get_generator_table(), nonce)]).collect();
    let commitments = encode_points(&sum_fixed_products(&items));
    let challenges = hash_to_scalars(&Messages::build(0..jobs.len(), |index, add_message| {
        let (key, message) = jobs[index];
        add_message(&[&commitments[index], &key.get_public_key().0, message]);
    }));
    let build_signature = |index: usize| {
        let response = nonces[index] + challenges[index] * jobs[index].0.expanded.scalar;
        Signature(concatenate(&[&commitments[index], response.as_bytes()]))
    };
    (0..jobs.len()).map(build_signature).collect()
}

/// Checks each equation separately, with no random linear combination, so that the verdicts equal
/// the portable back end's on every input.
#[apply(enable_features)]
pub(super) fn verify_all(jobs: &[VerifyJob<'_>]) -> Vec<bool> {
    let challenges = hash_to_scalars(&Messages::build(jobs, |job, add_message| {
        add_message(&[&job.signature.0[..32], &job.key.get_public_key().0, job.message]);
    }));
    let parse_response = |job: &VerifyJob<'_>| {
        Scalar::from_canonical_bytes(*get_array(&job.signature.0, 32)).into_option()
    };
    let responses: Vec<_> = jobs.iter().map(parse_response).collect();
    let items = jobs.iter().enumerate().map(|(index, job)| {
        let build_table = || build_negated_table(&CompressedEdwardsY(job.key.get_public_key().0));
        let response = responses[index].as_ref().unwrap_or(&Scalar::ZERO);
        let key_table = &**get_table_cell(&job.key.tables).get_or_init(build_table);
        [(get_generator_table(), response), (key_table, &challenges[index])]
    });
    let commitments = encode_points(&sum_fixed_products(&items.collect::<Vec<_>>()));
    let is_valid = |index: usize| {
        responses[index].is_some()
            && commitments[index] == jobs[index].signature.0[..32]
            && !SMALL_ORDER_ENCODINGS.contains(&commitments[index])
    };
    (0..jobs.len()).map(is_valid).collect()
}

fn hash_to_scalars(messages: &Messages) -> Zeroizing<Vec<Scalar>> {
    let hashes = messages.compute_hashes();
    Zeroizing::new(hashes.iter().map(Scalar::from_bytes_mod_order_wide).collect())
}

#[apply(enable_features)]
fn encode_points(points: &[Point]) -> Vec<[u8; 32]> {
    let inverses = compute_inverses(points.iter().map(|point| point.z.reduce()));
    let words =
        points.iter().zip(&*inverses).map(|(point, inverse)| point.finish_encoding(inverse));
    words.flat_map(|words| store_strings(&words)).collect()
}
