//! The state of an account, and the transition that a write applies to it.

use std::io::{self, Read, Write};
use std::sync::atomic::Ordering;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{Digest, compute_digests};
use splitpass_protocol::account::{Credential, LiveAccount, WriteIntent, WriteKind, WriteValue};
use splitpass_protocol::account_key::KeyAccess;
use splitpass_protocol::encoding::{
    encode_with_domain, hash_with_domain, read_extension, write_extension,
};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{AccountId, Subject, Timestamp};

use super::account_key::DISABLED_REASON;
use super::{History, KeyState};
use crate::Node;

/// How many of an account's latest writes a resend can be recognized as.
pub const MAX_RECENT_WRITES: usize = 8;

/// What the operators agree on for one version of an account. The default is an unused name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountState {
    /// The number of committed writes.
    pub version: u64,
    /// The digest of the previous state, or `None` if that is an unused name.
    pub predecessor: Option<Digest>,
    /// The writes of `version`, `version - 1` and so on, at most [`MAX_RECENT_WRITES`].
    pub recent_writes: Vec<RecentWrite>,
    /// `None` for a tombstone or an unused name.
    pub live: Option<LiveAccount>,
    /// `None` unless `live` has had a key.
    pub account_key: Option<KeyState>,
    /// What the rules of tickets need of earlier writes.
    pub history: Option<History>,
}

/// A [`WriteIntent`], shortened for storage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecentWrite {
    /// The kind of the write.
    pub kind: WriteKind,
    /// The first half of the value's digest.
    pub digest_prefix: [u8; 16],
}

impl From<&WriteIntent> for RecentWrite {
    fn from(intent: &WriteIntent) -> Self {
        Self { kind: intent.kind, digest_prefix: truncate_digest(&intent.value_digest) }
    }
}

impl BorshSerialize for AccountState {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.version, self.predecessor, &self.recent_writes, &self.live).serialize(writer)?;
        write_extension(writer, &self.account_key, &self.history)
    }
}

impl BorshDeserialize for AccountState {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (version, predecessor, recent_writes, live) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (account_key, history) = read_extension(reader)?;
        Ok(Self { version, predecessor, recent_writes, live, account_key, history })
    }
}

impl AccountState {
    /// Returns the digest that votes bind.
    pub fn compute_digest(&self) -> Digest {
        Self::compute_digests([self])[0]
    }

