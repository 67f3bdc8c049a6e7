//! Multiplexed requests between nodes over mutual TLS.
//!
//! A connection opens with a plaintext [`Preamble`], which selects the roots that must verify the
//! caller and the threads that serve it. After the handshake, both sides exchange [`frame::Frame`]s.

mod client;
mod dial;
pub(crate) mod frame;
mod known_sources;
mod link;
mod processor_budget;
mod server;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::CertificateDer;
use splitpass_node::PeerRequestClass;
use splitpass_protocol::OperatorIndex;
use tokio::runtime::Handle;
use tokio::sync::watch;

pub use self::client::PeerClient;
pub(crate) use self::server::serve_peers;
use crate::runtimes::Executors;
use crate::tls::TlsContext;

const TRANSPORT_VERSION: u8 = 1;

/// A class of traffic. Each has its own connection, so a rebuild delays no vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Lane {
    Interactive,
    Bulk,
}

/// The first three bytes of a connection: transport version, lane and the caller's operator.
struct Preamble {
    lane: Lane,
    operator: OperatorIndex,
}

impl Lane {
    fn select_executor(self, executors: &Executors) -> &Handle {
        match self {
            Self::Interactive => executors.select_peer_worker(),
            Self::Bulk => &executors.background,
        }
    }
}

impl From<PeerRequestClass> for Lane {
    fn from(class: PeerRequestClass) -> Self {
        match class {
            PeerRequestClass::ForwardedStart | PeerRequestClass::Interactive => Self::Interactive,
            PeerRequestClass::Bulk | PeerRequestClass::Download => Self::Bulk,
        }
    }
}

impl Preamble {
    fn to_bytes(&self) -> [u8; 3] {
        [TRANSPORT_VERSION, self.lane as u8, self.operator.get()]
    }

    fn parse([version, lane, operator]: [u8; 3]) -> io::Result<Self> {
        let lane = match (version, lane) {
            (TRANSPORT_VERSION, 0) => Lane::Interactive,
            (TRANSPORT_VERSION, 1) => Lane::Bulk,
            _ => {
                let reason = format!("unknown transport version {version} or lane {lane}");
                return Err(io::Error::other(reason));
            }
        };
        Ok(Self { lane, operator: OperatorIndex::try_from(operator).map_err(io::Error::other)? })
    }
}

/// Completes when a new `cluster.json` no longer lets `chain` speak for `operator`.
async fn wait_for_revocation(
    mut tls: watch::Receiver<Arc<TlsContext>>,
    operator: OperatorIndex,
    chain: Vec<CertificateDer<'static>>,
) -> io::Error {
    while tls.changed().await.is_ok() {
        if let Err(reason) = tls.borrow_and_update().verify_chain(operator, &chain, Duration::ZERO)
        {
            return io::Error::other(format!("the peer's certificate is {reason}"));
        }
    }
    std::future::pending().await
}
