//! Tickets: a provider's permission for one action on one account. See `docs/internals/tickets.md`.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use splitpass_crypto::{PublicSigningKey, Signature};

use crate::encoding::encode_with_domain;
use crate::{AccountId, ClusterId, Timestamp};

/// What a ticket permits.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(into = "&str", try_from = "String")]
pub enum Action {
    /// Registers a free username.
    Register,
    /// Starts logins in the ticket holders' part of the guess limit.
    Admit,
    /// Sets a new recovery code, together with the password.
    RecoveryCode,
    /// Accompanies a write by password or recovery code, where the cluster requires that.
    Change,
    /// Sets a new password without the old one or the recovery code.
    Reset,
    /// Deletes the account without the password.
    Erase,
}

/// The text is not the name of an [`Action`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected register, admit, recovery-code, change, reset or erase")]
pub struct UnknownAction;

/// What a registrar signs, apart from the cluster and the account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TicketClaims {
    /// The signer, which `cluster.json` must list with `action`.
    pub registrar: PublicSigningKey,
    /// What the ticket permits.
    pub action: Action,
    /// A one-time key whose private half only the user receives. Operators see the ticket, and
    /// without this key one of them could use it for a request of its own.
    pub holder: PublicSigningKey,
    /// The start of the ticket's validity.
    pub issued_at: Timestamp,
    /// The end of the ticket's validity.
    pub expiry: Timestamp,
}

/// A ticket, and its holder's signature over the request that carries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TicketProof {
    /// The ticket.
    pub claims: TicketClaims,
    /// The registrar's signature over [`TicketClaims::build_signing_input`].
    pub registrar_signature: Signature,
    /// Over [`crate::context::build_owner_proof_input`] in a start, and otherwise over
    /// [`crate::context::build_ticket_proof_input`].
    pub holder_signature: Signature,
}

/// Why an operator refuses a ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum TicketError {
    /// The write needs a ticket and has none.
    #[error("this write requires a ticket")]
    Missing,
    /// The ticket's action does not permit the request.
    #[error("the ticket is for another action")]
    WrongAction,
    /// `cluster.json` does not list the registrar with the action.
    #[error("cluster.json does not permit the ticket's action to its key")]
    NotPermitted,
    /// One of the two signatures does not verify.
    #[error("the ticket is not signed for this username and cluster")]
    InvalidSignature,
    /// The operator's time is not between `issued_at` and `expiry`.
    #[error("the ticket has expired, or its issue time is in the future")]
    OutsideValidity,
    /// The account was written at or after `issued_at`.
    #[error("the ticket is used, or older than the account's last write")]
    Superseded,
    /// The operator has suspended the registrar.
    #[error("operators have suspended the ticket's key")]
    Suspended,
    /// The registrar has reached the operator's cap.
    #[error("the ticket's key is at the operators' hourly cap of resets and erasures")]
    CapReached,
}

impl Action {
    /// Every action.
    pub const ALL: [Self; 6] =
        [Self::Register, Self::Admit, Self::RecoveryCode, Self::Change, Self::Reset, Self::Erase];
    /// The actions of a new cluster's registrars. None of them replaces the user's secrets.
    pub const INITIAL: [Self; 4] = [Self::Register, Self::Admit, Self::RecoveryCode, Self::Change];
}

impl From<Action> for &'static str {
    fn from(action: Action) -> Self {
        match action {
            Action::Register => "register",
            Action::Admit => "admit",
            Action::RecoveryCode => "recovery-code",
            Action::Change => "change",
            Action::Reset => "reset",
            Action::Erase => "erase",
        }
    }
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str((*self).into())
    }
}

impl FromStr for Action {
    type Err = UnknownAction;

    fn from_str(text: &str) -> Result<Self, UnknownAction> {
        Self::ALL.into_iter().find(|action| <&str>::from(*action) == text).ok_or(UnknownAction)
    }
}

impl TryFrom<String> for Action {
    type Error = UnknownAction;

    fn try_from(text: String) -> Result<Self, UnknownAction> {
        text.parse()
    }
}

impl TicketClaims {
    /// Returns what the registrar signs.
    pub fn build_signing_input(&self, cluster_id: &ClusterId, account: &AccountId) -> Vec<u8> {
        encode_with_domain("splitpass/1/ticket", &(cluster_id, account, self))
    }
}
