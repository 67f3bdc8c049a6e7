//! The Paxos acceptor.

use std::cmp::Ordering;
use std::sync::Arc;

use splitpass_protocol::account::{Instance, WriteValue};
use splitpass_protocol::cluster::KeyPolicy;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::{Authorization, Certified};
use splitpass_protocol::{Epochs, THRESHOLD};

use super::MAX_BALLOT_SKEW;
use super::PeerResponse;
use super::proposal::{Promise, SignedPromise, verify_authorization};
use super::retired_keys::check_key_epochs;
use super::schedule::{MAX_BALLOT_LEAD, OPEN_PERIOD};
use crate::records::signatures::sign_statement;
use crate::records::{Accepted, AcceptorState, Ballot, Record};
use crate::{Node, records, repair};

/// What an acceptor holds when a message for its next instance arrives.
struct Position {
    record: Record,
    state: Option<AcceptorState>,
    recorded_epochs: Epochs,
}

/// Promises `ballot`, durably, unless a rule forbids it.
pub(super) async fn handle_prepare(
    node: &Arc<Node>,
    authorization: Certified<Authorization>,
    ballot: Ballot,
) -> Result<PeerResponse, Refusal> {
    let instance = authorization.statement.instance;
    let now = node.get_trusted_time()?;
    if ballot.time.abs_diff(now) > MAX_BALLOT_SKEW {
        return Err(Refusal::ClockSkew);
    }
    verify_authorization(node, &authorization, now)?;
    // Delaying an early ballot keeps a fast clock live, and stops it from blocking later slots.
    let lead = ballot.time.saturating_duration_since(now + MAX_BALLOT_LEAD);
    if !lead.is_zero() {
        node.environment.sleep(lead).await;
    }

    let response = update_instance(node, &instance, &ballot, |position| {
        let now = node.get_trusted_time()?;
        let state = match position.state {
            None => {
                AcceptorState { authorization, opened_at: now, promised: ballot, accepted: None }
            }
            Some(state) => {
                let is_open = state.opened_at.abs_diff(now) < OPEN_PERIOD;
                // Refusing an equal ballot lets a proposer restart without a durable counter.
                if ballot <= state.promised || !(is_open || ballot.is_in_slot(&instance.account)) {
                    return Ok(Err(PeerResponse::Preempted));
                }
                AcceptorState { promised: ballot, ..state }
            }
        };
        state.write(node)?;
        Ok(Ok((state.accepted, position.recorded_epochs)))
    });
    let (accepted, recorded_epochs) = match response.await? {
        Ok(promised) => promised,
        Err(rejection) => return Ok(rejection),
    };
    let durability = node.store.flush();
    let promise =
        Promise { instance, ballot, accepted: accepted.as_ref().map(Accepted::get_digest) };
    let signature = sign_statement(node, &promise);
    durability.await?;
    Ok(PeerResponse::Promised { accepted: accepted.map(Box::new), signature, recorded_epochs })
}

/// Accepts `request`, durably, unless a rule forbids it. A re-proposal comes with `promises`.
pub(super) async fn handle_accept(
    node: &Arc<Node>,
    request: Accepted,
    promises: Option<[SignedPromise; THRESHOLD]>,
) -> Result<PeerResponse, Refusal> {
    let (instance, ballot) = (request.get_instance(), request.ballot);
    let now = node.get_trusted_time()?;
    match &promises {
        Some(promises) => request.verify_reproposal(node, promises)?,
        None if ballot != request.proposal.first_ballot => return Err(Refusal::InvalidProof),
        None => {
            let expiry = request.proposal.authorization.statement.expiry;
            let (is_timely, policy) = match request.proposal.value {
                Some(_) => (now < expiry, KeyPolicy::Active),
                None => (now + MAX_BALLOT_LEAD >= expiry, KeyPolicy::Historical),
            };
            request.verify_proposal(node, policy)?;
            if !is_timely {
                return Err(Refusal::ClockSkew);
            }
        }
    }

    let response = update_instance(node, &instance, &ballot, |position| {
        let value = request.proposal.value.as_ref();
        let (vote, _) = position.record.build_vote(ballot, value, request.proposal.get_time())?;
        // A value that may have been chosen must stay proposable.
        if let (None, Some(value)) = (&promises, value) {
            check_first_proposal(node, &position.record, value)?;
        }
        let state = position.state.unwrap_or_else(|| AcceptorState {
            authorization: request.proposal.authorization.clone(),
            opened_at: now,
            promised: ballot,
            accepted: None,
        });
        let is_equivocation = state.accepted.as_ref().is_some_and(|accepted| {
            accepted.ballot == ballot && accepted.get_digest() != request.get_digest()
        });
        if ballot < state.promised || is_equivocation {
            return Ok(Err(PeerResponse::Preempted));
        }
        AcceptorState { promised: ballot, accepted: Some(request), ..state }.write(node)?;
        Ok(Ok(vote))
    });
    let vote = match response.await? {
        Ok(vote) => vote,
        Err(rejection) => return Ok(rejection),
    };
    let durability = node.store.flush();
    let signature = sign_statement(node, &vote);
    durability.await?;
    Ok(PeerResponse::Accepted(signature))
}

/// Refuses a value that would end this operator's part in the account, or a pending reset, and an
/// account key that it has not enabled.
fn check_first_proposal(node: &Node, record: &Record, value: &WriteValue) -> Result<(), Refusal> {
    node.check_key_creation(&record.state, value)?;
    match (value, &record.state.live) {
        // A reset can follow any other write by password.
        (WriteValue::Delete(_), Some(live)) => {
            node.check_no_pending_reset(&record.account, &live.recovery_key, record.state.history)
        }
        _ => check_key_epochs(node, value),
    }
}

/// Runs `update` under the account's lock if this node may vote in `instance` under the ballot's
/// epochs. The inner error is the response of a node that does not vote.
///
/// It first asks the proposer for the record that `instance` follows, if this node missed it.
async fn update_instance<T>(
    node: &Arc<Node>,
    instance: &Instance,
    ballot: &Ballot,
    update: impl FnOnce(Position) -> Result<Result<T, PeerResponse>, Refusal>,
) -> Result<Result<T, PeerResponse>, Refusal> {
    let mut may_fetch = ballot.operator != node.operator;
    loop {
        {
            let guard = node.lock_account(&instance.account);
            let recorded_epochs = guard.check_serving()?;
            let record = records::read_record(node, &instance.account)?;
            match record.get_next_instance().cmp(instance) {
                Ordering::Greater => return Ok(Err(PeerResponse::Decided(Box::new(record)))),
                Ordering::Equal => {
                    guard.check_epochs(Some(ballot.epochs))?;
                    let state = read_state(node, instance)?;
                    return update(Position { record, state, recorded_epochs });
                }
                Ordering::Less if std::mem::take(&mut may_fetch) => {}
                Ordering::Less => return Err(Refusal::Undecided),
            }
        }
        repair::fetch_account(node, instance.account, ballot.operator).await;
    }
}

fn read_state(node: &Node, instance: &Instance) -> Result<Option<AcceptorState>, Refusal> {
    let state = AcceptorState::read(node, &instance.account)?;
    // A rebuild can import a later instance before the record that precedes it.
    if state.as_ref().is_some_and(|state| state.get_instance() > *instance) {
        return Err(Refusal::Undecided);
    }
    Ok(state.filter(|state| state.get_instance() == *instance))
}
