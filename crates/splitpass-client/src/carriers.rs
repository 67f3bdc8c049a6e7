//! The network of one operation.

use std::sync::Arc;

use splitpass_client_core::{CarrierError, Carriers, PlatformFuture};

use crate::datagrams::Datagrams;
use crate::https::{EXTRA_PROTOCOL, Pool, RequestLimits, read_body};

pub(crate) struct NativeCarriers {
    pub datagrams: Arc<Datagrams>,
    pub pool: Arc<Pool>,
    pub limits: Arc<RequestLimits>,
    pub max_response_bytes: usize,
    /// Each response holds a clone while its body arrives.
    pub body_guard: Arc<()>,
}

impl Carriers for NativeCarriers {
    fn has_datagrams(&self) -> bool {
        true
    }

    fn send_datagram(&self, address: &str, datagram: &[u8]) {
        self.datagrams.send(address, datagram);
    }

    fn receive_datagram(&self) -> PlatformFuture<Vec<u8>> {
        Box::pin(Arc::clone(&self.datagrams).receive())
    }

    fn post(&self, url: &str, body: Vec<u8>) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        self.post_with_protocol(url, body, None)
    }

    fn post_with_protocol(
        &self,
        url: &str,
        body: Vec<u8>,
        protocol: Option<String>,
    ) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        let (permit, pool, url) =
            (self.limits.acquire_permit(url), Arc::clone(&self.pool), url.to_owned());
        let (max_bytes, body_guard) = (self.max_response_bytes, Arc::downgrade(&self.body_guard));
        Box::pin(async move {
            let _permit = permit?;
            let body = EXTRA_PROTOCOL.scope(protocol, pool.send_request(&url, body)).await?;
            let _body_guard = body_guard.upgrade();
            read_body(body, max_bytes).await
        })
    }

    fn is_receiving(&self) -> bool {
        Arc::strong_count(&self.body_guard) > 1
    }
}
