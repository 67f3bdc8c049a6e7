//! The sockets and connections that a client's driver provides. None of them is trusted.

use crate::{PlatformFuture, ThreadSafe};

/// A way for a sealed packet to reach an operator. A client tries them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Carrier {
    /// An HTTP request to [`crate::ClientConfig::relay`], with the packets for all operators.
    Relay,
    /// A UDP datagram to the node.
    Datagram,
    /// An HTTPS request to the node.
    Https,
}

impl Carrier {
    /// Every carrier, in ascending order.
    pub const ALL: [Self; 3] = [Self::Relay, Self::Datagram, Self::Https];
}

/// One operation's access to the network. Its futures may outlive it.
pub trait Carriers: ThreadSafe + 'static {
    /// Returns whether the platform can send UDP at all. A browser cannot.
    fn has_datagrams(&self) -> bool;

    /// Sends `datagram`, a request packet, to `address`, which is `HOST:PORT`, without waiting. An
    /// error is a loss.
    fn send_datagram(&self, address: &str, datagram: &[u8]);

    /// Returns the next datagram that has arrived for this operation, from any source.
    ///
    /// At most one such future exists at a time. Dropping it loses no datagram.
    fn receive_datagram(&self) -> PlatformFuture<Vec<u8>>;

    /// Posts `body` to `url` and returns the body of the response, whatever its status, up to
    /// [`splitpass_protocol::message::MAX_REPLY_BYTES`].
    ///
    /// The future may never complete. A request may begin while an earlier one is outstanding, and
    /// must not wait for it. The body is sealed, so the server's certificate needs no verification.
    fn post(&self, url: &str, body: Vec<u8>) -> PlatformFuture<Result<Vec<u8>, CarrierError>>;

    /// As [`Self::post`]. A TLS connection that it opens should also offer the ALPN name `protocol`,
    /// which no server selects. It proves a priority token, so an overloaded node serves it first.
    fn post_with_protocol(
        &self,
        url: &str,
        body: Vec<u8>,
        _protocol: Option<String>,
    ) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        self.post(url, body)
    }

    /// Returns whether the response to a [`Self::post`] has begun to arrive and is incomplete. The
    /// client then postpones further downloads, which would share a slow link with it.
    fn is_receiving(&self) -> bool {
        false
    }
}

/// A request has no response. It may have been delivered unless the error is from
/// [`Self::from_connect_failure`], and the error may be forged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct CarrierError(pub String);

impl CarrierError {
    const UNSENT_PREFIX: &str = "cannot connect: ";

    /// Returns the error for a request of which no byte has left this machine, and none will.
    pub fn from_connect_failure(cause: &str) -> Self {
        Self([Self::UNSENT_PREFIX, cause].concat())
    }

    pub(crate) fn is_unsent(&self) -> bool {
        self.0.starts_with(Self::UNSENT_PREFIX)
    }
}
