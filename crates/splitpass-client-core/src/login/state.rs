//! What a login knows about each operator, and how replies change it.
//!
//! Only [`State::is_opened`] depends on the password.

use std::time::Duration;

use splitpass_crypto::{Digest, PublicSigningKey};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::{Epochs, OPERATOR_COUNT, OperatorIndex, THRESHOLD, Timestamp};

use super::handshake::Candidate;
use crate::delivery::Reachability;

/// The input of [`super::decision::select_action`]. All times are monotonic.
pub(super) struct State {
    /// The operators that the client may contact.
    pub contacted: OperatorSet,
    pub operators: [OperatorState; OPERATOR_COUNT],
    pub start_time: Duration,
    pub phase: Phase,
    pub context: Context,
    /// Whether the timestamp of `context` is close to the operators' time.
    pub is_timestamp_fresh: bool,
    /// The next context uses the last. The others are tried if the login is throttled.
    pub owner_keys: Vec<PublicSigningKey>,
    /// The owner keys in the order of their first use, and the operators that have throttled each.
    pub used_keys: Vec<(PublicSigningKey, OperatorSet)>,
    /// Whether a rejection waits for silent operators until the timeout.
    pub requires_all_answers: bool,
    /// The operators that all members of a rejection have reported as silent, once they are asked.
    pub outages: Option<OperatorSet>,
    /// The operators whose heartbeats time out at all members, by their latest reports.
    pub stalled: OperatorSet,
    /// The only operator that a rejection by the four others has awaited beyond its silence timeout.
    pub awaited_operator: Option<OperatorIndex>,
    /// Whether an evaluation has arrived since the last search.
    pub has_new_evaluation: bool,
    /// Whether operators have reported different version tags under one context.
    pub has_disagreement: bool,
    /// When three operators had last replied and fewer had capacity.
    pub full_limit_time: Option<Duration>,
    pub rejection: Option<Rejection>,
    /// Whether three operators have proved to hold an envelope that the password opens.
    pub is_opened: bool,
}

/// The timer event that the login has not acted on yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Waiting,
    Stalled,
    RetryDue,
    Expired,
}

/// The part of a start request that answers must share to be combined.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Context {
    pub timestamp: Timestamp,
    pub epochs: Option<Epochs>,
    /// The key that signs the owner proof.
    pub owner_key: Option<PublicSigningKey>,
}

#[derive(Default)]
pub(super) struct OperatorState {
    pub reachability: Reachability,
    /// Since when its requests are unanswered.
    pub silent_since: Option<Duration>,
    /// Since when the operator is silent on every carrier.
    pub last_carrier_time: Option<Duration>,
    /// When it will have sent nothing for three round trips.
    pub silence_timeout: Option<Duration>,
    /// Whether a hint that only a running node sends has arrived since its last reply.
    pub has_hint: bool,
    /// Whether one of them has said that the node sheds datagrams.
    pub is_shedding: bool,
    /// The latest reply. It stays while the request is repeated.
    pub reply: Option<Reply>,
    /// The latest version tag and its context. It outlasts the release of a reservation.
    pub version_tag: Option<(Context, Digest)>,
    /// The version tag and the Argon2 profile of the latest evaluation, even an unusable one.
    pub profile: Option<(Digest, u8)>,
    /// Whether the operator has sent an element that no share produces.
    pub has_sent_invalid_element: bool,
    /// Whether the operator has shed a request of the login, or has left one unanswered for long.
    pub is_slow: bool,
    /// Whether the operator has throttled the login or been busy.
    pub has_lacked_capacity: bool,
    /// The latest answer under the current context.
    pub offer: Option<Offer>,
    /// Whether the operator may hold an attempt or a reservation that no `KE3` has removed.
    pub may_hold_capacity: bool,
    /// Whether it has sent an evaluation in any context, or has been sent a claim.
    pub may_have_evaluated: bool,
    /// Whether it has answered a `KE3`, and so has durably removed the attempt's entry.
    pub has_finished: bool,
}

