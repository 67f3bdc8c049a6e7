//! Giving an operator its own shares back, from the others' and without revealing those.
//!
//! Each helper sends a masked Lagrange term for every set of three that it is in, and the requester adds
//! the terms of each set. Both sides check their shares against the credential's
//! [`crate::DealingCommitment`]. If it has none, four helpers first prove that random combinations of
//! their shares lie on one polynomial, and the requester compares the four sums.

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::share::{COMMON_DENOMINATOR, compute_lagrange_numerators};
use crate::{
    CryptoError, Digest, Element, ExchangeKey, OperatorIndex, Share, SymmetricKey, THRESHOLD,
    commit_to_shares,
};

/// The recovery of one list of shares.
pub struct ShareRecovery {
    context: Digest,
    helpers: Vec<OperatorIndex>,
    /// The subsets of three helpers, each with its Lagrange numerators at the requester's index.
    sets: Vec<(HelperSet, [Scalar; THRESHOLD])>,
    inverse_denominator: Scalar,
}

/// A helper's combination of its key shares times the generator, with a Schnorr proof of that scalar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareProof {
    commitment: Element,
    nonce_commitment: Element,
    response: [u8; 32],
}

/// Another helper, and the secret from which the two derive their masks.
pub struct PairKey(OperatorIndex, SymmetricKey);

/// For each set that a helper is in: its numerator, and its two masks with whether each is added.
pub struct TermWriter(Vec<(Scalar, Vec<(bool, ScalarStream)>)>);

/// Three helpers in ascending order.
pub type HelperSet = [OperatorIndex; THRESHOLD];

/// Uniform scalars from a ChaCha20 key stream.
struct ScalarStream(ChaCha20);

impl ShareRecovery {
    /// The helpers are the other operators except `absent`, which must not be `requester`.
    ///
    /// `context` determines the masks. It must bind the other two arguments, the helpers' public keys
    /// and each dealing in the list.
    pub fn new(context: Digest, requester: OperatorIndex, absent: Option<OperatorIndex>) -> Self {
        let list_peers = |omitted| -> Vec<_> {
            requester.iter_peers().filter(|peer| Some(*peer) != omitted).collect()
        };
        let sets = requester.iter_peers().filter(|peer| absent.is_none_or(|it| it == *peer));
        let sets = sets.map(|omitted| {
            let set = list_peers(Some(omitted)).try_into().expect("three peers remain");
            (set, compute_lagrange_numerators(set, requester.get()).expect("peers are distinct"))
        });
        let inverse_denominator = Scalar::from(COMMON_DENOMINATOR).invert();
        Self { context, helpers: list_peers(absent), sets: sets.collect(), inverse_denominator }
    }

    /// Returns the helpers in ascending order.
    pub fn get_helpers(&self) -> &[OperatorIndex] {
        &self.helpers
    }

    /// Returns the proof of `helper`, whose shares of the whole list are `shares`.
    pub fn prove_shares(&self, helper: OperatorIndex, shares: &[Share]) -> ShareProof {
        let mut weights = self.create_stream("splitpass-v3 recovery-weights", &[]);
        let mut secret = Zeroizing::new(Scalar::ZERO);
        shares.iter().for_each(|share| *secret += weights.draw_scalar() * share.key);
        let parts = [&[helper.get()][..], secret.as_bytes()];
        let nonce =
            Zeroizing::new(self.create_stream("splitpass-v3 recovery-nonce", &parts).draw_scalar());
        let [commitment, nonce_commitment] =
            [&secret, &nonce].map(|scalar| Element(RistrettoPoint::mul_base(scalar).compress().0));
        let challenge = self.compute_challenge(helper, &commitment, &nonce_commitment);
        ShareProof {
            commitment,
            nonce_commitment,
            response: (*nonce + challenge * *secret).to_bytes(),
        }
    }

    /// Returns whether each of `proofs`, in the helpers' order, is valid, and there are four that commit to
    /// shares of the same keys. Any three values lie on one polynomial, so three prove nothing.
    pub fn verify_proofs(&self, proofs: &[ShareProof]) -> bool {
        let verify = |(helper, proof): (&OperatorIndex, &ShareProof)| {
            let point = CompressedRistretto(proof.commitment.0).decompress()?;
            let response = Option::from(Scalar::from_canonical_bytes(proof.response))?;
            let challenge =
                self.compute_challenge(*helper, &proof.commitment, &proof.nonce_commitment);
            let nonce_point =
                RistrettoPoint::vartime_double_scalar_mul_basepoint(&-challenge, &point, &response);
            (nonce_point.compress().0 == proof.nonce_commitment.0).then_some(point)
        };
        let points: Option<Vec<_>> = std::iter::zip(&self.helpers, proofs).map(verify).collect();
        match (points.as_deref(), &self.helpers[..]) {
            (Some([points @ .., fourth_point]), &[first, second, third, fourth])
                if proofs.len() == 4 =>
            {
                compute_lagrange_numerators([first, second, third], fourth.get()).is_ok_and(
                    |numerators| {
                        std::iter::zip(numerators, points)
                            .map(|(it, point)| it * point)
                            .sum::<RistrettoPoint>()
                            == Scalar::from(COMMON_DENOMINATOR) * fourth_point
                    },
                )
            }
            _ => false,
        }
    }

