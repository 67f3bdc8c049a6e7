//! The fixed-versus-random test of dudect (Reparaz, Balasch and Verbauwhede, 2017).

use std::time::Instant;

use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};

use crate::Finding;
use crate::workload::Workload;

/// The largest `|t|` that counts as noise.
const T_THRESHOLD: f64 = 10.0;
/// Inputs are prepared in chunks, so that preparing one does not precede its own measurement.
const CHUNK_SIZE: usize = 100;
/// The test is repeated on these fastest fractions of the samples, to remove interruptions.
const FRACTIONS: [f64; 5] = [0.1, 0.25, 0.5, 0.75, 0.95];

struct Sample {
    is_fixed: bool,
    /// The duration minus the median of its chunk, which removes slow changes of machine load.
    nanoseconds: f64,
}

pub(crate) fn compare_durations(workload: Workload, sample_count: usize) -> Finding {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let chunks =
        (0..sample_count.div_ceil(CHUNK_SIZE).max(1)).map(|_| measure_chunk(workload, rng));
    let mut samples: Vec<_> = chunks.flatten().collect();
    sort_samples(&mut samples);
    let tests = FRACTIONS
        .map(|fraction| compare_means(&samples[..(fraction * samples.len() as f64) as usize]));
    let t = tests.iter().map(|(difference, error)| (difference / error).abs()).fold(0.0, f64::max);
    let (difference, error) = tests[FRACTIONS.len() - 1];
    let description =
        format!("max |t| = {t:.1}; fixed - random = {difference:.0} +- {error:.0} ns");
    Finding { has_leak: t > T_THRESHOLD, description }
}

fn measure_chunk(workload: Workload, rng: &mut ChaCha8Rng) -> Vec<Sample> {
    let prepare_operation = |_| {
        let (is_fixed, mut secret) = (rng.next_u32().is_multiple_of(2), [0; 32]);
        rng.fill_bytes(&mut secret);
        (is_fixed, workload.prepare(if is_fixed { [0; 32] } else { secret }))
    };
    let operations: Vec<_> = (0..CHUNK_SIZE).map(prepare_operation).collect();
    let samples = operations.iter().map(|(is_fixed, operation)| {
        let start = Instant::now();
        operation();
        Sample { nanoseconds: start.elapsed().as_nanos() as f64, is_fixed: *is_fixed }
    });
    let mut samples: Vec<_> = samples.collect();
    sort_samples(&mut samples);
    let median = samples[CHUNK_SIZE / 2].nanoseconds;
    samples.iter_mut().for_each(|sample| sample.nanoseconds -= median);
    samples
}

fn sort_samples(samples: &mut [Sample]) {
    samples.sort_by(|left, right| left.nanoseconds.total_cmp(&right.nanoseconds));
}

/// Returns the mean of the fixed class minus that of the random class, and its standard error.
fn compare_means(samples: &[Sample]) -> (f64, f64) {
    let [(fixed_mean, fixed_variance), (random_mean, random_variance)] =
        [true, false].map(|class| {
            let values = samples.iter().filter(|it| it.is_fixed == class).map(|it| it.nanoseconds);
            let count = values.clone().count() as f64;
            let mean = values.clone().sum::<f64>() / count;
            (mean, values.map(|value| (value - mean).powi(2)).sum::<f64>() / (count - 1.0) / count)
        });
    (fixed_mean - random_mean, (fixed_variance + random_variance).sqrt())
}
