//! Commitments to shares, with which a recovery checks each share against the client's dealing.
//!
//! The envelope's nonce holds a digest of them, so a credential has the same encoding with and without one.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};

use crate::backend::{Base, GroupBatch};
use crate::opaque::offset::RECORD_ENVELOPE;
use crate::oprf::expand_messages;
use crate::share::{COMMON_DENOMINATOR, compute_lagrange_numerators};
use crate::wire::{concatenate, get_array};
use crate::{Element, OpaqueRecord, OperatorIndex, Share, THRESHOLD, compute_digest};

/// The bytes at the start of the envelope's nonce that hold the commitment.
pub(crate) const COMMITMENT_LENGTH: usize = 20;
/// Begins the nonce of a credential with a commitment. A random nonce has it with probability 2^-40.
const NONCE_PREFIX: &[u8; 5] = b"deal1";
const GENERATOR_TAG: &[u8] = b"splitpass-v5 commitment-generator";
/// The operators whose share commitments represent a dealing.
const FIRST_OPERATORS: [OperatorIndex; THRESHOLD] = {
    let [first, second, third, ..] = OperatorIndex::ALL;
    [first, second, third]
};

/// The share commitments of operators 1 to 3, which determine those of the other two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealingCommitment([Element; THRESHOLD]);

/// Returns `k_i*G + z_i*H` for each of `shares`. Nobody knows the discrete logarithm of `H`.
pub fn commit_to_shares(shares: &[&Share]) -> Vec<Element> {
    let mut batch = GroupBatch::with_capacity(2 * shares.len());
    let generator = batch.add_base(Base::Uniform(expand_messages(&[[&[], &[]]], GENERATOR_TAG)[0]));
    for share in shares {
        batch.add_sum(&[(&share.key, GroupBatch::GENERATOR), (&share.zero, generator)]);
    }
    batch.compute().iter().map(|sum| Element(sum.expect("a hashed base is valid"))).collect()
}

impl OpaqueRecord {
    /// Returns whether the client committed to its shares. Those of earlier releases do not.
    pub fn has_commitment(&self) -> bool {
        self.0[RECORD_ENVELOPE..].starts_with(NONCE_PREFIX)
    }
}

impl DealingCommitment {
    /// Commits to the dealing in which each operator gets the result of `compute_share`.
    pub(crate) fn new(compute_share: impl Fn(OperatorIndex) -> Share) -> Self {
        let commitments = commit_to_shares(&FIRST_OPERATORS.map(compute_share).each_ref());
        Self(std::array::from_fn(|offset| commitments[offset]))
    }

    /// Returns the dealing that `record` commits to, if three of `commitments` belong to it.
    pub fn find(record: &OpaqueRecord, commitments: &[(OperatorIndex, Element)]) -> Option<Self> {
        let count = commitments.len();
        let pairs = (0..count).flat_map(|last| (0..last).map(move |middle| (middle, last)));
        let mut sets = pairs.flat_map(|(middle, last)| {
            (0..middle).map(move |first| [first, middle, last].map(|index| commitments[index]))
        });
        sets.find_map(|set| {
            let [first, second, third] = FIRST_OPERATORS.map(|it| interpolate_commitments(set, it));
            Some(Self([first?, second?, third?])).filter(|dealing| dealing.is_in_record(record))
        })
    }

    /// Returns the commitment to the share of `operator`, if `record` commits to this dealing.
    pub fn get_share_commitment(
        &self,
        record: &OpaqueRecord,
        operator: OperatorIndex,
    ) -> Option<Element> {
        let set = FIRST_OPERATORS.map(|it| (it, self.0[it.to_offset()]));
        self.is_in_record(record).then(|| interpolate_commitments(set, operator))?
    }

    /// Returns the start of the envelope's nonce. Its digest must resist only second preimages: a client
    /// that finds a collision harms its own credential.
    pub(crate) fn compute_nonce_start(&self) -> [u8; COMMITMENT_LENGTH] {
        let digest =
            compute_digest("splitpass-v5 commitment", &self.0.each_ref().map(|it| &it.0[..]));
        concatenate(&[NONCE_PREFIX, &digest.0[..COMMITMENT_LENGTH - NONCE_PREFIX.len()]])
    }