    /// Returns the length of one helper's terms for one share.
    pub fn get_terms_length(&self) -> usize {
        Share::LENGTH * self.sets.len().min(THRESHOLD)
    }

    /// Returns the secrets that `helper`, whose key is `own_key`, has in common with each other helper.
    pub fn derive_pair_keys(
        &self,
        helper: OperatorIndex,
        own_key: &ExchangeKey,
        get_public_key: impl Fn(OperatorIndex) -> Element,
    ) -> Result<Vec<PairKey>, CryptoError> {
        let others = self.helpers.iter().copied().filter(|other| *other != helper);
        others
            .map(|other| Ok(PairKey(other, own_key.diffie_hellman(&get_public_key(other))?)))
            .collect()
    }

    /// Prepares the terms of `helper`, with the result of [`Self::derive_pair_keys`].
    ///
    /// The helper must have checked its shares, against their commitments or with
    /// [`Self::verify_proofs`], and send the terms only to the requester.
    pub fn create_term_writer(&self, helper: OperatorIndex, pair_keys: &[PairKey]) -> TermWriter {
        let terms = self.iter_terms(helper).map(|(set_index, numerator)| {
            let set = self.sets[set_index].0;
            let masks = pair_keys.iter().filter(|PairKey(other, _)| set.contains(other));
            let masks = masks.map(|PairKey(other, pair_key)| {
                // An operator can list another one's public key, so the pair's key does not name it.
                let pair = [helper.min(*other), helper.max(*other)].map(OperatorIndex::get);
                let parts = [&self.context.0[..], &set.map(OperatorIndex::get), &pair];
                let seed = pair_key.derive("splitpass-v3 recovery-mask", &parts);
                (helper < *other, ScalarStream::new(seed.expose_secret()))
            });
            (numerator, masks.collect())
        });
        TermWriter(terms.collect())
    }

    /// Returns the requester's share from each helper's terms for it, in the helpers' order, or
    /// `None` if a term is malformed or two sets give different shares.
    ///
    /// A helper is in three of the four sets, so a majority would prove nothing.
    pub fn combine_terms(&self, terms: &[&[u8]]) -> Option<Share> {
        if terms.len() != self.helpers.len() {
            return None;
        }
        let sums = self.sum_sets(&Vec::from_iter(terms.iter().copied().map(Some)));
        let mut shares = sums.into_iter().map(|(_, share)| share);
        let first = shares.next()??;
        shares.all(|share| share.is_some_and(|it| is_equal(&it, &first))).then_some(first)
    }

    /// Returns the share with `commitment` if any set gives it, and the sets that give another value.
    ///
    /// `terms` are in the helpers' order, with `None` for a helper that sent none.
    pub fn combine_committed_terms(
        &self,
        terms: &[Option<&[u8]>],
        commitment: &Element,
    ) -> (Option<Share>, Vec<HelperSet>) {
        let (mut result, mut failed_sets) = (None, Vec::new());
        for (set, share) in self.sum_sets(terms) {
            let share = share.filter(|share| match &result {
                Some(expected) => is_equal(share, expected),
                None => commit_to_shares(&[share]) == [*commitment],
            });
            match share {
                Some(share) => result = Some(share),
                None => failed_sets.push(set),
            }
        }
        (result, failed_sets)
    }

    /// Returns each set whose members all have `terms`, with its sum unless a term is malformed.
    fn sum_sets(&self, terms: &[Option<&[u8]>]) -> Vec<(HelperSet, Option<Share>)> {
        let get_terms = |helper| *terms.get(self.helpers.iter().position(|it| *it == helper)?)?;
        let sum_set = |set_index, set: HelperSet| {
            let mut sum = Share { key: Scalar::ZERO, zero: Scalar::ZERO };
            for helper in set {
                let index = self.iter_terms(helper).position(|(it, _)| it == set_index)?;
                let term = Share::from_bytes(get_terms(helper)?.as_chunks().0.get(index)?).ok()?;
                sum.key += term.key * self.inverse_denominator;
                sum.zero += term.zero * self.inverse_denominator;
            }
            Some(sum)
        };
        // A reallocation would leave copies of the share in freed memory.
        let mut sums = Vec::with_capacity(self.sets.len());
        for (set_index, (set, _)) in self.sets.iter().enumerate() {
            if set.iter().all(|helper| get_terms(*helper).is_some()) {
                sums.push((*set, sum_set(set_index, *set)));
            }
        }
        sums
    }

