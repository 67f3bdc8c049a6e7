//! The part of a committed record that a login reads, with this operator's share.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{Digest, PublicSigningKey, Share, SymmetricKey, compute_digests};
use splitpass_protocol::account::{Credential, CredentialHeader};
use splitpass_protocol::cluster::{Cluster, KeyPolicy, OperatorKeys};
use splitpass_protocol::context::build_share_context;
use splitpass_protocol::encoding::{read_extension, write_extension};
use splitpass_protocol::{AccountId, OperatorIndex, Subject};

use super::History;
use super::summary::ShareStatus;

/// The value in `Table::Logins`: what a login needs of a committed record.
#[derive(Clone, Debug, Default)]
pub struct LoginRecord {
    /// The committed version.
    pub version: u64,
    /// The `abort_count` of the next instance.
    pub abort_count: u32,
    /// As in [`super::AccountState`].
    pub history: Option<History>,
    /// `None` for a tombstone, or for an unused name with aborts.
    pub account: Option<LoginCredential>,
}

/// What a login needs of a registered account.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LoginCredential {
    /// Assigned at registration.
    pub subject: Subject,
    /// The version that last set the password.
    pub generation: u64,
    /// Verifies resets.
    pub recovery_key: PublicSigningKey,
    /// The shared part of the credential.
    pub header: CredentialHeader,
    /// The digest of `header`.
    pub credential_digest: Digest,
    /// This operator's share under its storage key, or `None` if the node lacks it.
    pub encrypted_share: Option<Vec<u8>>,
}

/// What a node has of its operator's share of one credential. See [`ShareStatus`].
#[derive(Clone)]
pub(crate) enum LocalShare {
    Held(EncryptedShare),
    Missing,
    Invalid,
    PossiblyInvalid,
}

/// What [`reencrypt_shares`] computes of one credential.
#[derive(Clone)]
pub(crate) struct OpenedCredential {
    pub(crate) share: LocalShare,
    pub(crate) credential_digest: Digest,
}

/// A share under its operator's storage key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct EncryptedShare {
    /// As in [`LoginCredential::encrypted_share`].
    pub ciphertext: Vec<u8>,
    /// False if it derives from a recovery with only three helpers.
    pub is_verified: bool,
}

impl BorshSerialize for LoginRecord {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.version, self.abort_count).serialize(writer)?;
        write_extension(writer, &self.history, &self.account)
    }
}

impl BorshDeserialize for LoginRecord {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (version, abort_count) = BorshDeserialize::deserialize_reader(reader)?;
        let (history, account) = read_extension(reader)?;
        Ok(Self { version, abort_count, history, account })
    }
}

impl LoginCredential {
    /// Returns this operator's share, or `None` if it is missing or does not decrypt.
    pub fn decrypt_share(&self, keys: &OperatorKeys, account: &AccountId) -> Option<Share> {
        let associated_data = build_associated_data(account, &self.credential_digest);
        let ciphertext = self.encrypted_share.as_ref()?;
        let plaintext = keys.get_storage_key().decrypt(&associated_data, ciphertext).ok()?;
        Share::from_bytes(plaintext.as_slice().try_into().ok()?).ok()
    }
}

impl EncryptedShare {
    /// Encrypts a verified `share`. One `nonce` must never have two different shares.
    pub(crate) fn encrypt(
        keys: &OperatorKeys,
        account: &AccountId,
        credential_digest: &Digest,
        share: &Share,
        nonce: &[u8; SymmetricKey::NONCE_LENGTH],
    ) -> Self {
        let associated_data = build_associated_data(account, credential_digest);
        let key = keys.get_storage_key();
        let ciphertext = key.encrypt_with_nonce(nonce, &associated_data, &*share.to_bytes());
        Self { ciphertext: [&nonce[..], &ciphertext].concat(), is_verified: true }
    }

    /// Returns the share in the rows of one record, whose status is `status`.
    pub(crate) fn from_rows(status: Option<ShareStatus>, login: LoginRecord) -> Option<Self> {
        let is_verified = matches!(status, Some(ShareStatus::Opened { .. }));
        Some(Self { ciphertext: login.account?.encrypted_share?, is_verified })
    }
}

