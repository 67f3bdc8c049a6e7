//! Prints every packet, request, reply and write message if `SPLITPASS_SIM_TRACE` is set.
//!
//! The trace draws no random number, so it does not change a seed's run.

use std::fmt::Debug;
use std::sync::LazyLock;

use splitpass_node::{PeerRequest, paxos};
use splitpass_protocol::AccountId;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::{Refusal, Reply, Request, Response};
use splitpass_protocol::transport::{ReplyBody, ReplyPacket};

use crate::{NodeName, Scheduler};

/// Of a value without a summary of its own.
const MAX_VALUE_LENGTH: usize = 120;

static IS_ENABLED: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("SPLITPASS_SIM_TRACE").is_some());

/// Returns the result of `describe` if the trace is enabled.
pub(crate) fn describe_if_enabled<T>(describe: impl FnOnce() -> Option<T>) -> Option<T> {
    IS_ENABLED.then(describe).flatten()
}

/// Prints the result of `describe` as an event at `node`.
pub(crate) fn print_event(
    scheduler: &Scheduler,
    node: NodeName,
    describe: impl FnOnce() -> String,
) {
    if *IS_ENABLED {
        let time_us = scheduler.get_elapsed_time().as_micros();
        println!("{time_us} us: node {}.{}: {}", node.operator, node.id.0, describe());
    }
}

/// Names the account, and a start's attempt by its blinded element.
pub(crate) fn describe_request(request: &Request) -> String {
    let details = match request {
        Request::Start(start) | Request::Reserve(start) => format!(
            "Start {} timestamp={} claim={} sync={} proof={} epochs={:?}",
            abbreviate(&start.ke1.get_blinded_element().0),
            start.timestamp.0,
            start.claim_reservation,
            start.sync,
            start.owner_proof.as_ref().map_or("none".to_owned(), get_variant_name),
            start.epochs,
        ),
        Request::Finish(finish) => format!("Finish {}", abbreviate(&finish.handshake.0)),
        Request::Release { attempt, .. } => format!("Release {}", abbreviate(&attempt.0)),
        Request::Authorize(it) => format!("Authorize {:?} sync={}", it.intent.kind, it.sync),
        Request::Write(write) => {
            let statement = &write.authorization.statement;
            let (version, abort_count) =
                (statement.instance.version, statement.instance.abort_count);
            format!("Write {:?} instance={version}.{abort_count}", statement.intent.kind)
        }
        other => get_variant_name(other),
    };
    format!("{} {details}", request.get_account().as_ref().map_or_else(String::new, name_account))
}

pub(crate) fn describe_reply(reply: &Reply) -> String {
    match &reply.result {
        Ok(Response::Start(start)) => {
            let tag = abbreviate(&start.version_tag.0);
            match &start.evaluation {
                Some(it) => format!("Evaluation {} tag={tag}", abbreviate(&it.handshake.0)),
                None => format!("Reservation tag={tag}"),
            }
        }
        Ok(response @ (Response::Finish(_) | Response::Authorize { .. })) => {
            get_variant_name(response)
        }
        Ok(response) => truncate_value(response),
        Err(refusal) => truncate_value(refusal),
    }
}

pub(crate) fn describe_reply_packet(reply: Option<&ReplyPacket>) -> String {
    match reply.map(|it| &it.body) {
        None => "silence".to_owned(),
        Some(ReplyBody::Hint(hint)) => get_variant_name(hint),
        Some(body) => get_variant_name(body),
    }
}

/// Returns `None` unless `bytes` are a prepare or an accept.
pub(crate) fn describe_peer_request(bytes: &[u8]) -> Option<String> {
    let (name, instance, ballot) = match decode(bytes).ok()? {
        PeerRequest::Write(paxos::PeerRequest::Prepare { authorization, ballot }) => {
            ("Prepare", authorization.statement.instance, ballot)
        }
        PeerRequest::Write(paxos::PeerRequest::Accept { request, .. }) => {
            let name = if request.proposal.value.is_some() { "Accept" } else { "Accept abort" };
            (name, request.get_instance(), request.ballot)
        }
        _ => return None,
    };
    let account = name_account(&instance.account);
    Some(format!(
        "{account} {name} instance={}.{} {ballot:?}",
        instance.version, instance.abort_count
    ))
}

pub(crate) fn describe_peer_response(bytes: &[u8]) -> String {
    match decode::<Result<paxos::PeerResponse, Refusal>>(bytes) {
        Ok(Ok(response)) => get_variant_name(&response),
        other => truncate_value(&other),
    }
}

pub(crate) fn name_account(account: &AccountId) -> String {
    format!("account={}", abbreviate(&account.0))
}

pub(crate) fn abbreviate(bytes: &[u8]) -> String {
    bytes.iter().take(3).map(|byte| format!("{byte:02x}")).collect()
}

fn get_variant_name(value: &impl Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}

fn truncate_value(value: &impl Debug) -> String {
    format!("{value:?}").chars().take(MAX_VALUE_LENGTH).collect()
}
