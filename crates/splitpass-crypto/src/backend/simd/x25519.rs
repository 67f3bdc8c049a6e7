//! Assigns X25519 operations to lanes.

use curve25519_dalek::Scalar;
use curve25519_dalek::scalar::clamp_integer;
use macro_rules_attribute::apply;
use zeroize::Zeroizing;

use super::MIN_EXCHANGE_COUNT;
use super::lanes::{
    compute_inverses, get_generator_table, load_strings, store_strings, sum_fixed_products,
};
use super::montgomery::Projective;
use super::vector::LANE_COUNT;
use crate::backend::portable;
use crate::{X25519Job, X25519Output};

#[apply(enable_features)]
pub(super) fn exchange_all(jobs: &[X25519Job]) -> Vec<X25519Output> {
    if cfg!(feature = "aws-lc") && jobs.len() < MIN_EXCHANGE_COUNT {
        return portable::exchange_all(jobs);
    }
    let scalars =
        jobs.iter().map(|job| Scalar::from_bytes_mod_order(clamp_integer(*job.private_key)));
    let scalars = Zeroizing::new(scalars.collect::<Vec<_>>());
    let items: Vec<_> = scalars.iter().map(|scalar| [(get_generator_table(), scalar)]).collect();
    let public_points = sum_fixed_products(&items);
    let public_points = public_points.iter().map(|point| Projective::from_edwards(point));
    let strings =
        encode_all(public_points.chain(jobs.chunks(LANE_COUNT).map(|it| multiply_chunk(it))));
    let (public_keys, shared_secrets) = strings.split_at(strings.len() / 2);
    let build_output = |index: usize| X25519Output {
        public_key: public_keys[index],
        shared_secret: Zeroizing::new(shared_secrets[index]),
    };
    (0..jobs.len()).map(build_output).collect()
}

/// Returns each job's shared secret, followed by the contents of the idle lanes.
#[apply(enable_features)]
pub(super) fn compute_shared_secrets(jobs: &[X25519Job]) -> Zeroizing<Vec<[u8; 32]>> {
    encode_all(jobs.chunks(LANE_COUNT).map(|chunk| multiply_chunk(chunk)))
}

#[apply(enable_features)]
fn multiply_chunk(jobs: &[X25519Job]) -> Projective {
    let scalars =
        Zeroizing::new(load_strings(jobs.iter().map(|job| clamp_integer(*job.private_key))));
    Projective::multiply(&scalars, &load_strings(jobs.iter().map(|job| job.peer_key)))
}

#[apply(enable_features)]
fn encode_all(points: impl Iterator<Item = Projective>) -> Zeroizing<Vec<[u8; 32]>> {
    let points = Zeroizing::new(points.collect::<Vec<_>>());
    let inverses = compute_inverses(points.iter().map(|it| it.denominator));
    let strings = points
        .iter()
        .zip(&*inverses)
        .map(|(it, inverse)| store_strings(&it.finish_encoding(inverse)));
    Zeroizing::new(strings.collect::<Vec<_>>().into_flattened())
}
