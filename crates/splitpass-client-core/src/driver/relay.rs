//! An operation's requests to its relay: their URL, their connection, and the hedged request that passes a
//! slow or dead relay. `journal/relay-hedging.md` has the measurements.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::FutureExt as _;
use futures::channel::oneshot;
use splitpass_protocol::THRESHOLD;
use splitpass_protocol::transport::{
    RELAY_PATH, RELAY_RANGE_COUNT, RELAY_RANGE_PLACEHOLDER, RelayResponse, ReplyBody,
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
    /// After a round trip to the operators, so the relay of another range gets a copy after [`HEDGE_DELAY`].
    /// The one whose response is used serves the rest of the operation.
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
    let (url, platform) =
        (build_relay_url(operation, offset.unwrap_or(0)), operation.get_platform());
    // Two requests that overlap need two HTTP/1.1 connections.
    let mut wait = (previous.take_if(|it| it.try_recv().is_ok()))
        .map(|it| (it, platform.sleep(CONNECTION_REUSE_TIMEOUT)));
    let mut first = wait.is_none().then(|| connections.post(&url, body.clone()));
    let mut hedge_timer =
        (response_time == ResponseTime::Round).then(|| platform.sleep(HEDGE_DELAY));
    // A balancer may give adjacent ranges to one relay.
    let offset = RELAY_RANGE_COUNT / 2 - 2 + (operation.client.shared.get_relay_seed() % 5) as u8;
    let hedge_url = hedge_timer.as_ref().map(|_| build_relay_url(operation, offset));
    let (channels, connections) = (Arc::clone(&operation.channels), Arc::clone(connections));
    let mut platform = Some(Arc::clone(&operation.client.shared.platform));
    let hint_delay = operation.client.config.timeout / 5;
    let (mut hedge, mut result) = (None::<Response>, None);
    Box::pin(poll_fn(move |context| {
        // The caller drops this future with its result, which cancels the next request's `wait`.
        let _sender = &sender;
        if let Some((previous, timer)) = &mut wait {
            if previous.poll_unpin(context).is_pending() {
                ready!(timer.poll_unpin(context));
            }
            (wait, first) = (None, Some(connections.post(&url, body.clone())));
        }
        if let Some(timer) = &mut hedge_timer
            && timer.poll_unpin(context).is_ready()
        {
            hedge_timer = None;
            // An operation hedges only once.
            let is_first = channels.lock().range_offset.is_none();
            channels.lock().range_offset.get_or_insert(0);
            hedge = hedge_url
                .as_ref()
                .filter(|_| is_first)
                .map(|url| connections.post(url, body.clone()));
        }
        if let Some(response) = poll_response(&mut first, context) {
            result = Some(response);
        }
        // A balancer's error page must not end the first request.
        while let Some(Ok(bytes)) = poll_response(&mut hedge, context)
            && let Ok(RelayResponse(packets)) = RelayResponse::decode(&bytes)
        {
            // Neither must hints at once. They count later, because the first relay may be dead.
            let replies = packets.iter().filter(|it| matches!(it.body, ReplyBody::Sealed(_)));
            if replies.count() < THRESHOLD
                && let Some(platform) = platform.take()
            {
                hedge = Some(Box::pin(platform.sleep(hint_delay).map(|()| Ok(bytes))));
                continue;
            }
            channels.lock().range_offset = Some(offset);
            return Poll::Ready(Ok(bytes));
        }
        result.take_if(|it| it.is_ok() || hedge.is_none()).map_or(Poll::Pending, Poll::Ready)
    }))
}

/// Empties `request` when it returns its response.
fn poll_response(
    request: &mut Option<Response>,
    context: &mut Context<'_>,
) -> Option<Result<Vec<u8>, CarrierError>> {
    let Poll::Ready(response) = request.as_mut()?.poll_unpin(context) else { return None };
    *request = None;
    Some(response)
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
