//! Requests between nodes.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::encoding::{DecodeError, decode, encode};
use splitpass_protocol::message::{Refusal, Request};
use splitpass_protocol::{OperatorIndex, Partition};

pub(crate) use super::paxos::{PeerRequest as WriteRequest, PeerResponse as WriteResponse};
use super::{Hop, NetworkError, Node, login, ownership, paxos, repair, shares, takeover};
use crate::environment::PeerRequestClass;

/// A request from another node. The response is a `Result` of the named type and [`Refusal`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerRequest {
    /// A client's request, from a node of the same operator. Answered by a client `Response`.
    Forward(Box<Request>),
    /// Answered by [`login::PeerResponse`].
    Login(login::PeerRequest),
    /// Answered by [`paxos::PeerResponse`].
    Write(paxos::PeerRequest),
    /// Answered by [`repair::PeerResponse`].
    Repair(repair::PeerRequest),
    /// Answered by [`takeover::PeerResponse`].
    Takeover(takeover::PeerRequest),
    /// Answered by [`ownership::PeerResponse`].
    Ownership(ownership::PeerRequest),
    /// As `Forward`, to the node that last claimed the partition. It is never forwarded again.
    ForwardToHolder(Box<Request>),
    /// Answered by [`shares::PeerResponse`].
    Shares(shares::PeerRequest),
}

impl PeerRequest {
    /// Returns how a transport should schedule the request.
    pub fn get_class(&self) -> PeerRequestClass {
        use PeerRequestClass::{Bulk, Download, ForwardedStart, Interactive};
        use repair::PeerRequest as Repair;
        use takeover::PeerRequest as Takeover;
        match self {
            Self::Forward(request) | Self::ForwardToHolder(request) => match **request {
                Request::Start(_) | Request::Reserve(_) => ForwardedStart,
                _ => Interactive,
            },
            Self::Login(_) | Self::Write(_) => Interactive,
            Self::Repair(Repair::Announce(_) | Repair::GetNewerRecord { .. } | Repair::GetLoad) => {
                Interactive
            }
            Self::Repair(Repair::ListRecords { .. }) => Download,
            Self::Repair(_) | Self::Shares(_) => Bulk,
            Self::Takeover(
                Takeover::ExportInstances(_)
                | Takeover::ExportAttempts(_)
                | Takeover::ExportNewAttempts { .. },
            ) => Bulk,
            Self::Ownership(
                ownership::PeerRequest::ExchangeCluster(_)
                | ownership::PeerRequest::OfferCluster(_)
                | ownership::PeerRequest::GetCluster,
            ) => Bulk,
            Self::Takeover(_) | Self::Ownership(_) => Interactive,
        }
    }
}

/// A request to another node gave no response.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeerError {
    /// The connection failed or the timeout passed.
    #[error("the peer is unreachable: {0}")]
    Unreachable(#[from] NetworkError),
    /// The peer refused.
    #[error("the peer refused: {0}")]
    Refused(#[from] Refusal),
    /// The response does not decode.
    #[error("the peer's response is invalid: {0}")]
    Invalid(#[from] DecodeError),
}

impl Node {
    /// Serves an encoded [`PeerRequest`] from a node that authenticated as `sender`.
    ///
    /// The future may be dropped at any point.
    pub async fn handle_peer_request(
        self: &Arc<Self>,
        sender: OperatorIndex,
        bytes: &[u8],
    ) -> Vec<u8> {
        self.serve_peer_request(sender, decode(bytes)).await
    }

    /// As [`Self::handle_peer_request`], for a transport that has decoded the request to schedule it.
    pub async fn serve_peer_request(
        self: &Arc<Self>,
        sender: OperatorIndex,
        request: Result<PeerRequest, DecodeError>,
    ) -> Vec<u8> {
        match request {
            Ok(PeerRequest::Forward(request)) if sender == self.operator => {
                encode(&self.route_request(*request, Hop::Node).await)
            }
            Ok(PeerRequest::ForwardToHolder(request)) if sender == self.operator => {
                encode(&self.serve_request(*request).await)
            }
            Ok(PeerRequest::Forward(_) | PeerRequest::ForwardToHolder(_)) => {
                encode_refusal(Refusal::InvalidRequest(format!(
                    "operator {sender} cannot forward to operator {}",
                    self.operator
                )))
            }
            Ok(PeerRequest::Login(request)) => {
                encode(&login::handle_peer_request(self, sender, request).await)
            }
            Ok(PeerRequest::Write(request)) => {
                encode(&paxos::handle_peer_request(self, sender, request).await)
            }
            Ok(PeerRequest::Repair(request)) => {
                encode(&repair::handle_peer_request(self, sender, request).await)
            }
            Ok(PeerRequest::Ownership(request)) => {
                encode(&ownership::handle_peer_request(self, sender, request))
            }
            Ok(PeerRequest::Takeover(request)) => {
                encode(&takeover::handle_peer_request(self, sender, request).await)
            }
            Ok(PeerRequest::Shares(request)) => {
                encode(&shares::handle_peer_request(self, sender, request).await)
            }
            Err(error) => encode_refusal(error.into()),
        }
    }

    /// Sends `request` to the node that holds `partition` at `operator`.
    pub(crate) async fn call_owner<T: BorshDeserialize>(
        &self,
        operator: OperatorIndex,
        partition: Partition,
        request: &PeerRequest,
        timeout: Duration,
    ) -> Result<T, PeerError> {
        let cluster = self.get_cluster();
        self.call_node(operator, self.get_holder(&cluster, operator, partition), request, timeout)
            .await
    }

    /// Sends `request` to `node` of `operator`.
    pub(crate) async fn call_node<T: BorshDeserialize>(
        &self,
        operator: OperatorIndex,
        node: &NodeAddress,
        request: &PeerRequest,
        timeout: Duration,
    ) -> Result<T, PeerError> {
        let call = self.environment.call_peer(operator, node, request.get_class(), encode(request));
        let response = self.environment.run_with_timeout(timeout, call).await;
        let bytes =
            response.ok_or_else(|| NetworkError(format!("no response within {timeout:?}")))??;
        Ok(decode::<Result<T, Refusal>>(&bytes)??)
    }
}

fn encode_refusal(refusal: Refusal) -> Vec<u8> {
    encode(&Err::<(), _>(refusal))
}

pub(crate) fn build_response_error(reason: &str) -> PeerError {
    DecodeError::Malformed(reason.to_owned()).into()
}

pub(crate) fn build_variant_error() -> PeerError {
    build_response_error("the response's variant does not match the request")
}
