//! What a client keeps of logins that may have left an entry of the guess limit.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use splitpass_crypto::{Element, PublicSigningKey, SymmetricKey};
use splitpass_protocol::message::PasswordProof;
use splitpass_protocol::{AccountId, OPERATOR_COUNT, Timestamp};

/// The blinded element of a login without a verdict.
///
/// Operators count attempts by blinded element. So a password that is repeated with its seed is one
/// attempt, and its success removes the earlier entries.
pub(crate) struct UndecidedAttempt {
    pub account: AccountId,
    /// A login with other keys repeats nothing, because it may have only one entry to use.
    pub owner_keys: Vec<PublicSigningKey>,
    pub seed: SymmetricKey,
    pub element: Element,
}

/// The proofs in a client's memory, the newest first.
#[derive(Default)]
pub(crate) struct ProofCache(pub Mutex<VecDeque<(AccountId, PendingProof)>>);

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[cfg_attr(test, derive(Debug))]
pub(crate) struct PendingProof {
    pub proof: PasswordProof,
    /// Whether each operator may still hold the attempt's entry.
    pub is_holder: [bool; OPERATOR_COUNT],
    /// When the entries have expired, even if they aged only half of the time.
    pub expiry: Timestamp,
}