    /// Iterates over the index of each set that `helper` is in, with its numerator there.
    fn iter_terms(&self, helper: OperatorIndex) -> impl Iterator<Item = (usize, Scalar)> {
        self.sets.iter().enumerate().filter_map(move |(set_index, (set, numerators))| {
            Some((set_index, numerators[set.iter().position(|member| *member == helper)?]))
        })
    }

    fn compute_challenge(
        &self,
        helper: OperatorIndex,
        commitment: &Element,
        nonce_commitment: &Element,
    ) -> Scalar {
        let parts = [&[helper.get()][..], &commitment.0, &nonce_commitment.0];
        self.create_stream("splitpass-v3 recovery-challenge", &parts).draw_scalar()
    }

    fn create_stream(&self, label: &str, parts: &[&[u8]]) -> ScalarStream {
        ScalarStream::new(
            SymmetricKey::from_bytes(&self.context.0).derive(label, parts).expose_secret(),
        )
    }
}

impl TermWriter {
    /// Appends the terms of `share`, the next one in the list, to `output`.
    pub fn write_terms(&mut self, share: &Share, output: &mut Vec<u8>) {
        for (numerator, masks) in &mut self.0 {
            let mut term = Share { key: *numerator * share.key, zero: *numerator * share.zero };
            for (is_added, stream) in masks {
                for scalar in [&mut term.key, &mut term.zero] {
                    let mask = stream.draw_scalar();
                    *scalar += if *is_added { mask } else { -mask };
                }
            }
            output.extend_from_slice(&*term.to_bytes());
        }
    }

    /// Passes over the next share in the list, and discards its masks.
    pub fn skip_share(&mut self) {
        let mut masks = Zeroizing::new(Vec::with_capacity(self.0.len() * Share::LENGTH));
        self.write_terms(&Share { key: Scalar::ZERO, zero: Scalar::ZERO }, &mut masks);
    }
}

fn is_equal(left: &Share, right: &Share) -> bool {
    (left.key.ct_eq(&right.key) & left.zero.ct_eq(&right.zero)).into()
}

impl ScalarStream {
    fn new(seed: &[u8; 32]) -> Self {
        Self(ChaCha20::new(seed.into(), &[0; 12].into()))
    }

    fn draw_scalar(&mut self) -> Scalar {
        let mut bytes = Zeroizing::new([0; 64]);
        self.0.apply_keystream(&mut *bytes);
        Scalar::from_bytes_mod_order_wide(&bytes)
    }
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng;

    use super::*;
    use crate::OPERATOR_COUNT;
    use crate::secret::draw_scalar;
    use crate::share::Polynomials;

    const OPERATORS: [OperatorIndex; OPERATOR_COUNT] = OperatorIndex::ALL;
    const CONTEXT: Digest = Digest([7; 32]);

    /// Each operator's key and its share of one credential.
    struct Fixture {
        keys: [ExchangeKey; OPERATOR_COUNT],
        shares: [Share; OPERATOR_COUNT],
    }

    impl Fixture {
        fn new(seed: u64) -> Self {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let polynomials = Polynomials(std::array::from_fn(|_| *draw_scalar(rng)));
            let keys = OPERATORS.map(|_| ExchangeKey::generate(rng));
            Self { keys, shares: OPERATORS.map(|operator| polynomials.compute_share(operator)) }
        }

        fn list_proofs(&self, recovery: &ShareRecovery) -> Vec<ShareProof> {
            let prove = |helper: &OperatorIndex| {
                recovery.prove_shares(*helper, &self.shares[helper.to_offset()..][..1])
            };
            recovery.helpers.iter().map(prove).collect()
        }

        fn list_terms(&self, recovery: &ShareRecovery) -> Vec<Vec<u8>> {
            let write = |helper: &OperatorIndex| {
                let get_public_key = |it: OperatorIndex| self.keys[it.to_offset()].get_public_key();
                let (key, mut terms) = (&self.keys[helper.to_offset()], Vec::new());
                let pair_keys = recovery.derive_pair_keys(*helper, key, get_public_key).unwrap();
                let mut writer = recovery.create_term_writer(*helper, &pair_keys);
                writer.write_terms(&self.shares[helper.to_offset()], &mut terms);
                assert_eq!(terms.len(), recovery.get_terms_length());
                // The list has the same share a second time.
                writer.write_terms(&self.shares[helper.to_offset()], &mut terms);
                terms
            };
            recovery.helpers.iter().map(write).collect()
        }
    }