/// What a reply means for the login's next action.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reply {
    /// A reservation, an evaluation or a signature.
    Accepted,
    /// The guess limit is full.
    Throttled {
        retry_after_s: u32,
    },
    /// The guess limit is full, but logins in progress may free a part.
    Busy,
    /// The operator is overloaded, or limits this source.
    Overloaded,
    ClockSkew,
    StaleEpochs,
    /// It may become usable with a newer `cluster.json`, or after a sync.
    Unusable,
    /// Any other refusal: the operator does not serve the login now.
    Refused,
}

pub(super) struct Offer {
    pub group: Group,
    pub stage: Stage,
}

/// The version tag and the epochs, which are equal for answers that combine.
pub(super) type Group = (Digest, Epochs);

pub(super) enum Stage {
    Reserved,
    Claimed,
    Evaluated(Box<Candidate>),
    Finished,
}

/// The latest search, in which the password opened nothing.
#[derive(Clone, Copy)]
pub(super) struct Rejection {
    pub context: Context,
    pub version_tag: Digest,
    pub profile_index: u8,
    pub members: OperatorSet,
    /// Whether the evaluations of this search and of each earlier one are on one polynomial.
    pub is_consistent: bool,
    /// When the login's first such search began, and when the first by these members ended.
    pub first_start_time: Duration,
    pub end_time: Duration,
    /// The operation's deadline before the first such search extended it.
    pub deadline: Duration,
}

impl State {
    pub fn new(contacted: OperatorSet, context: Context) -> Self {
        Self {
            contacted,
            operators: Default::default(),
            start_time: Duration::ZERO,
            phase: Phase::Waiting,
            context,
            is_timestamp_fresh: true,
            owner_keys: Vec::new(),
            used_keys: Vec::new(),
            requires_all_answers: false,
            outages: None,
            stalled: OperatorSet::default(),
            awaited_operator: None,
            has_new_evaluation: false,
            has_disagreement: false,
            full_limit_time: None,
            rejection: None,
            is_opened: false,
        }
    }

    pub fn get_operator(&self, operator: OperatorIndex) -> &OperatorState {
        &self.operators[operator.to_offset()]
    }

    pub fn get_operator_mut(&mut self, operator: OperatorIndex) -> &mut OperatorState {
        &mut self.operators[operator.to_offset()]
    }

    pub fn list_operators(&self, predicate: impl Fn(&OperatorState) -> bool) -> OperatorSet {
        self.contacted.iter().filter(|operator| predicate(self.get_operator(*operator))).collect()
    }

    pub fn list_offers(&self, predicate: impl Fn(&Offer) -> bool) -> OperatorSet {
        self.list_operators(|operator| operator.offer.as_ref().is_some_and(&predicate))
    }

    /// Returns the operators whose evaluations no `KE3` has answered.
    pub fn list_evaluated(&self) -> OperatorSet {
        self.list_operators(|operator| operator.get_evaluation().is_some())
    }

    pub fn list_candidates(&self, operators: OperatorSet) -> Vec<&Candidate> {
        operators.iter().filter_map(|it| Some(self.get_operator(it).get_evaluation()?.1)).collect()
    }

    /// Returns the reservations in the group that has three members, and whether three of those have
    /// evaluated or are not slow.
    pub fn list_claimable(&self) -> (OperatorSet, bool) {
        let members = self.list_offers(|offer| {
            self.list_offers(|other| other.group == offer.group).count() >= THRESHOLD
        });
        let reserved = self.list_offers(|offer| matches!(offer.stage, Stage::Reserved));
        let doubtful = self.list_operators(|it| it.is_slow) - self.list_evaluated();
        (
            reserved - (reserved - members),
            self.is_opened || (members - doubtful).count() >= THRESHOLD,
        )
    }

    /// Returns three or more operators whose evaluations combine, their group and their profile.
    pub fn find_search_members(&self) -> Option<(OperatorSet, Group, u8)> {
        let get_key = |operator: &OperatorState| {
            let (group, candidate) = operator.get_evaluation()?;
            Some((group, candidate.evaluation.argon2_profile))
        };
        self.operators.iter().filter_map(get_key).find_map(|key @ (group, profile_index)| {
            let members = self.list_operators(|other| get_key(other) == Some(key));
            (members.count() >= THRESHOLD).then_some((members, group, profile_index))
        })
    }

