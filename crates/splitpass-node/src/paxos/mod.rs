//! Writes: one Paxos instance per account and version. `docs/internals/writes.md` gives the argument.

mod acceptor;
mod authorize;
mod driver;
mod instance;
mod proposal;
mod proposer;
mod retired_keys;
mod schedule;
mod submit;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{Digest, PublicSigningKey};
use splitpass_protocol::account::Instance;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::{Authorization, Certified, OperatorSignature};
use splitpass_protocol::store::StoreError;
use splitpass_protocol::{Epochs, OperatorIndex, THRESHOLD};

pub(crate) use self::authorize::Approval;
pub use self::authorize::MAX_APPROVAL_LIFETIME;
pub(super) use self::authorize::authorize;
pub use self::instance::ExportedInstance;
pub(super) use self::instance::{export_instances, import_instances};
pub use self::proposal::{AcceptedDigest, Promise, SignedPromise};
pub(super) use self::retired_keys::has_value_at_risk;
pub use self::retired_keys::{FATAL_RETIREMENT_COUNT, count_retired_keys};
pub use self::schedule::{SLOT_DURATION, get_next_slot_start, get_rank};
pub(super) use self::submit::submit;
use super::{Node, NodeParameters};
pub use crate::records::MAX_BALLOT_SKEW;
use crate::records::{Accepted, Ballot, Record};

/// A request about a write. The sender of a ballot must be its operator.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerRequest {
    /// Asks for a promise.
    Prepare {
        /// Names the instance.
        authorization: Box<Certified<Authorization>>,
        /// The ballot to promise.
        ballot: Ballot,
    },
    /// Asks for a vote.
    Accept {
        /// The ballot and the proposal.
        request: Box<Accepted>,
        /// The ballot's promises for a re-proposal, or `None` in the proposal's first ballot.
        promises: Option<Box<[SignedPromise; THRESHOLD]>>,
    },
    /// Counts a ticket against a cap, for a node of the same operator.
    CountTicket {
        /// The ticket's signer.
        registrar: PublicSigningKey,
        /// Identifies the ticket.
        digest: Digest,
        /// Whether the sender's share of the cap has room for it.
        has_share: bool,
    },
}

/// The response to a [`PeerRequest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerResponse {
    /// The promise is durable.
    Promised {
        /// The acceptor's latest accept.
        accepted: Option<Box<Accepted>>,
        /// The signature over the [`Promise`].
        signature: OperatorSignature,
        /// The ownership epochs that the acceptor has recorded.
        recorded_epochs: Epochs,
    },
    /// The accept is durable. Holds the signature over the `Vote`.
    Accepted(OperatorSignature),
    /// The acceptor promised a higher ballot, or the ballot is outside its proposer's time slots.
    Preempted,
    /// The instance is decided. Holds the acceptor's record.
    Decided(Box<Record>),
    /// The ticket is durably counted.
    TicketCounted {
        /// False for a repetition.
        is_new: bool,
    },
}

/// A node's counters since it started, and one gauge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteStatistics {
    /// Ballots that this node started.
    pub ballot_count: u64,
    /// Of those, ballots that followed a failed one in the same instance.
    pub retried_ballot_count: u64,
    /// Records and re-proposals that a serving node took although a signer's key was retired.
    pub retired_key_write_count: u64,
    /// `reset` and `erase` tickets that counted against a cap.
    pub capped_ticket_count: u64,
    /// Requests that were refused because their registrar was at its cap.
    pub ticket_cap_refusal_count: u64,
    /// Instances that this node is waiting for or proposing in now.
    pub driven_instance_count: u64,
}

#[derive(Default)]
pub(super) struct State {
    driven: driver::DrivenInstances,
    counters: Counters,
}

#[derive(Default)]
struct Counters {
    ballot_count: AtomicU64,
    retried_ballot_count: AtomicU64,
}

impl State {
    pub(super) fn load(_: &NodeParameters) -> Result<Self, StoreError> {
        Ok(Self::default())
    }

    /// Reports that the account's instances before `next_instance` are decided at this node.
    pub(super) fn complete_instances(&self, next_instance: Instance) {
        self.driven.complete_instances(next_instance);
    }
}

impl Counters {
    fn count_ballot(&self, is_retry: bool) {
        self.ballot_count.fetch_add(1, Ordering::Relaxed);
        self.retried_ballot_count.fetch_add(is_retry.into(), Ordering::Relaxed);
    }
}

impl Node {
    /// Returns the counters of the write protocol.
    pub fn get_write_statistics(&self) -> WriteStatistics {
        let counters = &self.paxos.counters;
        WriteStatistics {
            ballot_count: counters.ballot_count.load(Ordering::Relaxed),
            retried_ballot_count: counters.retried_ballot_count.load(Ordering::Relaxed),
            retired_key_write_count: self
                .records
                .counters
                .retired_key_write_count
                .load(Ordering::Relaxed),
            capped_ticket_count: self.ticket_caps.accepted_count.load(Ordering::Relaxed),
            ticket_cap_refusal_count: self.ticket_caps.refused_count.load(Ordering::Relaxed),
            driven_instance_count: self.paxos.driven.count_instances() as u64,
        }
    }
}

pub(super) fn spawn_tasks(node: &Arc<Node>) {
    node.environment.spawn(Box::pin(driver::sweep_instances(Arc::clone(node))));
}

pub(super) async fn handle_peer_request(
    node: &Arc<Node>,
    sender: OperatorIndex,
    request: PeerRequest,
) -> Result<PeerResponse, Refusal> {
    match request {
        PeerRequest::Prepare { authorization, ballot } if ballot.operator == sender => {
            acceptor::handle_prepare(node, *authorization, ballot).await
        }
        PeerRequest::Accept { request, promises } if request.ballot.operator == sender => {
            acceptor::handle_accept(node, *request, promises.map(|promises| *promises)).await
        }
        PeerRequest::CountTicket { registrar, digest, has_share } if sender == node.operator => {
            let is_new =
                node.ticket_caps.count_for_operator(node, registrar, digest, has_share).await?;
            Ok(PeerResponse::TicketCounted { is_new })
        }
        _ => Err(Refusal::InvalidRequest(format!("the ballot or cap is not operator {sender}'s"))),
    }
}
