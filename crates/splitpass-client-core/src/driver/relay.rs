//! An operation's requests to its relay: their URL, their connection, and the change of range that passes a
//! silent relay. A slow response causes no second request: `journal/relay-hedging.md` has the reason.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, ready};

use futures::FutureExt as _;
use futures::channel::oneshot;
use splitpass_protocol::transport::{
    RELAY_PATH, RELAY_RANGE_COUNT, RELAY_RANGE_PLACEHOLDER, RelayResponse, ReplyBody,
};

use crate::delivery::timers::CONNECTION_REUSE_TIMEOUT;
use crate::operation::Operation;
use crate::{CarrierError, Carriers, PlatformFuture};

type Response = PlatformFuture<Result<Vec<u8>, CarrierError>>;

/// When a working relay responds to a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ResponseTime {
    /// It awaits no operator's part in the operation, so the next request waits for its connection.
    Immediate,
    /// After a round trip to the operators, so a retry after its silence goes to the relay of another range.
    /// The first of them that delivers a reply serves the rest of the operation.
    Round,
    Unknown,
}

/// Posts `body` to the operation's relay.
pub(super) fn post_to_relay(
    operation: &Operation,
    connections: &Arc<dyn Carriers>,
    body: Vec<u8>,
    response_time: ResponseTime,
) -> Response {
    let (sender, receiver) = oneshot::channel::<()>();
    let (mut previous, offset) = {
        let mut channels = operation.channels.lock();
        let receiver = (response_time == ResponseTime::Immediate).then_some(receiver);
        (std::mem::replace(&mut channels.immediate_request, receiver), channels.range_offset)
    };
    let (url, platform) = (build_relay_url(operation, offset), operation.get_platform());
    // Two requests that overlap need two HTTP/1.1 connections.
    let mut wait = (previous.take_if(|it| it.try_recv().is_ok()))
        .map(|it| (it, platform.sleep(CONNECTION_REUSE_TIMEOUT)));
    let mut response = wait.is_none().then(|| connections.post(&url, body.clone()));
    // It precedes the retry, which follows after a third of the timeout.
    let mut silence_timer = (response_time == ResponseTime::Round)
        .then(|| platform.sleep(operation.client.config.timeout / 4));
    // A balancer may give adjacent ranges to one relay.
    let step = RELAY_RANGE_COUNT / 2 - 2 + (operation.client.shared.get_relay_seed() % 5) as u8;
    let (channels, connections) = (Arc::clone(&operation.channels), Arc::clone(connections));
    Box::pin(poll_fn(move |context| {
        // The caller drops this future with its result, which cancels the next request's `wait`.
        let _sender = &sender;
        if let Some((previous, timer)) = &mut wait {
            if previous.poll_unpin(context).is_pending() {
                ready!(timer.poll_unpin(context));
            }
            wait = None;
        }
        if silence_timer.take_if(|it| it.poll_unpin(context).is_ready()).is_some() {
            let mut channels = channels.lock();
            channels.range_offset = (offset + step) % RELAY_RANGE_COUNT;
            channels.is_range_tentative = true;
        }
        let response = response.get_or_insert_with(|| connections.post(&url, body.clone()));
        let result = ready!(response.poll_unpin(context));
        let mut channels = channels.lock();
        if channels.is_range_tentative && result.as_deref().is_ok_and(has_sealed_reply) {
            (channels.range_offset, channels.is_range_tentative) = (offset, false);
        }
        Poll::Ready(result)
    }))
}

/// A relay that has lost its links responds at once, with hints.
fn has_sealed_reply(response: &[u8]) -> bool {
    RelayResponse::decode(response)
        .is_ok_and(|it| it.0.iter().any(|packet| matches!(packet.body, ReplyBody::Sealed(_))))
}

/// Returns the parts of the relay's URL before and after its placeholder.
pub(super) fn split_relay_url(operation: &Operation) -> Option<(&str, &str)> {
    let (url, placeholder) =
        (operation.client.config.relay.as_deref()?, RELAY_RANGE_PLACEHOLDER.as_bytes());
    let start = url.as_bytes().windows(placeholder.len()).position(|it| it == placeholder)?;
    Some((&url[..start], &url[start + placeholder.len()..]))
}

/// `range_offset` is added to the account's range.
fn build_relay_url(operation: &Operation, range_offset: u8) -> String {
    let Operation { client, cluster, account, .. } = operation;
    let url = match split_relay_url(operation) {
        Some((prefix, suffix)) => {
            let partition = cluster.get_partition(account);
            let range = cluster.select_relay_range(partition, client.shared.get_relay_seed());
            let range = usize::from((range + range_offset) % RELAY_RANGE_COUNT);
            [prefix, &"0123456789abcdef"[range..=range], suffix].concat()
        }
        None => client.config.relay.clone().unwrap_or_default(),
    };
    [url.trim_end_matches('/'), RELAY_PATH].concat()
}
