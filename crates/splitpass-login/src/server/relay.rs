//! The relay at `/relay` on the page's origin, so that a login needs no second connection.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use axum::body::Body;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http::StatusCode;
use http_body_util::Full;
use splitpass_protocol::cluster::parse_relay_key;
use splitpass_protocol::transport::RELAY_PATH;
use splitpass_relay::RelayOptions;

use crate::http::HttpClient;
use crate::service::Service;

const FORWARDING_TIMEOUT: Duration = Duration::from_secs(10);

pub enum Relay {
    BuiltIn(Arc<splitpass_relay::Relay>),
    /// It is not trusted with the page's origin: it gets no cookie, and sets no header.
    Separate {
        url: String,
        client: Box<HttpClient>,
    },
}

impl Relay {
    pub fn start(service: &Service, worker_count: usize) -> anyhow::Result<Self> {
        let config = &service.config;
        if let Some(url) = &config.relay {
            let url = format!("{}{RELAY_PATH}", url.as_str().trim_end_matches('/'));
            return Ok(Self::Separate { url, client: Box::default() });
        }
        let read_key = |path| {
            let text = splitpass_server::read_private_file(path)?;
            parse_relay_key(&text).with_context(|| format!("{} is invalid", path.display()))
        };
        // The default is that of `splitpass relay`, 40 a second.
        let operation_rate = config.rate_limits.requests_per_minute.get().div_ceil(15);
        Ok(Self::BuiltIn(splitpass_relay::Relay::start(RelayOptions {
            cluster: (*service.accounts.cluster.get_document().cluster).clone(),
            relay_key: config.relay_key_file.as_deref().map(read_key).transpose()?,
            operations_per_second: NonZeroU32::new(operation_rate),
            worker_count,
        })?))
    }

    pub async fn serve(&self, source: IpAddr, body: Bytes) -> Response {
        let (url, client) = match self {
            Self::BuiltIn(relay) => {
                return relay.serve_body(source, Full::new(body)).await.map(Body::new);
            }
            Self::Separate { url, client } => (url, client),
        };
        let request = http::Request::post(url).header("x-forwarded-for", source.to_string());
        let forward = async { client.send(request.body(body.into())?, FORWARDING_TIMEOUT).await };
        // After a failure, the page reaches the operators directly.
        forward.await.unwrap_or((StatusCode::BAD_GATEWAY, Bytes::new())).into_response()
    }
}
