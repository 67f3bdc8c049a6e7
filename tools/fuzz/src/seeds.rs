//! The corpus from which libFuzzer starts.

use std::path::Path;

use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;

use crate::TARGETS;

const SEED_COUNT: u64 = 300;

/// Writes the seeds of each target to the subdirectory of `root` that has the target's name.
pub fn write_seeds(root: &Path) -> std::io::Result<()> {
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
