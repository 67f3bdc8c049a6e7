//! Plain HTTP on loopback for browsers, which do not trust a development cluster's certificates.
//!
//! One relay sees all five operators' traffic, so it exists only in `dev` and `demo`.

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, Path, Request, State};
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use splitpass_client::{Cluster, NativeOptions, NativePlatform, Platform};
use splitpass_protocol::message::{MAX_REQUEST_BYTES, REQUEST_PATH};
use splitpass_protocol::{OperatorIndex, Partition};
use tokio::net::TcpListener;

/// Serves `POST /OPERATOR/v1/request` in a task, and returns the relay's URL.
pub async fn start_relay(cluster: Arc<Cluster>, port: u16) -> Result<String> {
    let listener = (TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await)
        .with_context(|| format!("the browser relay cannot listen on port {port}"))?;
    let url = format!("http://{}", listener.local_addr()?);
    let router = Router::new()
        .route(&format!("/{{operator}}{REQUEST_PATH}"), post(forward_request))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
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

/// Any node forwards a request to the account's owner. A failure aborts the response, which a page
/// sees as the network error that it would get from the node itself.
async fn forward_request(
    State((cluster, platform)): State<(Arc<Cluster>, Arc<NativePlatform>)>,
    Path(operator): Path<OperatorIndex>,
    request: Bytes,
) -> impl IntoResponse {
    let node = cluster.get_owner(operator, Partition(0));
    let channel = platform.open_channel(&cluster, operator, node, rand::random());
    let body = match channel.send(request.into()).await {
        Ok(reply) => Body::from(reply),
        Err(error) => Body::from_stream(futures::stream::iter([Err::<Bytes, _>(error)])),
    };
    ([(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")], body)
}