    /// Returns the rejection, unless another context or owner key follows it.
    pub fn get_current_rejection(&self) -> Option<Rejection> {
        self.rejection.filter(|rejection| {
            rejection.context == self.context
                && rejection.context.owner_key.as_ref() == self.owner_keys.last()
        })
    }

    /// Returns whether no further operator could have joined the rejected search.
    pub fn has_all_answers(&self) -> bool {
        self.rejection.is_some_and(|rejection| rejection.members == self.contacted)
    }

    /// Records an answer under the current context: a reservation if `candidate` is `None`.
    pub fn record_answer(
        &mut self,
        operator: OperatorIndex,
        group: Group,
        candidate: Option<Candidate>,
    ) {
        self.has_new_evaluation |= candidate.is_some();
        let offer = &mut self.get_operator_mut(operator).offer;
        let stage = match candidate {
            Some(candidate) => Stage::Evaluated(Box::new(candidate)),
            // A duplicate is not claimed again: the operator could otherwise cause an endless loop.
            None if offer.as_ref().is_some_and(|offer| offer.group == group) => return,
            None => Stage::Reserved,
        };
        *offer = Some(Offer { group, stage });
    }

    /// Records a version tag under the current context.
    pub fn record_version_tag(&mut self, operator: OperatorIndex, version_tag: Digest) {
        let context = self.context;
        self.has_disagreement |=
            self.operators.iter().any(|it| it.has_other_tag(context, version_tag));
        self.get_operator_mut(operator).version_tag = Some((context, version_tag));
    }

    /// Adds the current refusals to `used_keys`.
    pub fn record_throttling(&mut self) {
        let Some(key) = self.context.owner_key else { return };
        let index = self.find_used_key(&key).unwrap_or_else(|| {
            self.used_keys.push((key, OperatorSet::default()));
            self.used_keys.len() - 1
        });
        let (earlier, current) = (self.used_keys[index].1, self.list_throttling());
        self.used_keys[index].1 =
            OperatorSet::from_fn(|it| earlier.contains(it) || current.contains(it));
    }

    pub fn find_used_key(&self, key: &PublicSigningKey) -> Option<usize> {
        self.used_keys.iter().position(|it| it.0 == *key)
    }

    /// Returns the operators that have throttled their latest request.
    pub fn list_throttling(&self) -> OperatorSet {
        self.list_operators(|it| matches!(it.get_current_reply(), Some(Reply::Throttled { .. })))
    }

    /// Discards the answers, which do not combine with those under `context`.
    pub fn replace_context(&mut self, context: Context) {
        self.context = context;
        self.operators.iter_mut().for_each(|operator| operator.offer = None);
    }
}

impl Reply {
    /// Returns whether the guess limit is full.
    pub fn lacks_capacity(self) -> bool {
        matches!(self, Self::Busy | Self::Throttled { .. })
    }
}

impl OperatorState {
    /// Returns the reply, unless the latest request has none.
    pub fn get_current_reply(&self) -> Option<Reply> {
        self.reply.filter(|_| self.reachability == Reachability::Idle)
    }

    /// Returns whether the operator has reported a tag other than `version_tag` under `context`.
    pub fn has_other_tag(&self, context: Context, version_tag: Digest) -> bool {
        self.version_tag
            .is_some_and(|(own_context, tag)| own_context == context && tag != version_tag)
    }

    /// Returns whether the operator has done what no honest one does.
    ///
    /// A version has one profile, and at least one member of `rejection` is honest.
    pub fn is_malicious(&self, rejection: Rejection) -> bool {
        self.has_sent_invalid_element
            || self.profile.is_some_and(|(version_tag, profile_index)| {
                version_tag == rejection.version_tag && profile_index != rejection.profile_index
            })
    }

    /// Returns the previous stage.
    pub fn set_stage(&mut self, stage: Stage) -> Option<Stage> {
        Some(std::mem::replace(&mut self.offer.as_mut()?.stage, stage))
    }

    fn get_evaluation(&self) -> Option<(Group, &Candidate)> {
        match &self.offer {
            Some(Offer { group, stage: Stage::Evaluated(candidate) }) => Some((*group, candidate)),
            _ => None,
        }
    }
}
