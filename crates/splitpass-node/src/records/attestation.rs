//! Attestations, with which three operators spare a copying node the verification of certificates.
//!
//! A node stores only certified records, and one of three operators is honest. Forging three
//! attestations takes three active signing keys, and those could sign any certificate.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::Digest;
use splitpass_protocol::encoding::{hash_with_domain, read_bounded_vec};
use splitpass_protocol::{AccountId, implement_signable};

use super::adoption::CHUNK_SIZE;
use super::{Certificate, Record};

/// Covers a page of 1,024 records.
const MAX_DIGEST_COUNT: usize = 32;

/// The statement that the signer stores a page of records: one digest for each 32 of them, so that a
/// record that changes or has another certificate leaves the rest of the page attested.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation(#[borsh(deserialize_with = "read_digests")] pub Vec<Digest>);

/// Determines every byte of a [`Record`].
#[derive(BorshSerialize)]
pub(crate) struct AttestedRecord {
    pub(super) account: AccountId,
    pub(super) state_digest: Digest,
    pub(super) write_certificate: Option<Certificate>,
    pub(super) abort_certificate: Option<Certificate>,
}

implement_signable!(Attestation, "splitpass/7/attestation");

impl Attestation {
    /// Returns the attestation of a page of `records`.
    pub fn from_records(records: &[Record]) -> Self {
        let page = records.iter().map(|it| AttestedRecord::new(it, it.state.compute_digest()));
        Self::from_page(&Vec::from_iter(page))
    }

    pub(crate) fn from_page(page: &[AttestedRecord]) -> Self {
        Self(page.chunks(CHUNK_SIZE).map(compute_chunk_digest).collect())
    }
}

impl AttestedRecord {
    pub(super) fn new(record: &Record, state_digest: Digest) -> Self {
        let Record { account, state: _, write_certificate, abort_certificate } = *record;
        Self { account, state_digest, write_certificate, abort_certificate }
    }
}

pub(super) fn compute_chunk_digest(chunk: &[AttestedRecord]) -> Digest {
    hash_with_domain("splitpass/7/attested-records", &chunk)
}

fn read_digests(reader: &mut impl std::io::Read) -> std::io::Result<Vec<Digest>> {
    read_bounded_vec::<MAX_DIGEST_COUNT, _>(reader)
}