impl LocalShare {
    /// Returns what a share is if it is sealed to `key_epoch` and `keys` do not open it.
    ///
    /// The client is at fault only if it named an epoch that does not exist, or the node has the
    /// listed key. A key from a superseded branch of `cluster.json` can have the same epoch.
    pub(crate) fn from_failure(cluster: &Cluster, keys: &OperatorKeys, key_epoch: u32) -> Self {
        let entry = cluster.get_operator(keys.get_operator());
        let listed_keys = entry.get_keys(key_epoch, KeyPolicy::Listed).ok();
        let has_listed_key = (keys.get_sealing_key(key_epoch).zip(listed_keys))
            .is_some_and(|(key, listed)| key.get_public_key() == listed.sealing_key);
        let is_invalid = has_listed_key || key_epoch > entry.get_newest_key_epoch();
        if is_invalid { Self::Invalid } else { Self::Missing }
    }

    pub(super) fn get_status(
        &self,
        header: &CredentialHeader,
        operator: OperatorIndex,
    ) -> ShareStatus {
        let key_epoch = header.key_epochs[operator.to_offset()];
        match self {
            Self::Held(share) if share.is_verified => ShareStatus::Opened { key_epoch },
            Self::Held(_) => ShareStatus::Unverified { key_epoch },
            Self::Missing => ShareStatus::Unreadable,
            Self::Invalid => ShareStatus::Invalid,
            Self::PossiblyInvalid => ShareStatus::PossiblyInvalid,
        }
    }

    pub(super) fn into_ciphertext(self) -> Option<Vec<u8>> {
        match self {
            Self::Held(share) => Some(share.ciphertext),
            Self::Missing | Self::Invalid | Self::PossiblyInvalid => None,
        }
    }
}

/// Opens each credential's share for the operator of `keys` and encrypts it under the storage key.
///
/// An absent credential gets [`LocalShare::Missing`] and a digest of zeros.
pub(crate) fn reencrypt_shares(
    cluster: &Cluster,
    keys: &OperatorKeys,
    credentials: &[(&AccountId, Option<&Credential>)],
) -> Vec<OpenedCredential> {
    let (operator, offset) = (keys.get_operator(), keys.get_operator().to_offset());
    let mut batches = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    let present = (credentials.iter().enumerate())
        .filter_map(|(index, (account, credential))| Some((index, *account, (*credential)?)));
    let digests = CredentialHeader::compute_digests(present.clone().map(|it| &it.2.header));
    for ((index, account, Credential { header, sealed_shares, .. }), digest) in present.zip(digests)
    {
        let (jobs, outputs) = batches.entry(header.key_epochs[offset]).or_default();
        jobs.push((
            build_share_context(cluster.get_id(), account, operator, &digest),
            &sealed_shares[offset],
        ));
        outputs.push((index, digest));
    }
    let absent =
        OpenedCredential { share: LocalShare::Missing, credential_digest: Digest([0; 32]) };
    let mut opened = vec![absent; credentials.len()];
    for (key_epoch, (jobs, outputs)) in batches {
        let key = keys.get_sealing_key(key_epoch);
        let mut shares = key.into_iter().flat_map(|key| key.open_shares(&jobs));
        // The context and the sealed share determine the plaintext, so equal nonces have equal inputs.
        let nonce_inputs = jobs.iter().map(|(context, sealed_share)| {
            [&b"splitpass/1/share-nonce\0"[..], &sealed_share.0, context].concat()
        });
        let hashes = compute_digests(&Vec::from_iter(nonce_inputs));
        for (hash, (index, digest)) in hashes.iter().zip(outputs) {
            opened[index].credential_digest = digest;
            opened[index].share = match shares.next() {
                Some(Ok(share)) => {
                    let nonce = std::array::from_fn(|offset| hash.0[offset]);
                    let account = credentials[index].0;
                    LocalShare::Held(EncryptedShare::encrypt(
                        keys, account, &digest, &share, &nonce,
                    ))
                }
                _ => LocalShare::from_failure(cluster, keys, key_epoch),
            };
        }
    }
    opened
}

/// Binds an encrypted share to its row, so that a copy in another row does not decrypt.
fn build_associated_data(account: &AccountId, credential_digest: &Digest) -> [u8; 64] {
    let mut associated_data = [0; 64];
    associated_data[..32].copy_from_slice(&account.0);
    associated_data[32..].copy_from_slice(&credential_digest.0);
    associated_data
}
