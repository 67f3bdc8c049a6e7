//! The Paxos proposer: one ballot, from prepare to commit.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Either, select};
use futures::stream::{FuturesUnordered, StreamExt};
use splitpass_protocol::EpochSelector;
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::cluster::KeyPolicy;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::{Authorization, Certified, OperatorSignature};
use splitpass_protocol::{Epochs, OperatorIndex, THRESHOLD};

use super::proposal::{Promise, SignedPromise};
use super::schedule::SLOT_DURATION;
use super::{PeerRequest, PeerResponse, handle_peer_request};
use crate::records::signatures::verify_signature;
use crate::records::{Accepted, Ballot, Proposal, Record, Source};
use crate::repair::{self};
use crate::{Node, PeerError, records};

/// The timeout of a phase in the first ballot. Later ballots wait up to [`MAX_TIMEOUT_FACTOR`] times
/// as long, so that a slow network or disk still decides.
const PHASE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT_FACTOR: u32 = 4;

/// What a proposer puts forward unless the promises report an accept.
#[derive(Clone)]
pub(super) struct Candidate {
    pub(super) authorization: Certified<Authorization>,
    /// `None` if this node saw only the authorization.
    pub(super) value: Option<WriteValue>,
}

/// One node's proposer for one instance.
pub(super) struct Proposer<'a> {
    node: &'a Arc<Node>,
    ballot_count: u32,
    epoch_selector: EpochSelector,
    /// The epochs that were selected after the latest refusal.
    selected_epochs: Option<Epochs>,
    has_stale_epochs: bool,
}

type Call<'a> = BoxFuture<'a, (OperatorIndex, Result<PeerResponse, PeerError>)>;

impl<'a> Proposer<'a> {
    pub(super) fn new(node: &'a Arc<Node>) -> Self {
        Self {
            node,
            ballot_count: 0,
            epoch_selector: EpochSelector::default(),
            selected_epochs: None,
            has_stale_epochs: false,
        }
    }

    pub(super) fn get_ballot_count(&self) -> u32 {
        self.ballot_count
    }

    /// Returns whether an acceptor refused the epochs of the last ballot.
    pub(super) fn has_stale_epochs(&self) -> bool {
        self.has_stale_epochs
    }

    /// Runs one ballot in the instance after `record`. A decision shows as a newer stored record.
    pub(super) async fn run_ballot(
        &mut self,
        record: &Record,
        candidate: Candidate,
        recorded_epochs: Epochs,
    ) -> Result<(), Refusal> {
        self.epoch_selector.add_report(self.node.operator, recorded_epochs);
        if std::mem::take(&mut self.has_stale_epochs) {
            self.selected_epochs = self.epoch_selector.select_next(Some(self.node.operator));
        }
        let ballot = Ballot {
            time: self.node.get_trusted_time()?,
            operator: self.node.operator,
            epochs: self.selected_epochs.unwrap_or(recorded_epochs),
        };
        self.ballot_count += 1;
        self.node.paxos.counters.count_ballot(self.ballot_count > 1);

        let node = self.node;
        let prepare = PeerRequest::Prepare {
            authorization: Box::new(candidate.authorization.clone()),
            ballot,
        };
        let promises = self
            .collect_quorum(record, &prepare, |acceptor, response| {
                verify_promise(node, record, ballot, acceptor, response)
            })
            .await?;

        let signed_promises = promises.each_ref().map(|(promise, _)| *promise);
        let accepts = promises.into_iter().filter_map(|(_, accepted)| accepted);
        let (proposal, promises) = match accepts.max_by_key(|accepted| accepted.ballot) {
            Some(latest) => (latest.proposal, Some(Box::new(signed_promises))),
            None => {
                let Candidate { authorization, value } = candidate;
                let is_expired = ballot.time >= authorization.statement.expiry;
                let value = if is_expired { None } else { Some(value.ok_or(Refusal::Undecided)?) };
                let first_promises = signed_promises.map(|promise| promise.signature);
                (Proposal { authorization, value, first_ballot: ballot, first_promises }, None)
            }
        };
        let (vote, state) =
            record.build_vote(ballot, proposal.value.as_ref(), proposal.get_time())?;
        let accept =
            PeerRequest::Accept { request: Box::new(Accepted { ballot, proposal }), promises };
        let signatures: [OperatorSignature; THRESHOLD] = self
            .collect_quorum(record, &accept, |acceptor, response| match response {
                PeerResponse::Accepted(signature) => {
                    verify_signature(node, &vote, acceptor, &signature).map(|()| signature)
                }
                _ => Err(Refusal::InvalidProof),
            })
            .await?;

        let decided = record.apply_decision(&vote, state, signatures);
        repair::announce_record(node, &decided);
        records::adopt_records(node, &[decided], Source::Live).map(drop)
    }

