//! An operation's requests to its relay: their URL, their connection, and the hedged request that passes a
//! slow or dead relay. `journal/relay-hedging.md` has the measurements.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt as _;
use futures::channel::oneshot;
use futures::future::select;
use splitpass_protocol::transport::{
    RELAY_PATH, RELAY_RANGE_COUNT, RELAY_RANGE_PLACEHOLDER, RelayResponse,
};

use crate::delivery::timers::{CONNECTION_REUSE_TIMEOUT, HEDGE_DELAY};
use crate::operation::Operation;
use crate::{CarrierError, Carriers, PlatformFuture};

type Response = PlatformFuture<Result<Vec<u8>, CarrierError>>;

/// When a working relay responds to a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ResponseTime {
    /// It awaits no operator's part in the operation, so the next request waits for its connection.
    Immediate,
    /// After a round trip to the operators, so a longer silence causes a hedged request.
    Round,
    Unknown,
}

/// Posts `body` to the operation's relay. Two requests that overlap need two HTTP/1.1 connections.
pub(super) fn post_to_relay(
    operation: &Operation,
    connections: &Arc<dyn Carriers>,
    body: Vec<u8>,
    response_time: ResponseTime,
) -> Response {
    let (sender, receiver) =
        (response_time == ResponseTime::Immediate).then(oneshot::channel::<()>).unzip();
    let mut previous =
        std::mem::replace(&mut operation.channels.lock().immediate_request, receiver);
    let may_hedge = response_time == ResponseTime::Round;
    let response = match previous.take_if(|it| it.try_recv().is_ok()) {
        None => post_with_hedge(operation, connections, body, may_hedge),
        Some(previous) => {
            let timer = operation.get_platform().sleep(CONNECTION_REUSE_TIMEOUT);
            let (operation, connections) = (operation.clone(), Arc::clone(connections));
            Box::pin(
                select(previous, timer)
                    .then(move |_| post_with_hedge(&operation, &connections, body, may_hedge)),
            )
        }
    };
    Box::pin(response.inspect(move |_| drop(sender)))
}

/// Returns the parts of the relay's URL before and after its placeholder.
pub(super) fn split_relay_url(operation: &Operation) -> Option<(&str, &str)> {
    let (url, placeholder) =
        (operation.client.config.relay.as_deref()?, RELAY_RANGE_PLACEHOLDER.as_bytes());
    let start = url.as_bytes().windows(placeholder.len()).position(|it| it == placeholder)?;
    Some((&url[..start], &url[start + placeholder.len()..]))
}

/// If `may_hedge`, and once per operation, the relay of another range also gets `body` after [`HEDGE_DELAY`].
/// The first to respond serves the rest of the operation.
fn post_with_hedge(
    operation: &Operation,
    connections: &Arc<dyn Carriers>,
    body: Vec<u8>,
    may_hedge: bool,
) -> Response {
    let offset = operation.channels.lock().range_offset;
    let url = build_relay_url(operation, offset.unwrap_or(0));
    if !may_hedge || offset.is_some() {
        return connections.post(&url, body);
    }
    let mut first = connections.post(&url, body.clone());
    let mut timer = Some(operation.get_platform().sleep(HEDGE_DELAY));
    // A balancer may give adjacent ranges to one relay.
    let offset = RELAY_RANGE_COUNT / 2 - 2 + (operation.client.shared.get_relay_seed() % 5) as u8;
    let (hedge_url, mut body) = (build_relay_url(operation, offset), body);
    let (channels, connections) = (Arc::clone(&operation.channels), Arc::clone(connections));
    let (mut hedge, mut first_error) = (None::<Response>, None);
    Box::pin(poll_fn(move |context| {
        if first_error.is_none()
            && let Poll::Ready(response) = first.poll_unpin(context)
        {
            match response {
                // The hedge may have been delivered, so the error must not say that nothing was sent.
                Err(error) if timer.is_none() => {
                    first_error = Some(CarrierError(["no response: ", &error.0].concat()))
                }
                response => return Poll::Ready(response),
            }
        }
        if timer.take_if(|it| it.poll_unpin(context).is_ready()).is_some()
            && channels.lock().range_offset.is_none()
        {
            channels.lock().range_offset = Some(0);
            hedge = Some(connections.post(&hedge_url, std::mem::take(&mut body)));
        }
        if let Some(Poll::Ready(response)) = hedge.as_mut().map(|it| it.poll_unpin(context)) {
            hedge = None;
            // A balancer's error page must not end the first request.
            if response.as_ref().is_ok_and(|bytes| RelayResponse::decode(bytes).is_ok()) {
                channels.lock().range_offset = Some(offset);
                return Poll::Ready(response);
            }
        }
        first_error.take_if(|_| hedge.is_none()).map_or(Poll::Pending, |it| Poll::Ready(Err(it)))
    }))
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
