//! Threshold OPRF (3HashTDH), OPAQUE-3DH and share sealing over ristretto255 and SHA-512.
//!
//! The crate has no I/O, clock or global random number generator.

mod hash;
mod operator;
mod wire;

pub use hash::compute_digest;
pub use operator::{InvalidOperatorIndex, OPERATOR_COUNT, OperatorIndex, THRESHOLD};
pub use wire::*;

#[doc(hidden)]
pub mod macro_support {
    pub use hex;
}
