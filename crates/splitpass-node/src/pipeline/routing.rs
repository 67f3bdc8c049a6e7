//! Finds the node and the handler for an opened request.

use std::sync::Arc;
use std::time::Duration;

use splitpass_protocol::message::{PeerStatus, Refusal, Reply, Request, Response};
use splitpass_protocol::transport::MAX_WRITE_HALF_BYTES;

use crate::login::{self, Round};
use crate::{Hop, Node, PeerError, PeerRequest, PeerRequestClass, paxos, tickets};

/// How long a node waits for the owner to answer a forwarded request.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(10);

impl Node {
    /// Serves a client's request, or forwards it to the node that owns its account.
    ///
    /// The future may be dropped at any point.
    pub async fn handle_request(self: &Arc<Self>, request: Request) -> Reply {
        let result = self.route_request(request, Hop::Client).await;
        self.build_reply(result)
    }

    /// Serves `request` here if this node serves its partition, and otherwise forwards it.
    ///
    /// A request goes to the shard map's owner. While that node copies the partition, it passes the
    /// request on to the previous owner, which serves until it is fenced.
    pub(crate) async fn route_request(
        self: &Arc<Self>,
        request: Request,
        hop: Hop,
    ) -> Result<Response, Refusal> {
        let partition = request.get_account().map(|account| self.get_partition(&account));
        let Some(partition) = partition.filter(|partition| !self.is_serving(*partition)) else {
            return self.serve_request(request).await;
        };
        let (cluster, account) = (self.get_cluster(), request.get_account());
        let owner = cluster.get_owner(self.operator, partition);
        let holder = self.get_holder(&cluster, self.operator, partition);
        let (target, request) = if hop == Hop::Client && owner.id != self.id {
            (owner, PeerRequest::Forward(Box::new(request)))
        } else if holder.id != self.id && self.is_reachable(self.operator, holder.id) {
            (holder, PeerRequest::ForwardToHolder(Box::new(request)))
        } else {
            return self.serve_request(request).await;
        };
        let acquire_permit = |account| {
            let now = self.environment.get_monotonic_time();
            self.forwarded_starts.acquire_permit(target.id, account, now).ok_or(Refusal::Overloaded)
        };
        let is_start = request.get_class() == PeerRequestClass::ForwardedStart;
        let _permit = account.filter(|_| is_start).map(acquire_permit).transpose()?;
        let result =
            Box::pin(self.call_node(self.operator, target, &request, FORWARD_TIMEOUT)).await;
        result.map_err(|error| match error {
            PeerError::Refused(refusal) => refusal,
            _ => Refusal::NotReady(format!("forwarding to node {}: {error}", target.id.0)),
        })
    }

    /// Serves `request` here. Each handler is boxed, so that a request allocates and copies only its
    /// own handler's state.
    pub(crate) async fn serve_request(
        self: &Arc<Self>,
        request: Request,
    ) -> Result<Response, Refusal> {
        let serve_round = |round| Box::pin(login::serve_round(self, round));
        match request {
            Request::Start(request) => {
                serve_round(Round::Start { request, needs_reservation: false }).await
            }
            Request::Reserve(request) => {
                serve_round(Round::Start { request, needs_reservation: true }).await
            }
            Request::Finish(request) => serve_round(Round::Finish(request)).await,
            Request::Release { account, attempt } => login::release(self, account, attempt),
            Request::Confirm(certified) => login::confirm(self, &certified),
            Request::ProveAttempts { account, proofs } => {
                Box::pin(login::prove_attempts(self, account, &proofs)).await
            }
            Request::CheckSession(certified) => {
                login::check_sessions(self, std::iter::once(&certified)).remove(0)
            }
            Request::Authorize(request) => Box::pin(paxos::authorize(self, request, None)).await,
            Request::AuthorizeWithKey(request, key_access) => {
                Box::pin(paxos::authorize(self, request, Some(key_access))).await
            }
            Request::AuthorizeValue(request) => login::authorize_value(self, &request),
            Request::Write(request) => Box::pin(paxos::submit(self, *request)).await,
            Request::WriteHalf(_) => Err(Refusal::InvalidRequest(format!(
                "the halves are no write, or one exceeds {MAX_WRITE_HALF_BYTES} bytes"
            ))),
            Request::RevokeTickets { account, proof } => {
                Box::pin(tickets::revocations::revoke_tickets(self, account, proof)).await
            }
            Request::GetCluster => {
                Ok(Response::Cluster(Box::new(self.get_cluster().get_document().clone())))
            }
            Request::GetClusterUpdates(request) => {
                Ok(Response::ClusterUpdates(self.get_cluster().build_updates_page(&request)))
            }
            Request::GetApplicationKey(audience) => Ok(Response::ApplicationKey(
                self.get_cluster().get_settings().applications.get(&audience).copied(),
            )),
            Request::GetShareStatus => {
                Ok(Response::ShareStatus { missing_percent: self.get_missing_percent() })
            }
            Request::GetSilentOperators(account) => {
                let statuses = self.list_peer_statuses(self.get_partition(&account));
                Ok(Response::SilentOperators(statuses.map(|it| it == PeerStatus::Silent)))
            }
            Request::GetPeerStatuses(account) => {
                Ok(Response::PeerStatuses(self.list_peer_statuses(self.get_partition(&account))))
            }
            Request::GetStatus => Ok(Response::Status {
                is_ready: self.can_join_quorum(),
                version: env!("CARGO_PKG_VERSION").to_owned(),
            }),
        }
    }
}
