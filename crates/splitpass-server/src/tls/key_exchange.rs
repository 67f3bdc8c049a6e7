//! X25519 for concurrent TLS handshakes in one SIMD batch. See `journal/connection-cost.md`.
//!
//! rustls calls the key exchange synchronously, so a handshake computes its result beforehand and
//! hands it over in a thread-local slot. Every private key is fresh and used once.

use std::cell::Cell;

use rustls::crypto::aws_lc_rs::kx_group::X25519;
use rustls::crypto::{ActiveKeyExchange, CompletedKeyExchange, SupportedKxGroup};
use rustls::{Error, NamedGroup};
use splitpass_crypto::{Backend, X25519Job, X25519Output, Zeroizing, exchange_x25519_batch};

use crate::batch::Batcher;

thread_local! {
    static EXCHANGES: Batcher<X25519Job, Option<X25519Output>> = Batcher::new(compute_exchanges);
    static OFFERED: Cell<PreparedExchange> = const { Cell::new(PreparedExchange(None)) };
}

/// A peer's key and the result of an exchange with it, or nothing.
#[derive(Default)]
pub(crate) struct PreparedExchange(Option<([u8; 32], X25519Output)>);

/// Uses the offered [`PreparedExchange`] if it is for the peer's key, and aws-lc otherwise.
#[derive(Debug)]
pub(super) struct BatchedX25519;

impl PreparedExchange {
    pub(crate) async fn compute(peer_key: [u8; 32]) -> Self {
        // aws-lc's assembly is faster than the portable back end.
        if Backend::get_active() == Backend::PORTABLE {
            return Self(None);
        }
        let job = X25519Job { private_key: Zeroizing::new(rand::random()), peer_key };
        let output = EXCHANGES.with(|batcher| batcher.submit(job)).await;
        Self(output.map(|output| (peer_key, output)))
    }

    /// Offers the result to the handshake that `process_hello` advances, and then erases it.
    pub(crate) fn offer_during<T>(self, process_hello: impl FnOnce() -> T) -> T {
        OFFERED.set(self);
        let result = process_hello();
        OFFERED.take();
        result
    }
}

impl SupportedKxGroup for BatchedX25519 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        X25519.start()
    }

    fn start_and_complete(&self, peer_key: &[u8]) -> Result<CompletedKeyExchange, Error> {
        match OFFERED.take().0 {
            Some((prepared_key, output)) if prepared_key == peer_key => Ok(CompletedKeyExchange {
                group: NamedGroup::X25519,
                pub_key: output.public_key.to_vec(),
                secret: output.shared_secret[..].into(),
            }),
            _ => X25519.start_and_complete(peer_key),
        }
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

/// A partly filled batch costs as much as a full one, so a single job is left to aws-lc.
fn compute_exchanges(jobs: &[X25519Job]) -> Vec<Option<X25519Output>> {
    if jobs.len() > 1 { exchange_x25519_batch(jobs) } else { vec![None] }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_prepared_result_serves_only_its_own_key_and_only_once() {
        let clients = [(); 3].map(|()| X25519.start().unwrap());
        let keys = clients.each_ref().map(|client| <[u8; 32]>::try_from(client.pub_key()).unwrap());
        // The third handshake is offered the result for another key.
        let prepared = [keys[0], keys[1], keys[0]].map(PreparedExchange::compute);
        let prepared = futures::future::join_all(prepared).await;
        for (index, (client, prepared)) in clients.into_iter().zip(prepared).enumerate() {
            let prepared_key = prepared.0.as_ref().map(|(_, output)| output.public_key.to_vec());
            assert_eq!(prepared_key.is_some(), Backend::get_active() != Backend::PORTABLE);
            let [first, second] = prepared.offer_during(|| {
                [(); 2].map(|()| BatchedX25519.start_and_complete(&keys[index]).unwrap())
            });
            assert!(prepared_key.is_none_or(|key| (key == first.pub_key) == (index < 2)));
            assert_ne!(first.pub_key, second.pub_key);
            let client_secret = client.complete(&first.pub_key).unwrap();
            assert_eq!(client_secret.secret_bytes(), first.secret.secret_bytes());
        }
    }

    #[tokio::test]
    async fn a_key_of_small_order_is_refused() {
        let prepared = futures::future::join_all([[0; 32]; 2].map(PreparedExchange::compute)).await;
        for prepared in prepared {
            assert!(prepared.offer_during(|| BatchedX25519.start_and_complete(&[0; 32])).is_err());
        }
    }
}
