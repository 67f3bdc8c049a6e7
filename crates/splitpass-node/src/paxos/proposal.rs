//! Promises and proposals, with the evidence that makes each checkable by any operator.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::Digest;
use splitpass_protocol::account::Instance;
use splitpass_protocol::cluster::KeyPolicy;
use splitpass_protocol::encoding::hash_with_domain;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::{Authorization, Certified, OperatorSignature};
use splitpass_protocol::{THRESHOLD, Timestamp, implement_signable};

use crate::Node;
use crate::records::signatures::{check_distinct_signers, report_retired_signatures};
use crate::records::{Accepted, Ballot, Proposal, SignatureChecks};

/// What an acceptor signs when it promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Promise {
    /// The instance.
    pub instance: Instance,
    /// The acceptor accepts nothing below this ballot.
    pub ballot: Ballot,
    /// The acceptor's latest accept.
    pub accepted: Option<AcceptedDigest>,
}

/// An accept, as a promise reports it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AcceptedDigest {
    /// The ballot of the accept.
    pub ballot: Ballot,
    /// The digest of the accepted value and its time, or `None` for an abort.
    pub value_digest: Option<Digest>,
}

/// A signature over a [`Promise`] whose instance and ballot the enclosing message supplies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedPromise {
    /// As in [`Promise`].
    pub accepted: Option<AcceptedDigest>,
    /// The acceptor's signature.
    pub signature: OperatorSignature,
}

implement_signable!(Promise, "splitpass/1/promise");

impl Accepted {
    /// Returns how a promise reports this accept.
    pub fn get_digest(&self) -> AcceptedDigest {
        // One value with two times gives two states, so they are different outcomes.
        let Authorization { intent, time, .. } = &self.proposal.authorization.statement;
        let value_digest = (self.proposal.value.as_ref())
            .map(|_| hash_with_domain("splitpass/1/outcome", &(intent, time)));
        AcceptedDigest { ballot: self.ballot, value_digest }
    }

    /// Returns the instance.
    pub fn get_instance(&self) -> Instance {
        self.proposal.authorization.statement.instance
    }

    /// Verifies the proposal's evidence, and that `ballot` is not before its first ballot.
    pub(super) fn verify_proposal(&self, node: &Node, policy: KeyPolicy) -> Result<(), Refusal> {
        let Proposal { authorization, value, first_ballot, first_promises } = &self.proposal;
        let Authorization { instance, intent, expiry, .. } = authorization.statement;
        let is_permitted = match value {
            Some(value) => first_ballot.time < expiry && value.compute_intent() == intent,
            None => first_ballot.time >= expiry,
        };
        if !is_permitted || self.ballot < *first_ballot {
            return Err(Refusal::InvalidProof);
        }
        let cluster = node.get_cluster();
        let mut checks = SignatureChecks::new(node, &cluster, policy);
        checks.add_quorum(&authorization.statement, &authorization.signatures)?;
        let promise = Promise { instance, ballot: *first_ballot, accepted: None };
        checks.add_quorum(&promise, first_promises)?;
        checks.verify()
    }

    /// Verifies that `promises` are for `ballot` and oblige its proposer to repeat the proposal.
    pub(super) fn verify_reproposal(
        &self,
        node: &Node,
        promises: &[SignedPromise; THRESHOLD],
    ) -> Result<(), Refusal> {
        check_distinct_signers(promises.map(|promise| promise.signature.operator))?;
        let reports = promises.iter().filter_map(|promise| promise.accepted);
        let latest_ballot = reports.clone().map(|report| report.ballot).max();
        let value_digest = self.get_digest().value_digest;
        let expected = latest_ballot.map(|ballot| AcceptedDigest { ballot, value_digest });
        if !reports.clone().any(|report| Some(report) == expected) {
            return Err(Refusal::InvalidProof);
        }
        let cluster = node.get_cluster();
        let mut checks = SignatureChecks::new(node, &cluster, KeyPolicy::Active);
        for SignedPromise { accepted, signature } in promises {
            let promise =
                Promise { instance: self.get_instance(), ballot: self.ballot, accepted: *accepted };
            checks.add_signature(&promise, signature)?;
        }
        checks.verify()?;
        self.verify_proposal(node, KeyPolicy::Historical)?;
        if self.proposal.value.is_some() {
            let Certified { statement, signatures } = &self.proposal.authorization;
            report_retired_signatures(node, &statement.instance.account, statement, signatures);
        }
        Ok(())
    }
}

/// Verifies `authorization`. An expired one may have retired keys, so that its instance can still be
/// decided after a key rotation.
pub(super) fn verify_authorization(
    node: &Node,
    authorization: &Certified<Authorization>,
    now: Timestamp,
) -> Result<(), Refusal> {
    let is_expired = now >= authorization.statement.expiry;
    let policy = if is_expired { KeyPolicy::Historical } else { KeyPolicy::Active };
    let cluster = node.get_cluster();
    let mut checks = SignatureChecks::new(node, &cluster, policy);
    checks.add_quorum(&authorization.statement, &authorization.signatures)?;
    checks.verify()
}
