//! The part of a committed record that a login reads, with this operator's share.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{Digest, PublicSigningKey, Share, compute_digest};
use splitpass_protocol::account::{Credential, CredentialHeader};
use splitpass_protocol::cluster::OperatorKeys;
use splitpass_protocol::context::build_share_context;
use splitpass_protocol::encoding::{read_extension, write_extension};
use splitpass_protocol::{AccountId, ClusterId, Subject};

use super::History;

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
    /// This operator's share under its storage key, or `None` if the sealed share did not open.
    pub encrypted_share: Option<Vec<u8>>,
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

/// Opens each credential's share for the operator of `keys` and encrypts it under the storage key.
///
/// The result is `None` for an absent credential, and for a share that does not open.
pub(crate) fn reencrypt_shares(
    cluster_id: &ClusterId,
    keys: &OperatorKeys,
    credentials: &[(&AccountId, Option<&Credential>)],
) -> Vec<Option<Vec<u8>>> {
    let (operator, offset) = (keys.get_operator(), keys.get_operator().to_offset());
    let mut batches = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for (index, (account, credential)) in credentials.iter().enumerate() {
        let Some(Credential { header, sealed_shares, .. }) = credential else { continue };
        let digest = header.compute_digest();
        let (jobs, outputs) = batches.entry(header.key_epochs[offset]).or_default();
        jobs.push((
            build_share_context(cluster_id, account, operator, &digest),
            &sealed_shares[offset],
        ));
        outputs.push((index, build_associated_data(account, &digest)));
    }
    let mut encrypted_shares = vec![None; credentials.len()];
    for (key_epoch, (jobs, outputs)) in batches {
        let Some(sealing_key) = keys.get_sealing_key(key_epoch) else { continue };
        let shares = sealing_key.open_shares(&jobs);
        for (((context, sealed_share), (index, associated_data)), share) in
            jobs.iter().zip(outputs).zip(&shares)
        {
            encrypted_shares[index] = share.as_ref().ok().and_then(|share| {
                // The context and the sealed share determine the plaintext, so equal nonces have
                // equal inputs.
                let nonce = compute_digest("splitpass/1/share-nonce", &[&sealed_share.0, context]);
                let (nonce, key) = (nonce.0.first_chunk()?, keys.get_storage_key());
                let ciphertext =
                    key.encrypt_with_nonce(nonce, &associated_data, &*share.to_bytes());
                Some([&nonce[..], &ciphertext].concat())
            });
        }
    }
    encrypted_shares
}

/// Binds an encrypted share to its row, so that a copy in another row does not decrypt.
fn build_associated_data(account: &AccountId, credential_digest: &Digest) -> [u8; 64] {
    let mut associated_data = [0; 64];
    associated_data[..32].copy_from_slice(&account.0);
    associated_data[32..].copy_from_slice(&credential_digest.0);
    associated_data
}
