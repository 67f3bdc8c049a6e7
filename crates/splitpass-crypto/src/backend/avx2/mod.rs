//! The AVX2 back end: `simd` on four lanes.

/// Compiles a function with this back end's target features.
macro_rules! enable_features {
    ($($function:tt)+) => {
        #[target_feature(enable = "avx2,fma")]
        $($function)+
    };
}

mod instructions;
mod product;
#[path = "../simd/mod.rs"]
#[allow(clippy::duplicate_mod)]
mod simd;

use std::sync::OnceLock;

pub(super) use simd::{FixedBaseTable, Simd};
#[cfg(test)]
use splitpass_prerequisites::requires_avx2 as requires_features;

// The smallest batches for which the lanes are faster than AWS-LC: see journal/avx2-lanes.md.
const MIN_SIGNATURE_COUNT: usize = 3;
const MIN_EXCHANGE_COUNT: usize = 2;
#[cfg(feature = "aws-lc")]
const MIN_DECAPSULATION_COUNT: usize = 3;

fn detect_features() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
}

fn get_table_cell(tables: &super::KeyTables) -> &OnceLock<Box<FixedBaseTable>> {
    &tables.avx2
}
