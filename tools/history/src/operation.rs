//! The contents of a history. Times are microseconds on any clock that all its records share.

use std::collections::BTreeMap;
use std::ops::{BitAnd, BitOr, Not};

use serde::{Deserialize, Serialize};
use splitpass_client_core::ClientError;
use splitpass_protocol::cluster::{Settings, ShardMap};
use splitpass_protocol::{NodeId, OperatorIndex, Partition, ticket};

/// Names a password within one account. A registration or reset also gives this number to the
/// recovery code that it creates.
pub type PasswordId = u64;

/// Everything that the checker needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    /// The cluster's limits and the accounts' first state.
    pub parameters: Parameters,
    /// In any order. One clock must have timed all operations on one account.
    pub operations: Vec<Operation>,
    /// The injected faults. A refusal that they do not explain is a violation.
    pub outages: Vec<Outage>,
    /// The partition of each account. Every outage affects an account that is not listed.
    pub partitions: BTreeMap<u64, Partition>,
}

/// The constants of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// L.
    pub guess_limit: u32,
    /// The length of the sliding window.
    pub guess_window_s: u32,
    /// The number of malicious operators, at most 2. Each has a permanent outage.
    pub malicious_count: u8,
    /// Every account's password before its first operation, or `None` if none is registered.
    pub initial_password: Option<PasswordId>,
    /// Whether a part of the guess limit is reserved for the holders of `admit` tickets.
    #[serde(default)]
    pub has_ticket_part: bool,
    /// A malicious operator, and the one to which it replays every start that it receives.
    #[serde(default)]
    pub replay_route: Option<(OperatorIndex, OperatorIndex)>,
}

/// One call of the client library or of a verifier, or one guess.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operation {
    /// Any number that identifies the account.
    pub account: u64,
    /// What the client asked for.
    pub action: Action,
    /// What it got.
    pub outcome: Outcome,
    /// The time of the call. For a successful login that was held open, the time before its first
    /// finish request: the password must still be current after that.
    pub start_us: u64,
    /// How long before `start_us` such a login was called.
    #[serde(default)]
    pub held_us: u64,
    /// The time of the result.
    pub end_us: u64,
    /// The operators that the client was allowed to contact.
    pub operators: OperatorSet,
    /// Whether the client held the account's current device key.
    pub has_device_key: bool,
    /// Whether it certainly had no device key and no recovery code. A guess without
    /// `has_device_key` has neither.
    #[serde(default)]
    pub lacks_owner_key: bool,
    /// Whether the client had three evaluations of its password to test, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_evaluations: Option<bool>,
    /// The ticket of a write, or the `admit` ticket of a login or a guess.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ticket: Option<TicketUse>,
}

/// What the checker needs of a ticket. It must not expire, and its key must stay under every cap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TicketUse {
    /// The issue time that the ticket states.
    pub issued_us: u64,
    /// Whether a key with the operation's action signed it for that action and that account.
    pub is_authentic: bool,
}

/// A request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are the arguments of the client's methods")]
pub enum Action {
    Login {
        password: PasswordId,
    },
    Register {
        new_password: PasswordId,
    },
    Change {
        password: PasswordId,
        new_password: PasswordId,
    },
    Reset {
        recovery_code: PasswordId,
        new_password: PasswordId,
    },
    Delete {
        password: PasswordId,
    },
    /// A new recovery code, which the password authorizes and outlasts.
    ReplaceCode {
        password: PasswordId,
        new_code: PasswordId,
    },
    ProviderReset {
        new_password: PasswordId,
    },
    Erase,
    /// An attacker's test of a wrong password. [`Outcome::Rejected`] means that it ruled one out, and
    /// [`Outcome::Throttled`] that every operator refused it.
    Guess,
    /// The application's verdict on a session that three operators signed for `generation`.
    /// [`Outcome::Rejected`] means that it found the password replaced.
    Verify {
        generation: u64,
    },
}

/// A result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Outcome {
    /// A verified session, or an acknowledged write.
    Ok {
        /// The token's password generation, or the version that the write created.
        version: u64,
    },
    /// `invalid_credentials`.
    Rejected,
    /// Operators refused the ticket, or required one.
    TicketRefused,
    /// The username is registered.
    Taken,
    /// Another write won.
    Conflict,
    /// `throttled`.
    Throttled,
    /// `unavailable`: nothing changed.
    Unavailable,
    /// `outcome_unknown`: the write may take effect.
    Unknown,
    /// The client stopped before it had a result. A write may take effect.
    Abandoned,
    /// A result that no correct system gives, such as a session that the verifier refuses.
    Invalid,
}

/// A set of operators, as a bit mask in which operator 1 is the lowest bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorSet(u8);

