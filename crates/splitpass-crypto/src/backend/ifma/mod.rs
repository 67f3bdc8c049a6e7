//! The AVX-512 IFMA back end: `simd` on eight lanes.

/// Compiles a function with this back end's target features.
macro_rules! enable_features {
    ($($function:tt)+) => {
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512ifma")]
        $($function)+
    };
}

mod instructions;
mod product;
#[path = "../simd/mod.rs"]
mod simd;

use std::sync::OnceLock;

pub(super) use simd::{FixedBaseTable, Simd};
#[cfg(test)]
use splitpass_prerequisites::requires_ifma as requires_features;

// The smallest batches for which the lanes are faster than AWS-LC: see journal/avx2-lanes.md.
const MIN_SIGNATURE_COUNT: usize = 1;
const MIN_EXCHANGE_COUNT: usize = 1;
#[cfg(feature = "aws-lc")]
const MIN_DECAPSULATION_COUNT: usize = 2;

fn detect_features() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512ifma")
}

fn get_table_cell(tables: &super::KeyTables) -> &OnceLock<Box<FixedBaseTable>> {
    &tables.ifma
}
