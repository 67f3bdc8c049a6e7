//! The network of one operation.

use std::sync::Arc;

use splitpass_client_core::{CarrierError, Carriers, PlatformFuture};

use crate::datagrams::Datagrams;
use crate::https::{Pool, RequestLimits, read_body};

pub(crate) struct NativeCarriers {
    pub datagrams: Arc<Datagrams>,
    pub pool: Arc<Pool>,
    pub limits: Arc<RequestLimits>,
    pub max_response_bytes: usize,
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
        let (permit, pool, url) =
            (self.limits.acquire_permit(url), Arc::clone(&self.pool), url.to_owned());
        let max_bytes = self.max_response_bytes;
        Box::pin(async move {
            let _permit = permit?;
            read_body(pool.send_request(&url, body).await?, max_bytes).await
        })
    }

    fn preconnect(&self, url: &str) {
        if let Ok(permit) = self.limits.acquire_permit(url) {
            self.pool.preconnect(url, permit);
        }
    }
}
