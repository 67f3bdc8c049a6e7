//! What a login reports when its password opens nothing.
//!
//! Only five evaluations prove that the password is wrong: any fewer include at most two honest ones
//! if two operators lie, and their lies can be consistent. So the password counts as wrong only if
//! every absent operator is [`Availability::Excluded`]. It is then either wrong, or fewer than three
//! honest operators are in service.

use std::time::Duration;

use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::{OperatorIndex, THRESHOLD};

use super::{Action, KeyChange, MIN_RETRY_AFTER_S, Verdict, list_releasable};
use crate::delivery::Reachability;
use crate::delivery::timers::{CONNECTION_DELAY, REQUEST_TIMEOUT, scale};
use crate::login::state::{OperatorState, Rejection, Reply, State};

/// How long after the third evaluation a rejection waits for an operator that has never replied.
/// It covers a start that waits for capacity, for a slow disk, or for its repetition after a loss,
/// and leaves 250 ms for the first round of a verdict within 2 s.
const SILENCE_TIMEOUT: Duration = scale(REQUEST_TIMEOUT, 7, 4);
/// How long it waits after a slow search, during which no request is repeated.
pub(in crate::login) const REPETITION_TIMEOUT: Duration = scale(REQUEST_TIMEOUT, 1, 2);
/// How long it waits after the request began to use the last carrier, which a slow search or a relay
/// can delay. It covers a round trip and a start that waits for capacity.
const LAST_CARRIER_TIMEOUT: Duration = scale(REQUEST_TIMEOUT, 3, 4);
/// How long after the login's start a slow node has had its chance to answer a retry.
const FIRST_RETRY_TIMEOUT: Duration = scale(REQUEST_TIMEOUT, 5, 4);

/// What is known about an operator whose evaluation a rejected search lacked.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Availability {
    /// It has lied, has declared itself out of service, or does not reply on any carrier.
    Excluded,
    /// It has shown no sign of service, and is excluded if it stays silent until this time.
    Silent(Duration),
    /// It is in service and at its guess limit.
    Throttling,
    /// It is in service, and a retry may get its evaluation.
    Expected,
}

/// Ends the login once no absent operator is expected to answer. Returns `None` while one is.
pub(super) fn select_action(state: &State, rejection: Rejection, now: Duration) -> Option<Action> {
    let query_time = get_query_time(state, rejection).filter(|_| now < rejection.deadline);
    if query_time.is_some_and(|time| time <= now) {
        return Some(Action::FetchOutages(rejection.members));
    }
    let mut end_times = Vec::new();
    for index in (state.contacted - rejection.members).iter() {
        let operator = state.get_operator(index);
        match classify_operator(state, index, rejection, now) {
            Availability::Throttling => {}
            Availability::Expected => return None,
            _ if is_awaited_until_timeout(state, operator, rejection) => return None,
            Availability::Excluded if !is_silent(operator) => {}
            // Any three evaluations are consistent, so a single liar among them goes unnoticed.
            Availability::Excluded if rejection.members.count() == THRESHOLD => return None,
            // Four include two honest members, which tell an outage from a slow reply.
            Availability::Excluded if now >= rejection.deadline || has_outage(state, index) => {}
            Availability::Excluded => return Some(Action::Wait(rejection.deadline)),
            Availability::Silent(end_time) => end_times.push((index, end_time)),
        }
    }
    let get_due_time =
        |index| state.get_operator(index).reachability.get_due_time().unwrap_or(Duration::MAX);
    let overdue: OperatorSet =
        end_times.iter().map(|it| it.0).filter(|index| get_due_time(*index) <= now).collect();
    if !overdue.is_empty() {
        return Some(Action::Repeat(overdue));
    }
    if let Some(time) = end_times.iter().map(|&(index, time)| get_due_time(index).min(time)).min() {
        return Some(Action::Wait(query_time.map_or(time, |it| it.min(time))));
    }
    Some(match select_verdict(state, rejection, now)? {
        Verdict::Throttled { .. } if state.owner_keys.len() > 1 => Action::BackOff {
            release: list_releasable(state, now),
            key_change: Some(KeyChange::Discard),
        },
        verdict => Action::Fail(verdict),
    })
}

/// Returns `None` if the password may be correct, and no guess limit has kept it from being proved.
pub(super) fn select_verdict(
    state: &State,
    rejection: Rejection,
    now: Duration,
) -> Option<Verdict> {
    let mut remaining = ((state.contacted - rejection.members).iter())
        .filter(|it| classify_operator(state, *it, rejection, now) != Availability::Excluded)
        .map(|index| state.get_operator(index))
        .peekable();
    if remaining.peek().is_none() {
        return Some(Verdict::InvalidCredentials);
    }
    let mut delays = remaining.filter_map(|operator| match operator.reply {
        Some(Reply::Throttled { retry_after_s }) => Some(retry_after_s.max(MIN_RETRY_AFTER_S)),
        _ => operator.has_lacked_capacity.then_some(MIN_RETRY_AFTER_S),
    });
    // Three operators had capacity, so the delay that a single other one names is not passed on.
    let retry_after_s = delays.next()?.min(delays.next().unwrap_or(MIN_RETRY_AFTER_S));
    Some(Verdict::Throttled { retry_after_s })
}

