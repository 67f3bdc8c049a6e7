//! One unconfirmed attempt in an account's log, and the rules that merge its renewals.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::context::build_owner_proof_input;
use splitpass_protocol::message::{OwnerProof, StartRequest};
use splitpass_protocol::statement::Confirmation;
use splitpass_protocol::ticket::Action;
use splitpass_protocol::{AccountId, AttemptId};

use super::super::proof::Proof;
use super::limits::{Access, Usage};
use super::{Class, Limits};
use crate::tickets::is_signed_by;

/// The bit of [`EntryKey::version`] that marks an entry which only its expiry removes. No account
/// reaches such a version, so no proof covers it, also at a peer that does not know the bit.
pub(super) const UNCONFIRMABLE_BIT: u64 = 1 << 63;

/// The [`Class`] of an entry, and what is known of its requests' tickets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(in crate::login) enum EntryClass {
    Open,
    Owner,
    Ticket,
    /// As `Open`, and no operator with at most this many settings updates can have admitted the
    /// entry's guess to the ticket holders' part. Since format version 5.
    Ticketless(u32),
}

/// An attempt, and the version at which a proof of its password removes its entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(in crate::login) struct EntryKey {
    pub attempt: AttemptId,
    pub version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(in crate::login) struct Entry {
    pub key: EntryKey,
    pub class: EntryClass,
    pub proof: Proof,
    /// Milliseconds on the aging clock.
    pub(super) expiry_ms: u64,
    /// Whether more than one answer may depend on the entry, which forbids a rollback.
    pub(super) is_renewed: bool,
}

impl EntryClass {
    pub(in crate::login) fn get_class(self) -> Class {
        match self {
            Self::Open | Self::Ticketless(_) => Class::Open,
            Self::Owner => Class::Owner,
            Self::Ticket => Class::Ticket,
        }
    }

    /// Returns the class after a renewal in `next`. It is ticketless only if every request was.
    pub(super) fn merge(self, next: Self) -> Self {
        match (self, next) {
            (Self::Ticketless(first), Self::Ticketless(second)) => {
                Self::Ticketless(first.min(second))
            }
            (_, Self::Ticketless(_)) => Self::Open,
            _ => next,
        }
    }
}

impl From<Class> for EntryClass {
    fn from(class: Class) -> Self {
        match class {
            Class::Open => Self::Open,
            Class::Owner => Self::Owner,
            Class::Ticket => Self::Ticket,
        }
    }
}

impl Entry {
    /// Returns whether no operator can have admitted this entry's guess to [`Class::Owner`].
    pub(super) fn is_unproved(&self) -> bool {
        self.class != EntryClass::Owner && self.proof == Proof::Absent
    }

    /// Returns whether no operator can have admitted this entry's guess outside [`Class::Open`].
    pub(super) fn is_anonymous(&self) -> bool {
        matches!(self.class, EntryClass::Ticketless(_)) && self.is_unproved()
    }

    /// Returns whether the two count alike and for equally long.
    pub(in crate::login) fn is_equivalent(&self, other: &Self) -> bool {
        *self == Self { is_renewed: self.is_renewed, ..*other }
    }

    /// Returns the end of the entry's lifetime on the aging clock.
    pub(in crate::login) fn get_expiry(&self) -> Duration {
        Duration::from_millis(self.expiry_ms)
    }

    /// Returns how far the latest answer is from `stamp`, the current [`crate::Node::get_aging_stamp`].
    pub(in crate::login) fn get_age(&self, limits: &Limits, stamp: Duration) -> Duration {
        self.get_expiry().abs_diff(stamp + limits.attempt_lifetime)
    }
}

impl EntryKey {
    /// Returns `version` without [`UNCONFIRMABLE_BIT`].
    pub(in crate::login) fn get_account_version(self) -> u64 {
        self.version & !UNCONFIRMABLE_BIT
    }

    /// Returns a key of the same attempt that a proof covers only if it covers both keys.
    pub(super) fn merge(self, other: Self, is_covered: impl Fn(Self, u64) -> bool) -> Self {
        let (older, newer) =
            if self.version <= other.version { (self, other) } else { (other, self) };
        if is_covered(older, newer.version) {
            newer
        } else {
            // With the older version, an attempt from before a reset never closes the held entry.
            Self { version: older.version | UNCONFIRMABLE_BIT, ..older }
        }
    }

    /// Returns the confirmation that removes this entry of `account`.
    pub(in crate::login) fn to_confirmation(self, account: AccountId) -> Confirmation {
        Confirmation { account, attempt: self.attempt, version: self.version }
    }
}

impl From<&Confirmation> for EntryKey {
    fn from(confirmation: &Confirmation) -> Self {
        Self { attempt: confirmation.attempt, version: confirmation.version }
    }
}

impl Usage {
    /// Counts `entries`, for a start at the password that `generation` set.
    ///
    /// An owner who fills the limit with typos and then resets must be able to log in. The held
    /// entries therefore open once a password is set, until an attempt at it uses the owner's part.
    pub(in crate::login) fn new(entries: &[&Entry], generation: u64) -> Self {
        let is_previous = |entry: &&Entry| entry.key.get_account_version() < generation;
        let is_new_password = entries.iter().any(is_previous)
            && entries.iter().filter(|entry| entry.class == EntryClass::Owner).all(is_previous);
        let mut usage = Self { open: 0, ticket: 0, owner: 0, is_new_password };
        entries.iter().for_each(|entry| *usage.get_count_mut(entry.class.get_class()) += 1);
        usage
    }

    /// Counts a reservation for a start with `access`. It closes the held entries as its entry would.
    pub(in crate::login) fn add_reservation(&mut self, access: Access, generation: u64) {
        *self.get_count_mut(access.class) += 1;
        self.is_new_password &= access.class != Class::Owner || access.generation < generation;
    }

    pub(in crate::login) fn get_count_mut(&mut self, class: Class) -> &mut usize {
        match class {
            Class::Open => &mut self.open,
            Class::Ticket => &mut self.ticket,
            Class::Owner => &mut self.owner,
        }
    }
}

/// Returns the class of the entry for `request`, which this operator has admitted to `class`.
///
/// The guess's other operators saw the same ticket, but may have had other settings, clocks and
/// suspensions. Settings without tickets also have a larger open part.
pub(crate) fn classify_entry(
    cluster: &Cluster,
    request: &StartRequest,
    attempt: &AttemptId,
    class: Class,
) -> EntryClass {
    let document = cluster.get_document();
    if class != Class::Open || !document.iter_settings().all(|it| it.has_action(Action::Admit)) {
        return class.into();
    }
    if let Some(OwnerProof::Ticket(ticket)) = &request.owner_proof {
        let (claims, input) = (&ticket.claims, build_owner_proof_input(attempt, request.timestamp));
        let ticket_input = claims.build_signing_input(cluster.get_id(), &request.account);
        if claims.action == Action::Admit
            && document
                .iter_settings()
                .any(|it| it.get_actions(&claims.registrar).contains(&Action::Admit))
            && is_signed_by(&claims.registrar, &ticket_input, &ticket.registrar_signature)
            && is_signed_by(&claims.holder, &input, &ticket.holder_signature)
        {
            return EntryClass::Open;
        }
    }
    EntryClass::Ticketless(document.settings_updates.len() as u32)
}
