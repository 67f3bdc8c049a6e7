//! Plain HTTP on loopback for browsers, which do not trust a development cluster's certificates.
//!
//! One relay sees all five operators' traffic, so it exists only in `dev` and `demo`.

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use splitpass_client::{Cluster, NativeOptions, NativePlatform, Platform};
use splitpass_protocol::transport::{
    MAX_RELAY_REQUEST_BYTES, PACKET_PATH, RELAY_PATH, RelayRequest, RelayResponse, ReplyPacket,
    RequestPacket,
};
use tokio::net::TcpListener;

/// Serves [`RELAY_PATH`] in a task, and returns the relay's URL.
pub async fn start_relay(cluster: Arc<Cluster>, port: u16) -> Result<String> {
    let listener = (TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await)
        .with_context(|| format!("the browser relay cannot listen on port {port}"))?;
    let url = format!("http://{}", listener.local_addr()?);
    let router = Router::new()
        .route(RELAY_PATH, post(forward_request))
        .layer(DefaultBodyLimit::max(MAX_RELAY_REQUEST_BYTES))
        .layer(middleware::from_fn(require_loopback))
        .with_state((cluster, Arc::new(NativePlatform::new(NativeOptions::default()))));
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok(url)
}

/// Refuses the requests that another site's page can make, also through DNS rebinding.
pub async fn require_loopback(request: Request, next: Next) -> Response {
    let is_loopback = |value: &HeaderValue| {
        Uri::try_from(value.as_bytes())
            .is_ok_and(|uri| matches!(uri.host(), Some("localhost" | "127.0.0.1" | "[::1]")))
    };
    let headers = request.headers();
    if headers.get(header::HOST).is_some_and(is_loopback)
        && headers.get(header::ORIGIN).is_none_or(is_loopback)
    {
        next.run(request).await
    } else {
        (StatusCode::FORBIDDEN, "Host and Origin must name localhost").into_response()
    }
}

/// Forwards the packets by HTTPS, and responds once enough of them have replies.
async fn forward_request(
    State((cluster, platform)): State<(Arc<Cluster>, Arc<NativePlatform>)>,
    request: Bytes,
) -> Result<impl IntoResponse, StatusCode> {
    let request = RelayRequest::decode(&request).map_err(|_| StatusCode::BAD_REQUEST)?;
    let carriers = platform.open_carriers();
    let forward_packet = |packet: &RequestPacket| {
        let node = cluster.get_operator(packet.operator).get_node(packet.node)?;
        let url = format!("https://{}{PACKET_PATH}", node.client_address);
        Some(tokio::spawn(carriers.post(&url, packet.encode(0))))
    };
    let responses: FuturesUnordered<_> =
        request.packets.iter().filter_map(forward_packet).collect();
    let replies = responses.filter_map(async |it| ReplyPacket::decode(&it.ok()?.ok()?).ok());
    let response = RelayResponse(replies.take(request.reply_count.into()).collect().await);
    Ok(([(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")], response.encode()))
}