/// Returns when an absent operator gets a connection, which a verdict needs unless four members miss
/// its heartbeats.
///
/// Most rejections are typos, and a connection burdens a slow node. So one that is known to be slow gets
/// it late. Any other may be an honest operator whose UDP is blocked, and needs the whole timeout.
pub(in crate::login) fn get_connection_time(
    state: &State,
    index: OperatorIndex,
    rejection: Rejection,
    timeout: Duration,
) -> Duration {
    let operator = state.get_operator(index);
    let last_time = rejection.deadline.saturating_sub(REQUEST_TIMEOUT.max(timeout / 3));
    // The members' reports get time to arrive.
    let report_time = rejection.end_time + CONNECTION_DELAY;
    let is_stalled = state.stalled.contains(index);
    // A retry will probably get the evaluation of an operator that sheds, and so a fourth member.
    let awaits_retry = (state.contacted - rejection.members)
        .iter()
        .any(|it| state.get_operator(it).is_shedding && (it == index || is_stalled));
    last_time.min(if get_outage_time(state, index, rejection).is_some() {
        return Duration::MAX;
    } else if has_outage(state, index) {
        // A refused connection could end the wait.
        Duration::ZERO
    } else if !rejection.is_consistent || state.requires_all_answers {
        rejection.first_start_time + CONNECTION_DELAY
    } else if awaits_retry {
        last_time
    } else if is_stalled || operator.has_hint || operator.reply.is_some() {
        report_time.max(rejection.deadline.saturating_sub(timeout / 3 * 2))
    } else {
        report_time.max(state.start_time + FIRST_RETRY_TIMEOUT)
    })
}

/// Returns the only operator that a rejection by the four others awaits beyond its silence timeout.
pub(in crate::login) fn find_awaited_operator(
    state: &State,
    now: Duration,
) -> Option<OperatorIndex> {
    let rejection = state.get_current_rejection().filter(|it| it.members.count() > THRESHOLD)?;
    (state.contacted - rejection.members).iter().find(|index| {
        let operator = state.get_operator(*index);
        is_silent(operator)
            && !is_awaited_until_timeout(state, operator, rejection)
            && classify_operator(state, *index, rejection, now) == Availability::Excluded
    })
}

/// Returns when to ask the members about the silent operators, unless they were asked or the answer
/// would not count. Three members first give the others time to answer.
fn get_query_time(state: &State, rejection: Rejection) -> Option<Duration> {
    let is_useful =
        |it: &OperatorState| is_silent(it) && !is_awaited_until_timeout(state, it, rejection);
    let delay =
        if rejection.members.count() > THRESHOLD { Duration::ZERO } else { CONNECTION_DELAY / 2 };
    (state.outages.is_none() && !state.list_operators(is_useful).is_empty())
        .then_some(rejection.end_time + delay)
}

fn has_outage(state: &State, index: OperatorIndex) -> bool {
    state.outages.is_some_and(|outages| outages.contains(index))
}

/// Returns when four members' reports exclude the operator, if it sends nothing until then. After a
/// stall of under 10 s that is the deadline.
fn get_outage_time(state: &State, index: OperatorIndex, rejection: Rejection) -> Option<Duration> {
    let operator = state.get_operator(index);
    let time = operator.silence_timeout.filter(|_| {
        rejection.members.count() > THRESHOLD
            && operator.reply.is_none()
            && !is_awaited_until_timeout(state, operator, rejection)
    })?;
    match has_outage(state, index) {
        true => Some(time),
        false => state.stalled.contains(index).then_some(time.max(rejection.deadline)),
    }
}

fn classify_operator(
    state: &State,
    index: OperatorIndex,
    rejection: Rejection,
    now: Duration,
) -> Availability {
    let operator = state.get_operator(index);
    match classify_latest_reply(state, index, rejection, now) {
        // It was in service, and only its guess limit withheld the evaluation.
        Availability::Excluded
            if operator.has_lacked_capacity && !operator.is_malicious(rejection) =>
        {
            Availability::Throttling
        }
        availability => availability,
    }
}

fn classify_latest_reply(
    state: &State,
    index: OperatorIndex,
    rejection: Rejection,
    now: Duration,
) -> Availability {
    let (operator, Rejection { context, version_tag, .. }) = (state.get_operator(index), rejection);
    match operator.reply {
        _ if operator.is_malicious(rejection) => Availability::Excluded,
        // The operator or the only honest member is stale, and may catch up by a sync.
        _ if operator.has_other_tag(context, version_tag) => match operator.reachability {
            Reachability::Unreachable => Availability::Excluded,
            _ => Availability::Expected,
        },
        // A refusal of another owner key says nothing about this one.
        Some(Reply::Throttled { .. }) => {
            match context.owner_key.is_none()
                || operator.version_tag == Some((context, version_tag))
            {
                true => Availability::Throttling,
                false => Availability::Expected,
            }
        }
        Some(Reply::Refused) if operator.reachability == Reachability::Idle => {
            Availability::Excluded
        }
        None | Some(Reply::Refused) => {
            let end_time = (rejection.first_start_time + SILENCE_TIMEOUT)
                .max(rejection.end_time + REPETITION_TIMEOUT)
                .max(operator.last_carrier_time.unwrap_or(now) + LAST_CARRIER_TIMEOUT)
                .min(get_outage_time(state, index, rejection).unwrap_or(Duration::MAX));
            if now < end_time { Availability::Silent(end_time) } else { Availability::Excluded }
        }
        _ if operator.reachability == Reachability::Unreachable => Availability::Excluded,
        // It has refused this very timestamp, so its clock is wrong.
        _ if operator.get_current_reply() == Some(Reply::ClockSkew) && state.is_timestamp_fresh => {
            Availability::Excluded
        }
        Some(_) => Availability::Expected,
    }
}

/// Returns whether an operator that seems out of service still gets the whole timeout to return.
fn is_awaited_until_timeout(state: &State, operator: &OperatorState, rejection: Rejection) -> bool {
    !rejection.is_consistent && !operator.is_malicious(rejection)
        || state.requires_all_answers && is_silent(operator)
}

fn is_silent(operator: &OperatorState) -> bool {
    operator.reply.is_none() && operator.reachability != Reachability::Unreachable
}