    fn is_in_record(&self, record: &OpaqueRecord) -> bool {
        self.compute_nonce_start() == *get_array(&record.0, RECORD_ENVELOPE)
    }
}

/// Returns the commitment of `operator`, or `None` if it needs an element of `set` that is invalid.
fn interpolate_commitments(
    set: [(OperatorIndex, Element); THRESHOLD],
    operator: OperatorIndex,
) -> Option<Element> {
    if let Some((_, commitment)) = set.iter().find(|(member, _)| *member == operator) {
        return Some(*commitment);
    }
    let numerators = compute_lagrange_numerators(set.map(|(it, _)| it), operator.get()).ok()?;
    let inverse_denominator = Scalar::from(COMMON_DENOMINATOR).invert();
    let point = RistrettoPoint::optional_multiscalar_mul(
        numerators.map(|numerator| numerator * inverse_denominator),
        set.map(|(_, commitment)| CompressedRistretto(commitment.0).decompress()),
    )?;
    Some(Element(point.compress().0))
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;

    use super::*;
    use crate::{Dealer, NewCredential, StretchedOutput};

    fn deal_credential(seed: u64) -> NewCredential {
        let dealer = Dealer::new(b"password", &mut ChaCha8Rng::seed_from_u64(seed)).unwrap();
        dealer.finish(&StretchedOutput::from_bytes(&[0; 64]), &[0; 32])
    }

    fn list_commitments(credential: &NewCredential) -> Vec<(OperatorIndex, Element)> {
        std::iter::zip(OperatorIndex::ALL, commit_to_shares(&credential.shares.each_ref()))
            .collect()
    }

    #[test]
    fn any_three_correct_commitments_give_all_five_and_fewer_give_none() {
        let (credential, other) = (deal_credential(0), list_commitments(&deal_credential(1)));
        let (record, expected) = (&credential.record, list_commitments(&credential));
        assert!(record.has_commitment());
        for selection in 0..32_u8 {
            // Operator 1's wrong commitment is no element.
            let select = |offset: usize| match (selection >> offset & 1, offset) {
                (1, _) => expected[offset],
                (_, 0) => (expected[0].0, Element([0xff; 32])),
                _ => other[offset],
            };
            let dealing = DealingCommitment::find(record, &Vec::from_iter((0..5).map(select)));
            assert_eq!(dealing.is_some(), selection.count_ones() >= 3, "{selection:#b}");
            for (dealing, (operator, commitment)) in dealing.iter().cycle().zip(&expected) {
                assert_eq!(dealing.get_share_commitment(record, *operator), Some(*commitment));
            }
        }
    }

    #[test]
    fn commitment_binds_its_record_and_both_scalars_of_a_share() {
        let credential = deal_credential(0);
        let commitments = list_commitments(&credential);
        let dealing = DealingCommitment::find(&credential.record, &commitments).unwrap();
        let (operator, commitment) = commitments[0];
        assert_eq!(dealing.get_share_commitment(&deal_credential(1).record, operator), None);
        let Share { key, zero } = credential.shares[0];
        for (key_shift, zero_shift) in [(1_u8, 0_u8), (0, 1), (1, 1)] {
            let (key, zero) = (key + Scalar::from(key_shift), zero - Scalar::from(zero_shift));
            assert_ne!(commit_to_shares(&[&Share { key, zero }]), [commitment]);
        }
    }

    /// Stored credentials depend on these bytes.
    #[test]
    fn nonce_of_a_fixed_dealing_is_unchanged() {
        let dealing = DealingCommitment::new(|operator| Share {
            key: Scalar::from(operator.get()),
            zero: Scalar::from(2 * operator.get()),
        });
        assert_eq!(
            hex::encode(dealing.compute_nonce_start()),
            "6465616c316a42f0e4af4002b3b0b8342d85ea3c"
        );
    }
}
