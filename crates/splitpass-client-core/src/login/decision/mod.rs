//! The login's rules: a pure function from its state and the time to its next action.
//!
//! The rules read replies, silence and time. The transport only tells them whether every carrier
//! was tried, and whether the last one failed. `rules.md` states them in words.

mod rejection;
#[cfg(test)]
mod tests;

use std::time::Duration;

use splitpass_protocol::THRESHOLD;
use splitpass_protocol::subsets::{OperatorSet, select_by_rank};

pub(super) use self::rejection::{REPETITION_TIMEOUT, find_awaited_operator, get_connection_time};
use super::state::{OperatorState, Phase, Reply, Stage, State};
use crate::delivery::Reachability;
use crate::delivery::timers::{REQUEST_TIMEOUT, scale};

/// A timeout this soon after the guess limit was full is due to the limit. It covers a backoff, a
/// wait for capacity, and the rounds and the search that follow.
const FULL_LIMIT_DELAY: Duration = scale(REQUEST_TIMEOUT, 3, 1);
/// The silence after which a login stops counting on an operator to admit its key. It covers a retry.
const NEXT_KEY_DELAY: Duration = scale(REQUEST_TIMEOUT, 8, 5);
/// The silence after which an operator is slow. It exceeds a node's wait for capacity.
pub(super) const SLOW_REPLY_DELAY: Duration = scale(REQUEST_TIMEOUT, 3, 4);
/// It also stands for [`Reply::Busy`], which names no delay.
const MIN_RETRY_AFTER_S: u32 = 1;

/// What the login does next. Every action but [`Self::Wait`] changes the state or ends the login.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// Asks for the evaluations that these operators have reserved.
    Claim(OperatorSet),
    /// Finishes late evaluations of the opened envelope, and searches among the others.
    ProcessEvaluations,
    /// Repeats the start to these silent operators, without a backoff.
    Repeat(OperatorSet),
    /// Begins to ask these operators whether the silent ones are out of service.
    FetchOutages(OperatorSet),
    /// Releases these reservations for the duration of the backoff.
    BackOff {
        release: OperatorSet,
        key_change: Option<KeyChange>,
    },
    Retry(Retry),
    /// Waits for a reply, for a change of [`Phase`], or until this time.
    Wait(Duration),
    Fail(Verdict),
}

/// How the next context gets another owner key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum KeyChange {
    /// The current key may be valid, and is tried again after the others.
    Rotate,
    Discard,
}

/// New starts. If the timestamp, the epochs or the owner key change, they go to all operators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Retry {
    pub operators: OperatorSet,
    pub needs_sync: bool,
    pub needs_timestamp: bool,
    pub is_epoch_refused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    InvalidCredentials,
    Throttled { retry_after_s: u32 },
    Unavailable,
}

/// Returns the next action of a login that has no quorum of signatures.
pub(super) fn select_action(state: &State, now: Duration) -> Action {
    if state.phase == Phase::Expired {
        return Action::Fail(select_timeout_verdict(state, now));
    }
    // An evaluation cannot be taken back, so it is claimed only if three answers will combine.
    let (mut claimable, is_quorum_likely) = state.list_claimable();
    // If a slow operator lost its claim, the others would keep their entries. So it evaluates first.
    if !is_quorum_likely {
        claimable = claimable - state.list_operators(|it| !it.is_slow);
    }
    // A claim's entry outlasts a client that exits with its result, so three finishes get time first.
    let may_succeed = state.phase == Phase::Waiting
        && state.list_offers(|offer| matches!(offer.stage, Stage::Finished)).count() >= THRESHOLD;
    if !claimable.is_empty() && !may_succeed {
        return Action::Claim(claimable);
    }
    if state.has_new_evaluation && (state.is_opened || state.find_search_members().is_some()) {
        return Action::ProcessEvaluations;
    }
    let rejection = state.get_current_rejection();
    match (rejection.and_then(|it| rejection::select_action(state, it, now)), state.phase) {
        (Some(action), Phase::Waiting) | (Some(action @ Action::Fail(_)), _) => action,
        (_, Phase::Stalled) => select_stall_action(state, now),
        (_, Phase::RetryDue) => Action::Retry(select_retry(state, now)),
        _ => Action::Wait(Duration::MAX),
    }
}