    /// As [`Self::compute_digest`] for each of `states`, in SIMD lanes.
    pub(crate) fn compute_digests<'a>(states: impl IntoIterator<Item = &'a Self>) -> Vec<Digest> {
        let encode_state = |state: &Self| {
            let Self { version, predecessor, recent_writes, live, account_key, history } = state;
            match (account_key, history) {
                (None, None) => encode_with_domain(
                    "splitpass/1/state",
                    &(version, predecessor, recent_writes, live),
                ),
                _ => encode_with_domain("splitpass/2/state", state),
            }
        };
        compute_digests(&Vec::from_iter(states.into_iter().map(encode_state)))
    }

    /// Returns whether a recent write after `version` set or deleted the recovery key, even to the same
    /// key. That ends an approval of a reset.
    ///
    /// Three operators adopt each version, so too few remain that could overlook an older one.
    pub(crate) fn has_set_recovery_key_since(&self, version: u64) -> bool {
        let write_count =
            usize::try_from(self.version.saturating_sub(version)).unwrap_or(usize::MAX);
        (self.recent_writes.iter().take(write_count))
            .any(|write| !matches!(write.kind, WriteKind::Change | WriteKind::Refresh))
    }

    /// Returns whether all writes after `version` are recent, and none has set or deleted the recovery key.
    pub(crate) fn has_kept_recovery_key_since(&self, version: u64) -> bool {
        self.version.saturating_sub(version) <= MAX_RECENT_WRITES as u64
            && !self.has_set_recovery_key_since(version)
    }

    /// Returns the next version, given the authorization's `time`. It depends only on the arguments.
    ///
    /// Fails for a registration of a live account, another write to a free name, a refresh that
    /// replaces the device key, and a write that would lose the account key.
    pub fn apply_write(
        &self,
        account: &AccountId,
        value: &WriteValue,
        time: Option<Timestamp>,
    ) -> Result<Self, Refusal> {
        let intent = value.compute_intent();
        let version = self.version.saturating_add(1);
        let build_account = |subject, generation, recovery_key, credential: &Credential| {
            Some(LiveAccount { subject, generation, recovery_key, credential: credential.clone() })
        };
        let base_value = if let WriteValue::WithKey(base, _) = value { base } else { value };
        let live = match (base_value, &self.live) {
            (WriteValue::Register { credential, recovery_key }, None) => {
                let digest = hash_with_domain("splitpass/1/subject", &(account, version, intent));
                build_account(Subject(truncate_digest(&digest)), version, *recovery_key, credential)
            }
            (WriteValue::Register { .. }, Some(_)) => return Err(Refusal::UsernameTaken),
            (_, None) => {
                return Err(Refusal::InvalidRequest(format!(
                    "a write of kind {:?} needs a registered account at version {}",
                    intent.kind, self.version
                )));
            }
            (WriteValue::Change(credential), Some(live)) => {
                build_account(live.subject, version, live.recovery_key, credential)
            }
            (WriteValue::Refresh(credential), Some(live)) => {
                if credential.header.device_key != live.credential.header.device_key {
                    let reason = "a refresh must keep the credential's device_key";
                    return Err(Refusal::InvalidRequest(reason.to_owned()));
                }
                build_account(live.subject, live.generation, live.recovery_key, credential)
            }
            (WriteValue::ReplaceRecoveryCode { credential, recovery_key }, Some(live)) => {
                build_account(live.subject, live.generation, *recovery_key, credential)
            }
            (
                WriteValue::Reset { credential, recovery_key }
                | WriteValue::ProviderReset { credential, recovery_key },
                Some(live),
            ) => build_account(live.subject, version, *recovery_key, credential),
            (WriteValue::Delete(_) | WriteValue::Erase(_), Some(_)) => None,
            (WriteValue::WithKey(..), _) => unreachable!("no decoded value nests this variant"),
        };
        let account_key =
            KeyState::apply_write(self.account_key.as_ref(), intent.kind, value.get_key_update())?;
        let recent_writes = std::iter::once(RecentWrite::from(&intent))
            .chain(self.recent_writes.iter().copied())
            .take(MAX_RECENT_WRITES)
            .collect();
        let predecessor = (self.version > 0).then(|| self.compute_digest());
        let history = time.map(|time| History::add_write(self.history, intent.kind, version, time));
        let history = history.or(self.history);
        Ok(Self { version, predecessor, recent_writes, live, account_key, history })
    }
}

impl Node {
    /// Lets accounts create keys. Every node of the cluster must be able to decode them.
    ///
    /// A node stores, serves and passes on the keys that exist whether or not this was called.
    pub fn enable_account_keys(&self) {
        self.records.has_account_keys.store(true, Ordering::Relaxed);
    }

    /// Fails if `access` is to create a key, and this node has not enabled that.
    pub(crate) fn check_key_access(&self, access: Option<KeyAccess>) -> Result<(), Refusal> {
        let is_refused = access == Some(KeyAccess::Create) && !self.has_account_keys();
        if is_refused { Err(Refusal::InvalidRequest(DISABLED_REASON.to_owned())) } else { Ok(()) }
    }

    /// Fails if `value` gives `state` a key, and this node has not enabled that. An authorization
    /// does not show it, and a node of an earlier release could not decode the record.
    pub(crate) fn check_key_creation(
        &self,
        state: &AccountState,
        value: &WriteValue,
    ) -> Result<(), Refusal> {
        let is_refused = value.get_key_update().is_some()
            && state.account_key.as_ref().and_then(KeyState::get_box).is_none()
            && !self.has_account_keys();
        if is_refused { Err(Refusal::NotReady(DISABLED_REASON.to_owned())) } else { Ok(()) }
    }

    fn has_account_keys(&self) -> bool {
        self.records.has_account_keys.load(Ordering::Relaxed)
    }
}

fn truncate_digest(digest: &Digest) -> [u8; 16] {
    std::array::from_fn(|offset| digest.0[offset])
}