    /// Sends `request` to all acceptors and returns the first three responses that `verify` passes.
    async fn collect_quorum<T>(
        &mut self,
        record: &Record,
        request: &PeerRequest,
        verify: impl Fn(OperatorIndex, PeerResponse) -> Result<T, Refusal>,
    ) -> Result<[T; THRESHOLD], Refusal> {
        let node = self.node;
        let timeout_factor = self.ballot_count.min(MAX_TIMEOUT_FACTOR);
        let partition = node.get_cluster().get_partition(&record.account);
        let peer_request = &crate::PeerRequest::Write(request.clone());
        let call_peer = |peer| -> Call<'_> {
            let timeout = PHASE_TIMEOUT * timeout_factor;
            Box::pin(async move {
                (peer, node.call_owner(peer, partition, peer_request, timeout).await)
            })
        };
        let mut calls: FuturesUnordered<_> = node.operator.iter_peers().map(call_peer).collect();
        let mut local_call: Option<Call<'_>> = Some(Box::pin(async move {
            let response = handle_peer_request(node, node.operator, request.clone()).await;
            (node.operator, response.map_err(PeerError::from))
        }));
        // The local acceptor promises only after a peer has, so that an isolated node or one with a
        // wrong clock does not raise its own promise.
        if matches!(request, PeerRequest::Accept { .. }) {
            calls.extend(local_call.take());
        }

        let mut deadline = node.environment.sleep(PHASE_TIMEOUT * timeout_factor);
        let mut is_contended = false;
        let mut quorum = Vec::with_capacity(THRESHOLD);
        while let Either::Left((Some((acceptor, response)), _)) =
            select(calls.next(), &mut deadline).await
        {
            match response {
                Ok(PeerResponse::Decided(decided)) => {
                    if decided.account == record.account
                        && decided.get_next_instance() > record.get_next_instance()
                        && records::adopt_records(node, &[*decided], Source::Live).is_ok()
                    {
                        break;
                    }
                    continue;
                }
                Ok(PeerResponse::Preempted) => {}
                Err(PeerError::Refused(Refusal::StaleEpochs(recorded))) => {
                    self.epoch_selector.add_report(acceptor, recorded);
                    self.has_stale_epochs = true;
                }
                Ok(response) => {
                    if let PeerResponse::Promised { recorded_epochs, .. } = response {
                        self.epoch_selector.add_report(acceptor, recorded_epochs);
                    }
                    if let Ok(output) = verify(acceptor, response) {
                        quorum.push(output);
                        calls.extend(local_call.take());
                    }
                    match quorum.try_into() {
                        Ok(complete) => return Ok(complete),
                        Err(incomplete) => quorum = incomplete,
                    }
                    continue;
                }
                Err(_) => continue,
            }
            // After a rejection the quorum may depend on a paused operator: do not wait for it.
            if !std::mem::replace(&mut is_contended, true) {
                deadline = node.environment.sleep(SLOT_DURATION * timeout_factor);
            }
        }
        Err(Refusal::Undecided)
    }
}

/// Checks a promise's signature and the evidence for the accept that it reports.
fn verify_promise(
    node: &Node,
    record: &Record,
    ballot: Ballot,
    acceptor: OperatorIndex,
    response: PeerResponse,
) -> Result<(SignedPromise, Option<Box<Accepted>>), Refusal> {
    let PeerResponse::Promised { accepted, signature, .. } = response else {
        return Err(Refusal::InvalidProof);
    };
    let instance = record.get_next_instance();
    if let Some(accepted) = &accepted {
        if accepted.get_instance() != instance || accepted.ballot >= ballot {
            return Err(Refusal::InvalidProof);
        }
        accepted.verify_proposal(node, KeyPolicy::Historical)?;
        record.build_vote(
            ballot,
            accepted.proposal.value.as_ref(),
            accepted.proposal.get_time(),
        )?;
    }
    let digest = accepted.as_deref().map(Accepted::get_digest);
    verify_signature(node, &Promise { instance, ballot, accepted: digest }, acceptor, &signature)?;
    Ok((SignedPromise { accepted: digest, signature }, accepted))
}
