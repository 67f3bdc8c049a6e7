//! One HTTP request: its checks, its round and its response.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{HeaderValue, Method, Request, Response, StatusCode, header};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::{Body as _, Incoming};
use splitpass_protocol::transport::{
    Hint, MAX_RELAY_REQUEST_BYTES, RELAY_PATH, RelayRequest, RelayResponse, ReplyPacket,
    RequestBody, RequestPacket,
};
use splitpass_server::service::{Monitored, identify_source};

use crate::link::Link;
use crate::relay::Relay;
use crate::round::{Reply, Round};
use crate::warnings::has_proxy_header;

const BODY_TIMEOUT: Duration = Duration::from_secs(5);

/// A request that starts no round: the label of its metric, its status and the reason.
struct Refusal(&'static str, StatusCode, String);

/// A response's body, which holds the permits of its large replies until it is written.
struct ResponseBody<Permits>(Vec<u8>, #[allow(dead_code, reason = "it is only held")] Permits);

pub(crate) async fn serve_request(
    relay: &Relay,
    peer_address: IpAddr,
    request: Request<Incoming>,
) -> Response<Full<Bytes>> {
    let (status, body) = match (request.method(), request.uri().path()) {
        (&Method::GET, "/readyz") => {
            let (status, text) = relay.describe_readiness();
            (status, text.into())
        }
        // A client opens its connection ahead of a login with this request.
        (&Method::OPTIONS, RELAY_PATH) => (StatusCode::NO_CONTENT, Bytes::new()),
        _ => match run_round(relay, peer_address, request).await {
            Ok(body) => (StatusCode::OK, body),
            Err(Refusal(label, status, reason)) => {
                relay.metrics.count_request(label);
                (status, reason.into())
            }
        },
    };
    let mut response = Response::new(Full::new(body));
    *response.status_mut() = status;
    let headers = response.headers_mut();
    // A request carries no cookie or other ambient authority, so any page may read its response.
    headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    if status == StatusCode::METHOD_NOT_ALLOWED {
        headers.insert(header::ALLOW, HeaderValue::from_static("POST"));
    }
    response
}

async fn run_round(
    relay: &Relay,
    peer_address: IpAddr,
    request: Request<Incoming>,
) -> Result<Bytes, Refusal> {
    let source = identify_source(&relay.trusted_proxies, peer_address, request.headers());
    let has_proxy_header = has_proxy_header(request.headers());
    let RelayRequest { reply_count, awaited_count, packets } = read_request(request).await?;
    let (start_time, _in_flight) = (Instant::now(), relay.shutdown.track_request());
    let awaited_count = packets.len().min(awaited_count.into());
    let round = Round::new(awaited_count, reply_count.into());
    let is_admitted =
        relay.source_limits.as_ref().is_none_or(|it| it.admit_packets(source, &packets));
    if source == peer_address {
        relay.proxy_warning.observe_request(source, has_proxy_header, !is_admitted);
    }
    let is_first_round = packets.iter().all(|packet| packet.get_id().counter == 0);
    let mut longest_round_trip = Duration::ZERO;
    for (index, mut packet) in packets.into_iter().enumerate() {
        let waiter = round.create_waiter(index < awaited_count);
        if !is_admitted {
            waiter.add_reply(Reply::from_hint(packet.get_id(), Hint::RateLimited));
        } else if let RequestBody::GetClusterUpdates(id, _) = packet.body
            && let Some(body) = packet.body.answer_unsealed(&relay.client.get_cluster())
        {
            waiter.add_reply(Reply { packet: ReplyPacket { id, body }, permit: None });
        } else if let Some(link) = select_link(relay, &mut packet) {
            // A request for no reply only notifies, and the relay keeps nothing of it.
            let waiter = (reply_count > 0).then_some(waiter);
            let round_trip = relay.links.forward_packet(link, source, packet, waiter);
            if index < awaited_count {
                longest_round_trip = longest_round_trip.max(round_trip);
            }
        } else {
            waiter.add_reply(Reply::from_hint(packet.get_id(), Hint::Unreachable));
        }
    }
    round.wait_for_replies(longest_round_trip, is_first_round).await;
    let replies = round.take_replies();

    let answer_count = replies.iter().filter(|reply| !reply.is_hint()).count();
    relay.metrics.count_request(match is_admitted {
        true if answer_count >= reply_count.into() => "ok",
        true => "incomplete",
        false => "rate_limited",
    });
    relay.metrics.round_durations.observe(start_time.elapsed().as_secs_f64());
    let (packets, permits): (_, Vec<_>) =
        replies.into_iter().map(|reply| (reply.packet, reply.permit)).unzip();
    Ok(Bytes::from_owner(ResponseBody(RelayResponse(packets).encode(), permits)))
}

/// A client's `cluster.json` may list only removed nodes. No seal binds its request for the current
/// one to such a node, so that goes to another node of the operator.
fn select_link(relay: &Relay, packet: &mut RequestPacket) -> Option<Arc<Link>> {
    relay.links.find_link(packet).or_else(|| {
        relay.has_unknown_node.notify_one();
        let is_unsealed = matches!(packet.body, RequestBody::GetCluster(_));
        let link = is_unsealed.then(|| relay.links.find_working_link(packet.operator))??;
        packet.node = link.node;
        Some(link)
    })
}

async fn read_request(request: Request<Incoming>) -> Result<RelayRequest, Refusal> {
    let refuse = |status, reason| Refusal("invalid", status, reason);
    if request.uri().path() != RELAY_PATH {
        let reason = format!("this Splitpass relay serves POST {RELAY_PATH}\n");
        return Err(refuse(StatusCode::NOT_FOUND, reason));
    }
    if request.method() != Method::POST {
        return Err(refuse(StatusCode::METHOD_NOT_ALLOWED, "the method must be POST\n".into()));
    }
    let refuse_length = || {
        let reason = format!("the body exceeds {MAX_RELAY_REQUEST_BYTES} bytes\n");
        refuse(StatusCode::PAYLOAD_TOO_LARGE, reason)
    };
    if request.body().size_hint().lower() > MAX_RELAY_REQUEST_BYTES as u64 {
        return Err(refuse_length());
    }
    let body = Limited::new(request.into_body(), MAX_RELAY_REQUEST_BYTES).collect();
    match tokio::time::timeout(BODY_TIMEOUT, body).await {
        Ok(Ok(body)) => RelayRequest::decode(&body.to_bytes())
            .map_err(|error| refuse(StatusCode::BAD_REQUEST, format!("{error}\n"))),
        Ok(Err(error)) if error.is::<LengthLimitError>() => Err(refuse_length()),
        Ok(Err(error)) => Err(refuse(StatusCode::BAD_REQUEST, format!("{error}\n"))),
        Err(_) => {
            let reason = format!("the body did not arrive within {BODY_TIMEOUT:?}\n");
            Err(refuse(StatusCode::REQUEST_TIMEOUT, reason))
        }
    }
}

impl<Permits> AsRef<[u8]> for ResponseBody<Permits> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
