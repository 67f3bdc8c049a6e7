//! Credentials, the writes that install them, and the resulting account state.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{Digest, OpaqueRecord, PublicSigningKey, SealedShare, WrappedDeviceKey};

use crate::account_key::KeyUpdate;
use crate::cluster::Cluster;
use crate::encoding::{encode_with_domain, hash_with_domain};
use crate::ticket::Action;
use crate::{AccountId, OPERATOR_COUNT, Subject};

/// The number of the variant [`WriteValue::WithKey`].
const WITH_KEY_TAG: u8 = 8;
const CREDENTIAL_DOMAIN: &str = "splitpass/1/credential";

/// The part of a credential that is the same for all operators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CredentialHeader {
    /// The OPAQUE registration record.
    pub record: OpaqueRecord,
    /// Index into the cluster's Argon2 profiles.
    pub argon2_profile: u8,
    /// For each operator, the epoch of the HPKE key that its share is sealed to.
    pub key_epochs: [u32; OPERATOR_COUNT],
    /// Verifies requests for the reserved part of the guess limit.
    pub device_key: PublicSigningKey,
    /// The private half of `device_key`, which a successful login unwraps.
    pub wrapped_device_key: WrappedDeviceKey,
}

/// Everything that a password produces. Each operator stores all of it and opens one share.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    /// The shared part, whose digest the sealed shares are bound to.
    pub header: CredentialHeader,
    /// One share per operator.
    pub sealed_shares: [SealedShare; OPERATOR_COUNT],
}

/// The next version of an account, as a client proposes it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WriteValue {
    /// Creates the account under a new subject.
    Register {
        /// The first credential.
        credential: Credential,
        /// The public half of the key derived from the recovery code.
        recovery_key: PublicSigningKey,
    },
    /// Sets a new password.
    Change(Credential),
    /// Deals the same password again. The generation and the device key stay.
    Refresh(Credential),
    /// Sets a new password and a new recovery code without the old password.
    Reset {
        /// The new credential.
        credential: Credential,
        /// The public half of the key derived from the new recovery code.
        recovery_key: PublicSigningKey,
    },
    /// Leaves a tombstone. The random bytes distinguish competing deletions.
    Delete([u8; 16]),
    /// Sets a new recovery code, and deals the same password again. The generation stays.
    ReplaceRecoveryCode {
        /// The new credential, under whose export key the client backs up the code.
        credential: Credential,
        /// The public half of the key derived from the new recovery code.
        recovery_key: PublicSigningKey,
    },
    /// As [`Self::Reset`], on a ticket alone.
    ProviderReset {
        /// The new credential.
        credential: Credential,
        /// The public half of the key derived from the new recovery code.
        recovery_key: PublicSigningKey,
    },
    /// As [`Self::Delete`], on a ticket alone.
    Erase([u8; 16]),
    /// Another variant, which gives its kind, and the wraps of the account key that go with it.
    WithKey(#[borsh(deserialize_with = "read_base_value")] Box<WriteValue>, Box<KeyUpdate>),
}

/// The variant of a [`WriteValue`], apart from [`WriteValue::WithKey`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum WriteKind {
    /// [`WriteValue::Register`].
    Register,
    /// [`WriteValue::Change`].
    Change,
    /// [`WriteValue::Refresh`].
    Refresh,
    /// [`WriteValue::Reset`].
    Reset,
    /// [`WriteValue::Delete`].
    Delete,
    /// [`WriteValue::ReplaceRecoveryCode`].
    ReplaceRecoveryCode,
    /// [`WriteValue::ProviderReset`].
    ProviderReset,
    /// [`WriteValue::Erase`].
    Erase,
}

/// What operators see of a [`WriteValue`] when they authorize it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WriteIntent {
    /// Determines which proof the authorization needs.
    pub kind: WriteKind,
    /// The hash of the whole value.
    pub value_digest: Digest,
}

/// One Paxos instance. It decides `version` of `account`, or an abort.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Instance {
    /// The account to write.
    pub account: AccountId,
    /// The version to decide: the committed one plus 1. A name that was never used has version 0.
    pub version: u64,
    /// Number of earlier instances for `version` that decided an abort.
    pub abort_count: u32,
}

/// The state of a registered account at one version.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LiveAccount {
    /// Assigned at registration.
    pub subject: Subject,
    /// The version that last set the password.
    pub generation: u64,
    /// Verifies resets.
    pub recovery_key: PublicSigningKey,
    /// The current credential.
    pub credential: Credential,
}

/// Returns whether `cluster` would deal with another Argon2 profile or to a newer key.
pub fn is_outdated(cluster: &Cluster, argon2_profile: u8, key_epochs: &[u32]) -> bool {
    argon2_profile != cluster.get_settings().current_argon2_profile
        || std::iter::zip(key_epochs, cluster.get_key_epochs())
            .any(|(used, current)| *used < current)
}

impl WriteKind {
    /// Returns whether a write of this kind is authorized again after `winner` took its version.
    ///
    /// The winner kept the password or the recovery key that the proof needs, or the proof is a ticket.
    pub fn overrides(self, winner: Self) -> bool {
        match self {
            Self::Register | Self::Refresh => false,
            Self::Change | Self::Delete => winner.keeps_password(),
            Self::ReplaceRecoveryCode => winner == Self::Refresh,
            Self::Reset => matches!(winner, Self::Refresh | Self::Change),
            Self::ProviderReset | Self::Erase => !winner.is_by_provider(),
        }
    }