/// Returns whether three operators have replied, and their latest replies give fewer capacity.
pub(super) fn is_limit_full(state: &State) -> bool {
    state.operators.iter().any(|it| it.reply.is_some_and(Reply::lacks_capacity))
        && compute_retry_delay(state, |it| it.reply, MIN_RETRY_AFTER_S).is_some()
}

fn select_timeout_verdict(state: &State, now: Duration) -> Verdict {
    // A retry for the awaited operator may have begun a new context, whose search is incomplete.
    if state.rejection.is_some()
        && state.awaited_operator.is_some_and(|it| state.get_operator(it).reply.is_none())
    {
        return Verdict::InvalidCredentials;
    }
    if let Some(verdict) = state.rejection.and_then(|it| rejection::select_verdict(state, it, now))
    {
        return verdict;
    }
    // A refusal counts while its request is repeated. An operator that accepted may have stopped since.
    let get_reply = |it: &OperatorState| {
        it.reply.filter(|reply| *reply != Reply::Accepted).or(it.get_current_reply())
    };
    let was_full = state.full_limit_time.is_some_and(|time| now < time + FULL_LIMIT_DELAY);
    compute_retry_delay(state, get_reply, MIN_RETRY_AFTER_S)
        .or(was_full.then_some(MIN_RETRY_AFTER_S))
        .map_or(Verdict::Unavailable, |retry_after_s| Verdict::Throttled { retry_after_s })
}

/// Fails if no three operators can serve the login under any owner key. Otherwise backs off.
fn select_stall_action(state: &State, now: Duration) -> Action {
    let is_unreachable = |it: &OperatorState| it.reachability == Reachability::Unreachable;
    let unable = state.list_operators(|it| {
        is_unreachable(it) || matches!(it.get_current_reply(), Some(Reply::Throttled { .. }))
    });
    // These admit the retry of an opened login, and only that removes their entry.
    let holders =
        state.list_operators(|it| state.is_opened && it.may_hold_capacity && is_unreachable(it));
    let awaits_holder = has_quorum_without(state, unable - holders);
    let key_change = match compute_retry_delay(state, OperatorState::get_current_reply, 0) {
        _ if has_quorum_without(state, unable) => {
            should_try_next_key(state, unable, now).then_some(KeyChange::Rotate)
        }
        // Either the key or an operator is out of date. The retry syncs, with the next key.
        None => state.has_disagreement.then_some(KeyChange::Rotate),
        Some(_) if awaits_holder => Some(KeyChange::Rotate),
        Some(_) if state.owner_keys.len() > 1 => Some(KeyChange::Discard),
        Some(retry_after_s) => return Action::Fail(Verdict::Throttled { retry_after_s }),
    };
    let key_change = key_change.filter(|_| state.owner_keys.len() > 1);
    Action::BackOff { release: list_releasable(state, now), key_change }
}

/// Returns whether an operator throttles the key, and a quorum without `unable` needs one that refuses
/// or has been silent for [`NEXT_KEY_DELAY`], or the version tags differ.
fn should_try_next_key(state: &State, unable: OperatorSet, now: Duration) -> bool {
    let excluded = OperatorSet::from_fn(|operator| {
        let own = state.get_operator(operator);
        unable.contains(operator)
            || own.get_current_reply().is_some_and(|reply| reply != Reply::Accepted)
            || own.silent_since.is_some_and(|time| now >= time + NEXT_KEY_DELAY)
    });
    has_better_key(state)
        && !state.list_throttling().is_empty()
        && (state.has_disagreement || !has_quorum_without(state, excluded))
}

