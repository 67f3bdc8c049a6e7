//! Lets a client's frequent session checks ask only the three operators that were fastest, and the others
//! if those are late or disagree: see `journal/session-checks-and-changes.md`.
//!
//! WebAssembly omits it, because every browser would download its 1 KB.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;
use splitpass_protocol::message::{Request, Response};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::{Epochs, OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::channels::Channels;
use crate::delivery::Delivery;
use crate::delivery::timers::{REQUEST_TIMEOUT, get_probe_timeout};
use crate::exchange::{Event, Exchange};
use crate::operation::Failure;
use crate::quorum::{Votes, collect_votes_with, find_agreement};
use crate::quorum_cache::{Owners, Quorum, Slot};

/// As [`collect_votes_with`], for a `request` that changes nothing.
pub(crate) async fn collect_votes(
    exchange: &mut Exchange,
    request: &Request,
    read_vote: impl Fn(&Response) -> Option<(bool, Epochs)>,
    mut should_retry: impl FnMut(&Exchange) -> bool,
) -> Option<bool> {
    let owners = OperatorIndex::ALL.map(|it| exchange.operation.get_owner(it).id);
    let slot = wait_for_slot(exchange, owners).await?;
    // Among concurrent checks the other operators repair a loss, and copies would add to an overload.
    exchange.driver.scheduler.conditions.sends_datagrams_once = !slot.is_only_slot();
    let timeout = exchange.operation.get_platform().sleep(REQUEST_TIMEOUT);
    let slot = Mutex::new(Some(slot));
    let take_slot = || slot.lock().take();
    // Three prompt replies show no overload. Forged tokens could otherwise close the window for all others.
    let handle_stall = |exchange: &Exchange| {
        let replied = exchange.driver.scheduler.list_operators(Delivery::is_settled);
        if (replied - exchange.list_failed(Failure::is_overload)).count() >= THRESHOLD {
            drop(take_slot());
        }
        should_retry(exchange)
    };
    let check = pin!(ask_operators(exchange, owners, request, read_vote, handle_stall));
    match select(check, timeout).await {
        Either::Left((result, _)) => {
            result.inspect(|_| take_slot().into_iter().for_each(Slot::record_success))
        }
        Either::Right(((), result)) => {
            take_slot().into_iter().for_each(Slot::record_timeout);
            result.await
        }
    }
}

/// Returns `None` at the operation's deadline.
async fn wait_for_slot(exchange: &mut Exchange, owners: Owners) -> Option<Slot> {
    let operation = &exchange.operation;
    let receiver = match operation.client.shared.quorum_cache.get_window(owners).acquire_slot() {
        Ok(slot) => return Some(slot),
        Err(receiver) => receiver,
    };
    // The checks in progress would otherwise find the pool empty, and cost the nodes key exchanges.
    *operation.channels.lock() = Channels::default();
    let timeout = operation.deadline.saturating_sub(operation.get_monotonic_time());
    let Either::Left((Ok(slot), _)) =
        select(receiver, operation.get_platform().sleep(timeout)).await
    else {
        return None;
    };
    operation.borrow_channels();
    *exchange = Exchange::new(operation.clone());
    Some(slot)
}

async fn ask_operators(
    exchange: &mut Exchange,
    owners: Owners,
    request: &Request,
    read_vote: impl Fn(&Response) -> Option<(bool, Epochs)>,
    handle_stall: impl FnMut(&Exchange) -> bool,
) -> Option<bool> {
    let (client, start_time) = (exchange.operation.client.clone(), exchange.get_time());
    let (cache, operators) = (&client.shared.quorum_cache, exchange.operation.get_operators());
    let quorum = cache.select_quorum(owners, start_time);
    let quorum = quorum.filter(|it| (it.members - operators).is_empty());
    let mut votes = [None; OPERATOR_COUNT];
    if let Some(Quorum { members, latency, .. }) = quorum {
        members.iter().for_each(|operator| exchange.send_request(operator, request));
        let deadline = start_time + get_probe_timeout(latency);
        let result = wait_for_members(exchange, deadline, &read_vote, &mut votes).await;
        cache.record_latency(owners, result.map(|_| exchange.get_time() - start_time));
        if result.is_some() {
            return result;
        }
    }
    let result =
        collect_votes_with(exchange, request, read_vote, &[], &mut votes, handle_stall).await?;
    if quorum.is_none() {
        let has_voted = |it: OperatorIndex| votes[it.to_offset()].is_some_and(|it| it.0 == result);
        let (members, now) = (OperatorSet::from_fn(has_voted), exchange.get_time());
        cache.insert_quorum(owners, members, now - start_time, now);
    }
    Some(result)
}

/// Returns `None` at `deadline`, and as soon as the three operators that were asked cannot agree.
async fn wait_for_members(
    exchange: &mut Exchange,
    deadline: Duration,
    read_vote: impl Fn(&Response) -> Option<(bool, Epochs)>,
    votes: &mut Votes<bool>,
) -> Option<bool> {
    for _ in 0..THRESHOLD {
        let Event::Reply(reply) = exchange.wait_for_event_until(deadline).await? else {
            return None;
        };
        votes[reply.operator.to_offset()] = Some(read_vote(&reply.result.ok()?)?);
    }
    find_agreement(votes)
}
