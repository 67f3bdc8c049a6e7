//! The digest file: a digest of each page in use, kept beside LMDB's file.
//!
//! LMDB cannot tell a page from an older version of it, whose rows have valid checksums too. The digests
//! can, they confirm the correction of a bit, and they identify the leaves whose parents are lost.
//!
//! The file has a header, and an entry at the offset of each page's number. It describes one
//! transaction, and is brought up to date before the next begins.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::store::Table;
use twox_hash::XxHash3_64;

use super::{DatabaseError, DatabaseState};
use crate::directory::open_file;

const FILE_NAME: &str = "digests";
pub(super) const ENTRY_BYTES: usize = 32;
/// The header replaces the entries of LMDB's two meta pages.
pub(super) const HEADER_BYTES: usize = 2 * ENTRY_BYTES;

pub(super) type Result<T> = std::result::Result<T, DatabaseError>;

pub(crate) struct DigestFile(pub(super) File);

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Header {
    /// Identifies the transaction that the entries describe.
    pub(super) meta_digest: u64,
    /// A copy of that transaction's state row.
    pub(super) state: Option<DatabaseState>,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Entry {
    pub(super) digest: PageDigest,
    pub(super) kind: PageKind,
}

/// Two sums over the hashes of a page's nodes, which verify the others if one node is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct PageDigest {
    sum: u64,
    /// Each hash is multiplied by its node's index.
    weighted_sum: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum PageKind {
    /// A branch, or a page of LMDB's own tables. Its nodes have no checksums.
    Index,
    /// A current leaf of this table.
    Leaf(Table),
    /// A replaced leaf, a leaf of the state table, or the first overflow page of a row.
    OtherRows,
}

impl PageDigest {
    /// Returns the digest of the encoded `nodes`.
    pub(super) fn compute(nodes: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        nodes.into_iter().zip(0_u64..).fold(Self::default(), |digest, (node, index)| {
            let hash = XxHash3_64::oneshot(node.as_ref());
            Self {
                sum: digest.sum.wrapping_add(hash),
                weighted_sum: digest.weighted_sum.wrapping_add(hash.wrapping_mul(index)),
            }
        })
    }

    /// Returns whether the pages of `self` and `other` differ in no node but the one at `index`.
    pub(super) fn matches_except(self, other: Self, index: usize) -> bool {
        self.weighted_sum.wrapping_sub(other.weighted_sum)
            == self.sum.wrapping_sub(other.sum).wrapping_mul(index as u64)
    }
}

impl DigestFile {
    /// Returns the path of the digest file in `directory`.
    pub(crate) fn build_path(directory: &Path) -> PathBuf {
        directory.join(FILE_NAME)
    }

    pub(super) fn open_or_create(directory: &Path) -> io::Result<Self> {
        open_file(&Self::build_path(directory)).map(Self)
    }

    /// Returns `None` if `directory` has no digest file, as before format version 6.
    pub(super) fn open_read_only(directory: &Path) -> io::Result<Option<Self>> {
        match File::open(Self::build_path(directory)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => Ok(Some(Self(file?))),
        }
    }

    pub(super) fn read_header(&self) -> io::Result<Option<Header>> {
        self.read_slot::<HEADER_BYTES, _>(0)
    }

    /// Returns `None` if the entry is missing or corrupt, which says nothing about its page.
    pub(super) fn read_entry(&self, number: u64) -> io::Result<Option<Entry>> {
        self.read_slot::<ENTRY_BYTES, _>(number)
    }

    fn read_slot<const N: usize, T: BorshDeserialize>(&self, number: u64) -> io::Result<Option<T>> {
        let mut bytes = [0; N];
        match self.0.read_exact_at(&mut bytes, number.saturating_mul(ENTRY_BYTES as u64)) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
            result => result?,
        }
        let (checksum, mut fields) = bytes.split_at(4);
        let is_valid = checksum == compute_checksum(number, fields);
        Ok(T::deserialize(&mut fields).ok().filter(|_| is_valid))
    }
}

pub(super) fn compute_checksum(number: u64, fields: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&number.to_le_bytes());
    hasher.update(fields);
    hasher.finalize().to_le_bytes()
}