/// Returns whether another key is unused, or an operator has throttled the current key but not the first.
///
/// Fewer refusals prove nothing, because stale operators admit an obsolete key. The changes must end,
/// because a new context discards a slow operator's answer.
fn has_better_key(state: &State) -> bool {
    let current = state.used_keys.iter().find(|it| Some(it.0) == state.context.owner_key);
    let first = state.used_keys.iter().find(|it| state.owner_keys.contains(&it.0));
    state.owner_keys.iter().any(|key| state.find_used_key(key).is_none())
        || first.zip(current).is_some_and(|(first, current)| !(current.1 - first.1).is_empty())
}

fn select_retry(state: &State, now: Duration) -> Retry {
    let has_reply = |reply| !state.list_operators(|it| it.reply == Some(reply)).is_empty();
    let is_epoch_refused =
        !state.list_operators(|it| it.get_current_reply() == Some(Reply::StaleEpochs)).is_empty();
    let signers = state.list_operators(|it| {
        it.get_current_reply() == Some(Reply::Accepted)
            && it.offer.as_ref().is_some_and(|offer| matches!(offer.stage, Stage::Finished))
    });
    // A sync and new signatures would not help, and would spread an overload to the other operators.
    let lacks_only_replies = signers.count() < THRESHOLD
        && (state.operators.iter()).all(|it| it.reply.is_none_or(|it| it == Reply::Accepted));
    let needs_sync = state.has_disagreement
        || is_epoch_refused
        || state.is_opened && !lacks_only_replies
        || state.rejection.is_some() && has_reply(Reply::Unusable);
    let due =
        state.list_operators(|it| it.reachability.get_due_time().is_none_or(|time| time <= now));
    // An unknown key becomes usable once three operators' replies confirm the new cluster.json.
    let needs_all = needs_sync || has_reply(Reply::Unusable);
    Retry {
        operators: if needs_all { due } else { due - state.list_evaluated() - signers },
        needs_sync,
        // A new timestamp loses the login's rank among those that wait, and discards evaluations
        // that already count as a guess.
        needs_timestamp: !state.is_timestamp_fresh,
        is_epoch_refused,
    }
}

/// Returns the seconds until three operators have capacity, if three have replied and fewer have it.
///
/// A stale operator refuses the current device key, so the refusal of an owner proof counts only
/// if three operators have reported its version tag. One of them has every acknowledged write.
fn compute_retry_delay(
    state: &State,
    get_reply: impl Fn(&OperatorState) -> Option<Reply>,
    busy_delay_s: u32,
) -> Option<u32> {
    let is_current = |operator: &OperatorState| {
        let has_equal_tag =
            |it: &OperatorState| it.version_tag.is_some() && it.version_tag == operator.version_tag;
        state.context.owner_key.is_none()
            || state.list_operators(has_equal_tag).count() >= THRESHOLD
    };
    let delays: Vec<_> = (state.operators.iter())
        .filter_map(|operator| match get_reply(operator)? {
            Reply::Throttled { retry_after_s } if is_current(operator) => {
                Some(retry_after_s.max(MIN_RETRY_AFTER_S))
            }
            Reply::Throttled { .. } | Reply::Accepted => Some(0),
            Reply::Busy => Some(busy_delay_s),
            _ => None,
        })
        .collect();
    select_by_rank(&delays, THRESHOLD - 1).filter(|delay| *delay > 0)
}

/// Returns the reservations whose group no operator that has accepted before is about to complete.
///
/// The others stay: released at every stall, they would never coincide with a distant operator's.
fn list_releasable(state: &State, now: Duration) -> OperatorSet {
    let is_expected = |it: &OperatorState| {
        it.reply == Some(Reply::Accepted)
            && it.reachability.get_due_time().is_some_and(|time| time > now)
    };
    state.list_offers(|offer| {
        let is_member =
            |it: &OperatorState| it.offer.as_ref().is_some_and(|it| it.group == offer.group);
        matches!(offer.stage, Stage::Reserved)
            && state.list_operators(|it| is_member(it) || is_expected(it)).count() < THRESHOLD
    })
}

fn has_quorum_without(state: &State, excluded: OperatorSet) -> bool {
    (state.contacted - excluded).count() >= THRESHOLD
}
