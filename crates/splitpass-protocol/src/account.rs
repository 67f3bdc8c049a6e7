//! Credentials, the writes that install them, and the resulting account state.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{Digest, OpaqueRecord, PublicSigningKey, SealedShare, WrappedDeviceKey};

use crate::cluster::Cluster;
use crate::encoding::hash_with_domain;
use crate::{AccountId, OPERATOR_COUNT, Subject};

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
}

/// The variant of a [`WriteValue`].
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
    /// A refresh keeps the password, and a change keeps the recovery key, so the proof still holds.
    pub fn overrides(self, winner: Self) -> bool {
        matches!(
            (self, winner),
            (Self::Change | Self::Delete | Self::Reset, Self::Refresh)
                | (Self::Reset, Self::Change)
        )
    }
}

impl CredentialHeader {
    /// Returns the credential digest.
    pub fn compute_digest(&self) -> Digest {
        hash_with_domain("splitpass/1/credential", self)
    }
}

impl WriteValue {
    /// Returns the credential that this value installs.
    pub fn get_credential(&self) -> Option<&Credential> {
        match self {
            Self::Register { credential, .. }
            | Self::Change(credential)
            | Self::Refresh(credential)
            | Self::Reset { credential, .. } => Some(credential),
            Self::Delete(_) => None,
        }
    }

    /// Returns the kind and the digest of this value.
    pub fn compute_intent(&self) -> WriteIntent {
        let kind = match self {
            Self::Register { .. } => WriteKind::Register,
            Self::Change(_) => WriteKind::Change,
            Self::Refresh(_) => WriteKind::Refresh,
            Self::Reset { .. } => WriteKind::Reset,
            Self::Delete(_) => WriteKind::Delete,
        };
        WriteIntent { kind, value_digest: hash_with_domain("splitpass/1/value", self) }
    }
}
