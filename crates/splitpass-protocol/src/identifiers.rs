//! Identifiers of clusters, accounts, attempts, partitions and nodes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use splitpass_crypto::{Element, compute_digest, define_byte_array};

define_byte_array!(
    /// The hash of the first version of `cluster.json`.
    ClusterId, 32
);
define_byte_array!(
    /// The hash of a normalized username, which is all that operators see of it.
    AccountId, 32
);
define_byte_array!(
    /// The hash of a blinded element, shared by all retries of one login.
    AttemptId, 32
);
define_byte_array!(
    /// The identity that applications see. A username gets a new one at each registration.
    Subject, 16
);
define_byte_array!(
    /// A node's reference to a handshake between start and finish.
    HandshakeId, 16
);
define_byte_array!(
    /// An application's challenge for one login.
    Nonce, 32
);

/// A contiguous range of account identifiers: the unit that a shard map assigns to a node.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Partition(pub u16);

/// A node's number within its operator, starting at 1.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct NodeId(pub u16);

impl AccountId {
    const DOMAIN: &str = "splitpass/1/account";

    /// Hashes `normalized_username`, which must already be in UsernameCaseMapped form.
    pub fn derive(cluster_id: &ClusterId, normalized_username: &str) -> Self {
        Self(compute_digest(Self::DOMAIN, &[&cluster_id.0, normalized_username.as_bytes()]).0)
    }

    /// Equals [`Self::derive`] for each of `normalized_usernames`, but is faster.
    pub fn derive_all(
        cluster_id: &ClusterId,
        normalized_usernames: impl Iterator<Item = String>,
    ) -> Vec<Self> {
        let inputs = normalized_usernames
            .map(|it| [Self::DOMAIN.as_bytes(), &[0], &cluster_id.0, it.as_bytes()].concat());
        let digests = splitpass_crypto::compute_digests(&Vec::from_iter(inputs));
        digests.into_iter().map(|digest| Self(digest.0)).collect()
    }

    /// Returns the partition. Partitions ascend with the identifier's first two bytes.
    pub fn get_partition(&self, partition_count: u16) -> Partition {
        let prefix = u32::from(u16::from_be_bytes([self.0[0], self.0[1]]));
        Partition(((prefix * u32::from(partition_count)) >> 16) as u16)
    }
}

impl HandshakeId {
    /// Earlier releases draw all bytes at random, and cannot decode a finish with a signature.
    const SIGNATURE_SUFFIX: [u8; 4] = *b"sig5";
    /// Release 0.4.1 has random bytes before its suffix, and cannot decode a request for the account key.
    const SUFFIX: [u8; 8] = *b"key8sig5";

    /// Returns this identifier, changed so that [`Self::accepts_signature`] and
    /// [`Self::accepts_key_access`] hold.
    #[must_use]
    pub fn mark_extensions(mut self) -> Self {
        self.0[8..].copy_from_slice(&Self::SUFFIX);
        self
    }

    /// Returns whether the handshake's finish may have a [`crate::message::FinishRequest::account_key`].
    pub fn accepts_key_access(&self) -> bool {
        self.0.ends_with(&Self::SUFFIX)
    }

    /// Returns whether the handshake's finish may have a [`crate::message::FinishRequest::signature`].
    pub fn accepts_signature(&self) -> bool {
        self.0.ends_with(&Self::SIGNATURE_SUFFIX)
    }
}

impl AttemptId {
    /// Hashes the blinded element of a login.
    pub fn derive(cluster_id: &ClusterId, account: &AccountId, blinded_element: &Element) -> Self {
        Self(
            compute_digest("splitpass/1/attempt", &[&cluster_id.0, &account.0, &blinded_element.0])
                .0,
        )
    }

    /// Returns whether this attempt is among the one in `refresh_interval` that refresh a credential.
    /// A shorter interval selects a superset, so that clients and operators agree.
    pub fn is_selected_for_refresh(&self, refresh_interval: u32) -> bool {
        let [.., a, b, c, d] = self.0;
        u32::from_be_bytes([a, b, c, d]).checked_mul(refresh_interval).is_some()
    }
}

impl Partition {
    /// Returns the lowest and the highest account identifier in this partition.
    ///
    /// The partition must be below `partition_count`.
    pub fn get_account_range(self, partition_count: u16) -> std::ops::RangeInclusive<AccountId> {
        let get_first_prefix = |index: u64| (index << 16).div_ceil(u64::from(partition_count));
        let build_account = |prefix: u64, fill: u8| {
            let mut account = [fill; 32];
            account[..2].copy_from_slice(&(prefix as u16).to_be_bytes());
            AccountId(account)
        };
        let index = u64::from(self.0);
        build_account(get_first_prefix(index), 0)
            ..=build_account(get_first_prefix(index + 1) - 1, 0xff)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn account_ranges_cover_exactly_their_partitions() {
        for partition_count in [1, 3, 1024, u16::MAX] {
            for partition in (0..partition_count).map(Partition) {
                let range = partition.get_account_range(partition_count);
                assert_eq!(range.start().get_partition(partition_count), partition);
                assert_eq!(range.end().get_partition(partition_count), partition);
            }
            let last_range = Partition(partition_count - 1).get_account_range(partition_count);
            assert_eq!(*last_range.end(), AccountId([0xff; 32]));
        }
    }
}
