//! Degree-2 Shamir sharing of an OPRF key and of zero.

use curve25519_dalek::Scalar;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::secret::redact_debug;
use crate::wire::{concatenate, get_array};
use crate::{CryptoError, OperatorIndex, THRESHOLD};

/// A multiple of every Lagrange denominator for three of the points 1 to 5.
pub(crate) const COMMON_DENOMINATOR: u8 = 24;

/// One operator's share `k_i` of an account's OPRF key and its share `z_i` of zero.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct Share {
    pub(crate) key: Scalar,
    pub(crate) zero: Scalar,
}

redact_debug!(Share);

impl Share {
    /// Length of the encoding.
    pub const LENGTH: usize = 64;

    /// Returns `k_i || z_i`, each in little-endian order.
    pub fn to_bytes(&self) -> Zeroizing<[u8; Self::LENGTH]> {
        Zeroizing::new(concatenate(&[self.key.as_bytes(), self.zero.as_bytes()]))
    }

    /// Reverses [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8; Self::LENGTH]) -> Result<Self, CryptoError> {
        let parse_scalar = |offset| {
            Option::from(Scalar::from_canonical_bytes(*get_array(bytes, offset)))
                .ok_or(CryptoError::InvalidShare)
        };
        Ok(Self { key: parse_scalar(0)?, zero: parse_scalar(32)? })
    }
}

/// The coefficients `k, k1, k2, z1, z2` of `k + k1*x + k2*x^2` and `z1*x + z2*x^2`.
#[derive(Zeroize, ZeroizeOnDrop)]
pub(crate) struct Polynomials(pub(crate) [Scalar; 5]);

impl Polynomials {
    pub(crate) fn compute_share(&self, operator: OperatorIndex) -> Share {
        let [k, k1, k2, z1, z2] = &self.0;
        let x = Scalar::from(operator.get());
        Share { key: k + x * (k1 + x * k2), zero: x * (z1 + x * z2) }
    }
}

/// Returns the Lagrange coefficients of `operators` at `x`, times [`COMMON_DENOMINATOR`].
///
/// Leaving the common denominator to the caller avoids a scalar inversion.
pub(crate) fn compute_lagrange_numerators(
    operators: [OperatorIndex; THRESHOLD],
    x: u8,
) -> Result<[Scalar; THRESHOLD], CryptoError> {
    let points = operators.map(|operator| i64::from(operator.get()));
    let mut numerators = [Scalar::ZERO; THRESHOLD];
    for (index, numerator) in numerators.iter_mut().enumerate() {
        let (first, second) = (points[(index + 1) % 3], points[(index + 2) % 3]);
        let denominator = (points[index] - first) * (points[index] - second);
        if denominator == 0 {
            return Err(CryptoError::DuplicateOperator(operators[index]));
        }
        let x = i64::from(x);
        let value = (x - first) * (x - second) * (i64::from(COMMON_DENOMINATOR) / denominator);
        let magnitude = Scalar::from(value.unsigned_abs());
        *numerator = if value < 0 { -magnitude } else { magnitude };
    }
    Ok(numerators)
}
