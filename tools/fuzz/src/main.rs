//! Writes the seeds of each fuzz target to a subdirectory of the given directory.

use std::path::PathBuf;

use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use splitpass_fuzz::TARGETS;

const SEED_COUNT: u64 = 300;

fn main() -> std::io::Result<()> {
    let root = PathBuf::from(std::env::args_os().nth(1).expect("usage: splitpass-fuzz DIRECTORY"));
    for target in TARGETS {
        let directory = root.join(target.name);
        std::fs::create_dir_all(&directory)?;
        for seed in 0..SEED_COUNT {
            let bytes = (target.generate_seed)(&mut ChaCha8Rng::seed_from_u64(seed));
            std::fs::write(directory.join(format!("seed-{seed}")), bytes)?;
        }
    }
    Ok(())
}