/// A time in which an operator was faulty: from the fault until it reported readiness again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outage {
    /// The operator.
    pub operator: OperatorIndex,
    /// The beginning.
    pub start_us: u64,
    /// The end.
    pub end_us: u64,
    /// What the fault does to the operator's state.
    pub kind: OutageKind,
    /// The first and the last partition that the fault affects, or `None` for all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partitions: Option<(Partition, Partition)>,
}

/// The effect of an [`Outage`] on an operator's attempt log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OutageKind {
    /// A pause, a network fault, a full disk or a clock step: the operator only misses requests.
    Unreachable,
    /// A time in which the operator certainly answers no request, usually within another outage.
    Stopped,
    /// A pause that also stops the monotonic clock, on which entries age.
    Suspension,
    /// A node restarts, and forgets the logins that it has seen succeed.
    Restart,
    /// A restart with a wrong wall clock, so the peers never confirm its downtime.
    RestartWithWrongClock,
    /// A restart, after which a node imports its peers' entries: rebuild, replacement or resharding.
    Takeover,
}

impl OutageKind {
    pub(crate) fn loses_memory(self) -> bool {
        !matches!(self, Self::Unreachable | Self::Stopped | Self::Suspension)
    }
}

impl Operation {
    /// Returns an operation that has no result yet, by a client that may contact all operators.
    pub fn new(account: u64, action: Action, start_us: u64) -> Self {
        Self {
            account,
            action,
            outcome: Outcome::Abandoned,
            start_us,
            held_us: 0,
            end_us: u64::MAX,
            operators: OperatorSet::ALL,
            has_device_key: false,
            lacks_owner_key: false,
            has_evaluations: None,
            ticket: None,
        }
    }

    /// Returns the time of the call, also for a login that was held open.
    pub fn get_call_time(&self) -> u64 {
        self.start_us.saturating_sub(self.held_us)
    }

    /// Returns whether this is a write without a result.
    pub(crate) fn is_pending(&self) -> bool {
        self.action.is_write() && matches!(self.outcome, Outcome::Unknown | Outcome::Abandoned)
    }

    /// Returns the password whose generation is the version in [`Outcome::Ok`].
    pub(crate) fn get_shown_password(&self) -> Option<PasswordId> {
        self.outcome.get_version()?;
        match self.action {
            Action::Login { password } => Some(password),
            action => action.get_new_password(),
        }
    }

    pub(crate) fn may_have_owner_key(&self) -> bool {
        self.has_device_key || !self.lacks_owner_key && self.action != Action::Guess
    }

    pub(crate) fn has_admit_ticket(&self) -> bool {
        !self.action.is_write() && self.ticket.is_some_and(|ticket| ticket.is_authentic)
    }
}

impl Outage {
    /// Returns an outage of all the operator's partitions.
    pub fn new(operator: OperatorIndex, start_us: u64, end_us: u64, kind: OutageKind) -> Self {
        Self { operator, start_us, end_us, kind, partitions: None }
    }

    /// Returns an outage that lasts for the whole history.
    pub fn build_permanent(operator: OperatorIndex) -> Self {
        Self::new(operator, 0, u64::MAX, OutageKind::Unreachable)
    }

    /// Limits a takeover to the partitions that `lost_node` had under `old_map`, and those that have
    /// another owner under `new_map`. For the other partitions it becomes a restart.
    pub fn split_takeover(
        self,
        old_map: &ShardMap,
        new_map: &ShardMap,
        lost_node: Option<NodeId>,
    ) -> Vec<Self> {
        if self.kind != OutageKind::Takeover {
            return vec![self];
        }
        let owners = old_map.iter_owners().zip(new_map.iter_owners());
        let moves = owners.map(|(old, new)| old != new || Some(old) == lost_node);
        let moves: Vec<_> = (0..=u16::MAX).map(Partition).zip(moves).collect();
        let build_outage = |run: &[(Partition, bool)]| Self {
            kind: if run[0].1 { OutageKind::Takeover } else { OutageKind::Restart },
            partitions: Some((run[0].0, run[run.len() - 1].0)),
            ..self
        };
        moves.chunk_by(|left, right| left.1 == right.1).map(build_outage).collect()
    }
}

impl History {
    /// Returns an empty history of an honest cluster with `settings`.
    pub fn new(settings: &Settings, initial_password: Option<PasswordId>) -> Self {
        let parameters = Parameters {
            guess_limit: settings.guess_limit,
            guess_window_s: settings.guess_window_s,
            malicious_count: 0,
            initial_password,
            has_ticket_part: settings.has_action(ticket::Action::Admit),
            replay_route: None,
        };
        Self {
            parameters,
            operations: Vec::new(),
            outages: Vec::new(),
            partitions: BTreeMap::new(),
        }
    }

