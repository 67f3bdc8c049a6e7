//! Other operators' shares, which a node stores for them beside a record and cannot decrypt.
//!
//! A record's sealed share is useless once its key is erased or replaced. Its copy takes over.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{Digest, PublicSealingKey, SealingKey, Share, SymmetricKey, Zeroizing};
use splitpass_protocol::cluster::OperatorKeys;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::{AccountId, OperatorIndex};

/// The nonce, the share, its `is_verified` flag and the tag.
const CIPHERTEXT_LENGTH: usize = SymmetricKey::NONCE_LENGTH + Share::LENGTH + 1 + 16;

/// The first bytes of a public HPKE key. A key epoch would not do, because a superseded branch of
/// `cluster.json` can have another key under the same epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct KeyId([u8; 8]);

/// One operator's share of one state, under a key that only this operator can derive.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareCopy {
    pub(crate) key_id: KeyId,
    ciphertext: [u8; CIPHERTEXT_LENGTH],
}

/// The copies of one record, by their owner.
pub(crate) type ShareCopies = BTreeMap<OperatorIndex, ShareCopy>;

/// Encrypts and decrypts an operator's copies.
///
/// It derives from a private HPKE key, so `rotate erase` voids the copies in every stolen backup. It is
/// symmetric, so no holder can forge a copy. It also derives from the storage key, which a successor
/// never shares with a former operator.
pub(crate) struct CopyKey {
    pub(crate) id: KeyId,
    key: SymmetricKey,
}

/// Names one dealing of shares.
///
/// The digest of a credential would not: it covers only the header, which a later write can repeat
/// with other shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateId {
    /// The account.
    pub account: AccountId,
    /// The digest of its [`super::AccountState`].
    pub digest: Digest,
}

impl KeyId {
    pub(crate) fn new(key: &PublicSealingKey) -> Self {
        Self(std::array::from_fn(|offset| key.0[offset]))
    }
}

impl CopyKey {
    pub(crate) fn derive(keys: &OperatorKeys, sealing_key: &SealingKey) -> Self {
        let seed = sealing_key.expose_seed();
        let key = keys.get_storage_key().derive("splitpass/6/share-copy", &[seed]);
        Self { id: KeyId::new(&sealing_key.get_public_key()), key }
    }

    /// `nonce` must be random.
    pub(crate) fn encrypt_share(
        &self,
        id: &StateId,
        (share, is_verified): (&Share, bool),
        nonce: &[u8; SymmetricKey::NONCE_LENGTH],
    ) -> ShareCopy {
        let plaintext = Zeroizing::new([&share.to_bytes()[..], &[is_verified.into()]].concat());
        let bytes = [&nonce[..], &self.key.encrypt_with_nonce(nonce, &encode(id), &plaintext)];
        let ciphertext = bytes.concat().try_into().expect("the plaintext has a fixed length");
        ShareCopy { key_id: self.id, ciphertext }
    }

    /// Reverses [`Self::encrypt_share`]. Returns `None` for a copy of any other state or key.
    pub(crate) fn decrypt_share(&self, id: &StateId, copy: &ShareCopy) -> Option<(Share, bool)> {
        let plaintext = self.key.decrypt(&encode(id), &copy.ciphertext).ok()?;
        let (share, flag) = plaintext.split_first_chunk()?;
        Some((Share::from_bytes(share).ok()?, flag == [1]))
    }
}
