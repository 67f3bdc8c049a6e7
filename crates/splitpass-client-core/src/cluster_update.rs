//! Waits for the operators' `cluster.json`, before a result depends on the client's own copy.

use std::time::Duration;

use splitpass_protocol::THRESHOLD;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::Request;
use splitpass_protocol::subsets::OperatorSet;

use super::ClientError;
use super::delivery::timers::REQUEST_TIMEOUT;
use super::exchange::{Event, Exchange};
use super::operation::Operation;

/// How often an operation checks whether the `cluster.json` that it waits for has arrived.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How often it asks the operators for their digests while it lacks a confirmation.
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// How often a wait for documents renews its reports. A download first gets time to change its route.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// Returns once the client has the documents of three operators, and the others had time to reply.
pub(super) async fn fetch_documents(operation: Operation) -> Result<(), ClientError> {
    let mut exchange = Exchange::new(operation);
    exchange.needs_placements = true;
    // A status has the document's digest, and only an unknown digest starts a download.
    let request = encode(&Request::GetStatus);
    exchange.operation.get_operators().iter().for_each(|it| exchange.send(it, &request));
    let mut end_time = None;
    let result = loop {
        let event = exchange.wait_for_event().await;
        let silent = exchange.operation.list_silent_operators();
        // A document that does not chain stays unknown, and has nothing to adopt.
        let updated = exchange.operation.list_updated_operators()
            - OperatorSet::from_fn(|it| exchange.has_sent_document[it.to_offset()]);
        let missing = OperatorSet::from_fn(|it| silent.contains(it) || updated.contains(it));
        match event {
            Event::Reply(_) => {}
            Event::Stall if exchange.operation.has_quorum_without(missing) => {
                // One operator's document may hold a key that the others lack.
                exchange.driver.expedite_downloads();
                let now = exchange.get_time();
                if updated.is_empty() || now >= *end_time.get_or_insert(now + REQUEST_TIMEOUT) {
                    break Ok(());
                }
            }
            Event::Deadline if exchange.operation.has_quorum_without(missing) => break Ok(()),
            Event::Stall if exchange.check_permanent_failures().is_ok() => {}
            Event::Stall | Event::Deadline => break Err(exchange.build_unavailable_error()),
            Event::Retry => {
                for operator in exchange.list_due().iter().filter(|it| silent.contains(*it)) {
                    exchange.send(operator, &request);
                }
                updated.iter().for_each(|operator| exchange.request_cluster_update(operator));
            }
        }
    };
    exchange.linger();
    result
}

/// Waits while three operators, and so an honest one, may hold an update that is not adopted.
pub(super) async fn wait_for_cluster_update(operation: &mut Operation) -> Result<(), ClientError> {
    if operation.awaits_cluster_update() {
        let mut exchange = Exchange::new(operation.clone());
        let mut status_time = exchange.get_time() + REFRESH_INTERVAL;
        while exchange.operation.awaits_cluster_update() {
            if exchange.get_time() >= operation.deadline {
                let detail =
                    "their newer cluster.json did not arrive, or does not chain from the client's";
                return Err(ClientError::Unavailable(detail.to_owned()));
            }
            // A reported document may never arrive, but newer reports can settle the update without it.
            if exchange.get_time() >= status_time {
                status_time = exchange.get_time() + REFRESH_INTERVAL;
                // An operator may have replaced the keys under which this exchange seals.
                if exchange.operation.has_newer_cluster() {
                    let mut current = exchange.operation.clone();
                    current.adopt_cluster();
                    std::mem::replace(&mut exchange, Exchange::new(current)).linger();
                }
                for operator in exchange.list_due().iter() {
                    exchange.send(operator, &encode(&Request::GetStatus));
                }
            }
            for operator in exchange.operation.list_updated_operators().iter() {
                exchange.request_cluster_update(operator);
            }
            exchange.sleep(POLL_INTERVAL).await;
        }
        // A late reply tells the next phases which carrier reaches its operator.
        exchange.linger();
    }
    operation.adopt_cluster();
    Ok(())
}

/// Waits until three operators list the client's current Argon2 profile under its index.
///
/// A credential names only that index. If another settings update took it, no password would open
/// the credential.
pub(super) async fn wait_for_profile_confirmation(
    operation: &mut Operation,
) -> Result<(), ClientError> {
    let is_confirmed = |it: &Operation| it.client.shared.count_profile_holders() >= THRESHOLD;
    if !is_confirmed(operation) {
        let (mut exchange, mut status_time) = (Exchange::new(operation.clone()), Duration::ZERO);
        while !is_confirmed(operation) {
            let now = exchange.get_time();
            if now >= operation.deadline {
                let detail =
                    "fewer than three list the Argon2 profile of the client's cluster.json";
                return Err(ClientError::Unavailable(detail.to_owned()));
            }
            if now >= status_time {
                status_time = now + STATUS_INTERVAL;
                for operator in exchange.list_due().iter() {
                    exchange.send(operator, &encode(&Request::GetStatus));
                }
            }
            exchange.sleep(POLL_INTERVAL).await;
        }
    }
    operation.adopt_cluster();
    Ok(())
}
