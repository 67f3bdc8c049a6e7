//! Every fuzz target on its seeds and on seeded mutations of them.

use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use splitpass_fuzz::{TARGETS, Target};

const SEED_COUNT: u64 = 400;
const MUTATION_COUNT: usize = 5;

fn mutate(bytes: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
    let start = rng.random_range(0..=bytes.len());
    let end = bytes.len().min(start + rng.random_range(1..=8));
    match rng.random_range(0..8) {
        0 => bytes.truncate(start),
        1 => bytes.insert(start, rng.random()),
        2 => drop(bytes.drain(start..end)),
        3 | 4 => bytes[start..end].fill(if rng.random() { 0 } else { 0xff }),
        _ => bytes[start..end]
            .iter_mut()
            .take(1)
            .for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
    }
}

fn run_target(target: &Target) {
    for seed in 0..SEED_COUNT {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut bytes = (target.generate_seed)(rng);
        for _ in 0..=MUTATION_COUNT {
            let result = std::panic::catch_unwind(|| (target.run)(&bytes));
            assert!(result.is_ok(), "{} fails on {}", target.name, hex::encode(&bytes));
            mutate(&mut bytes, rng);
        }
    }
}

#[test]
fn no_target_panics() {
    std::thread::scope(|scope| {
        for target in &TARGETS {
            scope.spawn(|| run_target(target));
        }
    });
}
