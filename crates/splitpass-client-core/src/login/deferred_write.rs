//! A write's login that names its value only after three operators have answered the finish.
//!
//! The value depends on those answers. A further request then obtains each operator's signature, or a
//! further handshake does if the operator runs release 0.4.1.

use splitpass_crypto::SymmetricKey;
use splitpass_protocol::account::WriteIntent;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{Purpose, Request, ValueRequest, ValueTerms};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::{HandshakeId, OperatorIndex, THRESHOLD};

use super::decision::Verdict;
use super::state::{Phase, Stage};
use super::{CredentialDetails, Login, Proof, Step, record_outcome};
use crate::ClientError;
use crate::device::Device;
use crate::operation::Operation;

/// A login that has proved the password for a deferred intent. If it is dropped, it ends in the
/// background.
pub(crate) struct SuspendedLogin(Option<Box<Login>>);

/// An operator's answer to the finish of a deferred intent.
pub(super) struct DeferredReply {
    pub operator: OperatorIndex,
    pub version: u64,
    pub details: CredentialDetails,
    /// The handshake and its session key, if the operator keeps them for a [`ValueRequest`].
    pub session: Option<(HandshakeId, SymmetricKey)>,
}

impl SuspendedLogin {
    pub(super) fn new(login: Login) -> Self {
        Self(Some(Box::new(login)))
    }

    /// Obtains three operators' authorization of `intent`, which has the kind of the deferred one.
    pub async fn resume(
        mut self,
        operation: &mut Operation,
        intent: WriteIntent,
        device: &mut Device<'_>,
    ) -> Result<Proof, ClientError> {
        let mut login = self.0.take().expect("only this call and the destructor take the login");
        (login.purpose, login.expiry) = (Purpose::Write(intent), None);
        login.state.phase = Phase::Waiting;
        // A dealing during the suspension has postponed it.
        login.exchange.operation.deadline = operation.deadline;
        let now = login.exchange.get_time();
        login.exchange.driver.scheduler.begin_round(now);
        let outcome = login.run_to_completion().await;
        operation.clone_from(&outcome.operation);
        record_outcome(operation, outcome, device).map(|(proof, _)| proof)
    }
}

impl Drop for SuspendedLogin {
    fn drop(&mut self) {
        let Some(login) = self.0.take() else { return };
        let (client, error) =
            (login.exchange.operation.client.clone(), login.build_error(Verdict::Unavailable));
        client.spawn(async move { drop(login.conclude(Err(error)).await) });
    }
}

impl Login {
    /// Returns whether the login's write has no value yet.
    pub(super) fn is_deferred(&self) -> bool {
        matches!(self.purpose, Purpose::Write(intent) if intent.is_deferred())
    }

    /// Returns the intent of a write's handshake that began while `was_deferred` held.
    pub(super) fn get_intent(&self, was_deferred: bool) -> Option<WriteIntent> {
        let Purpose::Write(intent) = self.purpose else { return None };
        Some(if was_deferred { WriteIntent::defer(intent.kind) } else { intent })
    }

    pub(super) fn record_deferred_reply(&mut self, reply: DeferredReply) {
        self.deferred_replies.retain(|other| other.operator != reply.operator);
        self.deferred_replies.push(reply);
    }

    /// Returns a proof without a certificate once three operators have given equal answers.
    pub(super) fn find_deferred_proof(&self) -> Option<Proof> {
        let replies = || self.deferred_replies.iter();
        let reply = replies().find(|reply| {
            let is_equal =
                |it: &&DeferredReply| it.version == reply.version && it.details == reply.details;
            replies().filter(is_equal).count() >= THRESHOLD
        })?;
        self.build_proof(None, reply.version, reply.details.clone())
    }

    /// Names the value to each operator that has answered a deferred finish since the last call.
    pub(super) fn send_values(&mut self) {
        let mut restarted = OperatorSet::default();
        for DeferredReply { operator, details, session, .. } in
            std::mem::take(&mut self.deferred_replies)
        {
            let (Some((handshake, session_key)), Some(intent)) = (session, self.get_intent(false))
            else {
                let offer = &mut self.state.get_operator_mut(operator).offer;
                if offer.take_if(|offer| matches!(offer.stage, Stage::Finished)).is_some() {
                    restarted = OperatorSet::from_fn(|it| it == operator || restarted.contains(it));
                }
                continue;
            };
            let (expiry, ticket) = self.select_write_terms(&intent);
            let terms = ValueTerms { value_digest: intent.value_digest, expiry, ticket };
            let (account, mac) = (self.exchange.operation.account, terms.compute_mac(&session_key));
            let request = Request::AuthorizeValue(ValueRequest { account, handshake, terms, mac });
            self.exchange.send(operator, &encode(&request));
            self.steps.push(Some(Step::Value(details)));
        }
        self.send_start(restarted, None);
    }
}
