//! Descriptions of batched work, independent of the back end that executes it.

use std::ops::Range;

use curve25519_dalek::Scalar;
use zeroize::{Zeroize, Zeroizing};

use crate::PublicSealingKey;

/// A SHA-512 or HMAC-SHA-512 output.
pub(crate) type Hash = [u8; 64];

/// A ristretto255 element that terms multiply.
pub(crate) enum Base {
    /// A public encoding, which may be invalid.
    Encoded([u8; 32]),
    /// The input of the RFC 9496 element derivation function, which may be secret.
    Uniform(Hash),
}

/// Refers to a base of a [`GroupBatch`]; `None` is the generator.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct BaseIndex(pub(super) Option<usize>);

/// A secret scalar times a base.
pub(super) struct Term {
    pub(super) scalar: Scalar,
    pub(super) base: BaseIndex,
}

/// Independent sums of products. The number of terms and their bases' indices are public.
#[derive(Default)]
pub(crate) struct GroupBatch {
    pub(super) bases: Vec<Base>,
    pub(super) terms: Vec<Term>,
    pub(super) sums: Vec<Range<usize>>,
}

impl GroupBatch {
    pub(crate) const GENERATOR: BaseIndex = BaseIndex(None);

    /// Reserves room for `term_count` terms, so that no reallocation leaves a copy of a secret.
    pub(crate) fn with_capacity(term_count: usize) -> Self {
        Self {
            bases: Vec::with_capacity(term_count),
            terms: Vec::with_capacity(term_count),
            sums: Vec::with_capacity(term_count),
        }
    }

    pub(crate) fn add_base(&mut self, base: Base) -> BaseIndex {
        self.bases.push(base);
        BaseIndex(Some(self.bases.len() - 1))
    }

    /// Appends one output: the sum of `terms`, which is not empty.
    pub(crate) fn add_sum(&mut self, terms: &[(&Scalar, BaseIndex)]) {
        let start = self.terms.len();
        self.terms.extend(terms.iter().map(|&(scalar, base)| Term { scalar: *scalar, base }));
        self.sums.push(start..self.terms.len());
    }
}

impl Drop for GroupBatch {
    fn drop(&mut self) {
        self.terms.iter_mut().for_each(|term| term.scalar.zeroize());
        for base in &mut self.bases {
            if let Base::Uniform(bytes) = base {
                bytes.zeroize();
            }
        }
    }
}

/// Independent messages to hash. Their lengths are public.
pub(crate) struct Messages {
    bytes: Zeroizing<Vec<u8>>,
    ranges: Vec<Range<usize>>,
}

impl Messages {
    /// Builds one message per item. `visit_parts` passes the item's parts to its second argument.
    ///
    /// It runs twice per item, first to size the buffer: a reallocation would leave a copy.
    pub(crate) fn build<T>(
        items: impl IntoIterator<Item = T> + Clone,
        visit_parts: impl Fn(T, &mut dyn FnMut(&[&[u8]])),
    ) -> Self {
        let (mut byte_count, mut message_count) = (0, 0);
        for item in items.clone() {
            visit_parts(item, &mut |parts| {
                byte_count += parts.iter().map(|part| part.len()).sum::<usize>();
                message_count += 1;
            });
        }
        let mut bytes = Zeroizing::new(Vec::with_capacity(byte_count));
        let mut ranges = Vec::with_capacity(message_count);
        for item in items {
            visit_parts(item, &mut |parts| {
                let start = bytes.len();
                parts.iter().for_each(|part| bytes.extend_from_slice(part));
                ranges.push(start..bytes.len());
            });
        }
        Self { bytes, ranges }
    }

    pub(super) fn len(&self) -> usize {
        self.ranges.len()
    }

    pub(super) fn get(&self, index: usize) -> &[u8] {
        &self.bytes[self.ranges[index].clone()]
    }
}

/// One HPKE encryption in base mode.
pub(crate) struct SealJob<'a> {
    pub(crate) recipient: &'a PublicSealingKey,
    pub(crate) info: &'a [u8],
    pub(crate) associated_data: &'a [u8],
    pub(crate) plaintext: &'a [u8],
}

/// The sender's half of one HPKE key exchange in base mode.
pub(crate) struct EncapsulationJob<'a> {
    pub(crate) recipient: &'a PublicSealingKey,
    pub(crate) info: &'a [u8],
}

/// One HPKE decryption in base mode.
pub(crate) struct OpenJob<'a> {
    pub(crate) info: &'a [u8],
    pub(crate) associated_data: &'a [u8],
    pub(crate) encapsulated_key: &'a [u8; 32],
    pub(crate) ciphertext: &'a [u8],
}