    /// Returns whether a login with the current password authorizes this kind.
    pub fn is_by_password(self) -> bool {
        matches!(self, Self::Change | Self::Refresh | Self::Delete | Self::ReplaceRecoveryCode)
    }

    /// Returns whether a ticket replaces the user's secrets for this kind.
    pub fn is_by_provider(self) -> bool {
        matches!(self, Self::ProviderReset | Self::Erase)
    }

    /// Returns whether this kind keeps the generation, and so the sessions.
    pub fn keeps_password(self) -> bool {
        matches!(self, Self::Refresh | Self::ReplaceRecoveryCode)
    }

    /// Returns the action that a ticket for this kind must have.
    pub fn get_action(self) -> Action {
        match self {
            Self::Register => Action::Register,
            Self::Change | Self::Refresh | Self::Reset | Self::Delete => Action::Change,
            Self::ReplaceRecoveryCode => Action::RecoveryCode,
            Self::ProviderReset => Action::Reset,
            Self::Erase => Action::Erase,
        }
    }
}

impl WriteIntent {
    /// Returns the intent that names only `kind`.
    pub fn defer(kind: WriteKind) -> Self {
        Self { kind, value_digest: Digest([0; 32]) }
    }

    /// Returns whether the intent names no value, which a [`crate::message::ValueRequest`] then does.
    ///
    /// Release 0.4.1 signs it like any other. No value has its digest, so that authorizes nothing.
    pub fn is_deferred(&self) -> bool {
        *self == Self::defer(self.kind)
    }
}

impl CredentialHeader {
    /// Returns the credential digest.
    pub fn compute_digest(&self) -> Digest {
        hash_with_domain(CREDENTIAL_DOMAIN, self)
    }

    /// Equals [`Self::compute_digest`] for each of `headers`, but is faster.
    pub fn compute_digests<'a>(headers: impl Iterator<Item = &'a Self>) -> Vec<Digest> {
        let inputs = headers.map(|header| encode_with_domain(CREDENTIAL_DOMAIN, header));
        splitpass_crypto::compute_digests(&Vec::from_iter(inputs))
    }
}

impl WriteValue {
    /// Returns the credential that this value installs.
    pub fn get_credential(&self) -> Option<&Credential> {
        match self {
            Self::Register { credential, .. }
            | Self::Change(credential)
            | Self::Refresh(credential)
            | Self::Reset { credential, .. }
            | Self::ReplaceRecoveryCode { credential, .. }
            | Self::ProviderReset { credential, .. } => Some(credential),
            Self::Delete(_) | Self::Erase(_) => None,
            Self::WithKey(base, _) => base.get_credential(),
        }
    }

    /// Returns the recovery key that this value installs.
    pub fn get_recovery_key(&self) -> Option<&PublicSigningKey> {
        match self {
            Self::Register { recovery_key, .. }
            | Self::Reset { recovery_key, .. }
            | Self::ReplaceRecoveryCode { recovery_key, .. }
            | Self::ProviderReset { recovery_key, .. } => Some(recovery_key),
            Self::Change(_) | Self::Refresh(_) | Self::Delete(_) | Self::Erase(_) => None,
            Self::WithKey(base, _) => base.get_recovery_key(),
        }
    }

    /// Returns the wraps of the account key that this value installs.
    pub fn get_key_update(&self) -> Option<&KeyUpdate> {
        match self {
            Self::WithKey(_, update) => Some(update),
            _ => None,
        }
    }

    /// Returns the kind and the digest of this value.
    pub fn compute_intent(&self) -> WriteIntent {
        let value_digest = hash_with_domain("splitpass/1/value", self);
        WriteIntent { kind: self.get_kind(), value_digest }
    }

    /// Returns the kind of this value.
    pub fn get_kind(&self) -> WriteKind {
        match self {
            Self::Register { .. } => WriteKind::Register,
            Self::Change(_) => WriteKind::Change,
            Self::Refresh(_) => WriteKind::Refresh,
            Self::Reset { .. } => WriteKind::Reset,
            Self::Delete(_) => WriteKind::Delete,
            Self::ReplaceRecoveryCode { .. } => WriteKind::ReplaceRecoveryCode,
            Self::ProviderReset { .. } => WriteKind::ProviderReset,
            Self::Erase(_) => WriteKind::Erase,
            Self::WithKey(base, _) => base.get_kind(),
        }
    }
}

/// Reads any variant but [`WriteValue::WithKey`], so that no input makes the decoder recurse.
fn read_base_value(mut reader: &mut dyn Read) -> io::Result<Box<WriteValue>> {
    match u8::deserialize_reader(&mut reader)? {
        WITH_KEY_TAG => Err(io::Error::other("a value has two updates of the account key")),
        tag => Box::deserialize_reader(&mut [tag].chain(reader)),
    }
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha8Rng;
    use rand_core::SeedableRng as _;

    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn value_with_two_key_updates_is_not_decoded() {
        let update: Box<KeyUpdate> =
            splitpass_fixtures::generate_value(&mut ChaCha8Rng::seed_from_u64(0));
        let value = WriteValue::WithKey(Box::new(WriteValue::Delete([0; 16])), update.clone());
        assert_eq!(decode(&encode(&value)), Ok(value.clone()));
        assert!(decode::<WriteValue>(&encode(&WriteValue::WithKey(value.into(), update))).is_err());
    }
}