    /// Records every operator as faulty at all times, for a history whose outages are unknown.
    pub fn permit_all_refusals(&mut self) {
        self.outages.extend(OperatorIndex::ALL.map(Outage::build_permanent));
    }

    /// Returns the number of operations by kind of action and of outcome, such as `Login Ok`.
    pub fn count_outcomes(&self) -> BTreeMap<String, u64> {
        let mut counts = BTreeMap::new();
        for Operation { action, outcome, .. } in &self.operations {
            let names = [format!("{action:?}"), format!("{outcome:?}")];
            let names = names.each_ref().map(|name| name.split(' ').next().unwrap_or_default());
            *counts.entry(names.join(" ")).or_default() += 1;
        }
        counts
    }
}

impl Action {
    /// Returns the password that the action proves.
    pub fn get_password(self) -> Option<PasswordId> {
        match self {
            Self::Login { password }
            | Self::Change { password, .. }
            | Self::Delete { password }
            | Self::ReplaceCode { password, .. } => Some(password),
            _ => None,
        }
    }

    /// Returns the password that the action sets.
    pub fn get_new_password(self) -> Option<PasswordId> {
        match self {
            Self::Register { new_password }
            | Self::Change { new_password, .. }
            | Self::Reset { new_password, .. }
            | Self::ProviderReset { new_password } => Some(new_password),
            _ => None,
        }
    }

    /// Returns the recovery code that the action sets.
    pub fn get_new_code(self) -> Option<PasswordId> {
        match self {
            Self::ReplaceCode { new_code, .. } => Some(new_code),
            Self::Change { .. } => None,
            _ => self.get_new_password(),
        }
    }

    /// Returns whether the action is a write that ends the account's password.
    pub fn ends_generation(self) -> bool {
        self.is_write() && !matches!(self, Self::ReplaceCode { .. })
    }

    /// Returns whether a ticket alone authorizes the action.
    pub fn is_by_provider(self) -> bool {
        matches!(self, Self::ProviderReset { .. } | Self::Erase)
    }

    /// Returns whether the action changes the account when it succeeds.
    pub fn is_write(self) -> bool {
        !matches!(self, Self::Login { .. } | Self::Guess | Self::Verify { .. })
    }

    pub(crate) fn is_verification(self) -> bool {
        matches!(self, Self::Verify { .. })
    }

    /// Returns whether the action asks operators to evaluate a password.
    pub(crate) fn is_attempt(self) -> bool {
        self == Self::Guess || self.get_password().is_some()
    }
}

impl Outcome {
    /// Returns the version of [`Self::Ok`].
    pub fn get_version(self) -> Option<u64> {
        match self {
            Self::Ok { version } => Some(version),
            _ => None,
        }
    }
}

impl Parameters {
    /// Returns the sizes of the open part and of the ticket holders' part of the guess limit. They
    /// do not come from the node's code, which they check.
    pub(crate) fn compute_parts(&self) -> (usize, usize) {
        let limit = self.guess_limit as usize;
        let open_limit = if self.has_ticket_part { limit.div_ceil(2) } else { limit - limit / 3 };
        (open_limit, limit - limit / 3 - open_limit)
    }
}

impl From<&ClientError> for Outcome {
    fn from(error: &ClientError) -> Self {
        match error {
            ClientError::InvalidCredentials => Self::Rejected,
            ClientError::InvalidTicket(_) => Self::TicketRefused,
            ClientError::UsernameTaken => Self::Taken,
            ClientError::Conflict => Self::Conflict,
            ClientError::Throttled { .. } => Self::Throttled,
            ClientError::Unavailable(_) => Self::Unavailable,
            ClientError::OutcomeUnknown { .. } => Self::Unknown,
            _ => Self::Invalid,
        }
    }
}

impl OperatorSet {
    /// All five operators.
    pub const ALL: Self = Self(0b11111);
    pub(crate) const EMPTY: Self = Self(0);

    /// Returns whether `operator` is in the set.
    pub fn contains(self, operator: OperatorIndex) -> bool {
        self.0 >> operator.to_offset() & 1 == 1
    }

    pub(crate) fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = OperatorIndex> {
        OperatorIndex::ALL.into_iter().filter(move |operator| self.contains(*operator))
    }
}

impl From<&[OperatorIndex]> for OperatorSet {
    fn from(operators: &[OperatorIndex]) -> Self {
        operators.iter().copied().collect()
    }
}

impl FromIterator<OperatorIndex> for OperatorSet {
    fn from_iter<T: IntoIterator<Item = OperatorIndex>>(operators: T) -> Self {
        Self(operators.into_iter().fold(0, |mask, operator| mask | 1 << operator.to_offset()))
    }
}

impl BitAnd for OperatorSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for OperatorSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Not for OperatorSet {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0) & Self::ALL
    }
}