    fn combine_terms(recovery: &ShareRecovery, terms: &[Vec<u8>]) -> Option<[u8; Share::LENGTH]> {
        let terms: Vec<_> = terms.iter().map(Vec::as_slice).collect();
        recovery.combine_terms(&terms).map(|share| *share.to_bytes())
    }

    #[test]
    fn every_operator_recovers_its_share_from_every_set_of_helpers() {
        let fixture = Fixture::new(0);
        let list_cases = |requester: OperatorIndex| {
            requester.iter_peers().map(Some).chain([None]).map(move |absent| (requester, absent))
        };
        for (requester, absent) in OPERATORS.into_iter().flat_map(list_cases) {
            let recovery = ShareRecovery::new(CONTEXT, requester, absent);
            assert_eq!(recovery.verify_proofs(&fixture.list_proofs(&recovery)), absent.is_none());
            let expected = *fixture.shares[requester.to_offset()].to_bytes();
            assert_eq!(combine_terms(&recovery, &fixture.list_terms(&recovery)), Some(expected));
        }
    }

    #[test]
    fn a_helper_that_shifts_any_of_its_terms_is_detected() {
        let (fixture, recovery) =
            (Fixture::new(0), ShareRecovery::new(CONTEXT, OPERATORS[4], None));
        // The selection 0b111 makes three of the four sets agree on one wrong share.
        for (liar, selection, offset) in (0..4).flat_map(|liar| {
            (1..8).flat_map(move |selection| [0, 32].map(|it| (liar, selection, it)))
        }) {
            let mut terms = fixture.list_terms(&recovery);
            for index in (0..THRESHOLD).filter(|index| selection >> index & 1 == 1) {
                let bytes =
                    terms[liar][index * Share::LENGTH + offset..].first_chunk_mut().unwrap();
                *bytes = (Scalar::from_bytes_mod_order(*bytes) + Scalar::ONE).to_bytes();
            }
            assert_eq!(combine_terms(&recovery, &terms), None, "{liar} {selection} {offset}");
        }
    }

    #[test]
    fn shares_of_two_dealings_fail_the_proof() {
        let recovery = ShareRecovery::new(CONTEXT, OPERATORS[4], None);
        for selection in 1..15 {
            let (mut fixture, other) = (Fixture::new(0), Fixture::new(1));
            for offset in (0..4).filter(|offset| selection >> offset & 1 == 1) {
                fixture.shares[offset] = other.shares[offset].clone();
            }
            assert!(!recovery.verify_proofs(&fixture.list_proofs(&recovery)), "{selection}");
        }
    }

    #[test]
    fn a_helper_cannot_derive_its_commitment_from_the_other_three() {
        let (fixture, recovery) =
            (Fixture::new(0), ShareRecovery::new(CONTEXT, OPERATORS[4], None));
        let mut proofs = fixture.list_proofs(&recovery);
        // This commitment is the one on the polynomial, but the helper knows only another scalar.
        let commitment = proofs[0].commitment;
        proofs[0] = ShareProof { commitment, ..Fixture::new(1).list_proofs(&recovery)[0] };
        assert!(!recovery.verify_proofs(&proofs));
        assert!(!recovery.verify_proofs(&fixture.list_proofs(&recovery)[..3]));
    }

    /// With shares of zero the terms are the masks. One that two terms have in common would cancel.
    #[test]
    fn no_mask_repeats_across_contexts_sets_and_positions_even_if_all_keys_are_equal() {
        let mut fixture = Fixture::new(0);
        fixture.keys = OPERATORS.map(|_| fixture.keys[0].clone());
        fixture.shares = OPERATORS.map(|_| Share { key: Scalar::ZERO, zero: Scalar::ZERO });
        let mut masks = std::collections::BTreeSet::from([Scalar::ZERO.to_bytes()]);
        for context in [CONTEXT, Digest([8; 32])] {
            for terms in fixture.list_terms(&ShareRecovery::new(context, OPERATORS[4], None)) {
                for mask in terms.as_chunks().0.iter().map(|it| Scalar::from_bytes_mod_order(*it)) {
                    assert!(masks.insert(mask.to_bytes()) && masks.insert((-mask).to_bytes()));
                }
            }
        }
    }
}
