//! Records the operators' replies to starts and finishes.

use super::decision::is_limit_full;
use super::deferred_write::DeferredReply;
use super::handshake::Candidate;
use super::state::{Context, Reply, Stage};
use super::{CredentialDetails, FinishStep, Login, Proof, Step};
use crate::account_key::OpenedReport;
use crate::exchange::OperatorReply;
use crate::operation::Failure;
use splitpass_protocol::context::build_opaque_context;
use splitpass_protocol::message::{
    FinishPayload, KeyPayload, Purpose, Refusal, Response, StartResponse,
};
use splitpass_protocol::statement::{Certified, Statement};
use splitpass_protocol::transport::PriorityToken;
use splitpass_protocol::{OperatorIndex, THRESHOLD};

impl Login {
    /// Handles `first` and every other reply that has arrived.
    pub(super) fn handle_replies(&mut self, first: OperatorReply) {
        let mut next = Some(first);
        while let Some(OperatorReply { operator, index, result }) = next {
            let step = self.steps[index].take().expect("a request has at most one reply");
            let is_outdated =
                matches!(step, Step::Start(context, _) if context != self.state.context);
            let outcome = match (step, result) {
                (Step::Start(context, is_deferred), Ok(Response::Start(response))) => {
                    let result =
                        self.handle_start_response(operator, context, is_deferred, *response);
                    result.map(|()| Reply::Accepted)
                }
                (Step::Finish(step), Ok(Response::Finish(ciphertext))) => {
                    let result = self.handle_finish_response(operator, step, &ciphertext);
                    result.map(|()| Reply::Accepted)
                }
                (Step::Value(details), Ok(Response::Authorize { authorization, signature })) => {
                    let statement = Statement::Write(authorization);
                    let result = self.payloads.insert(operator, statement, details, signature);
                    result.map(|()| Reply::Accepted)
                }
                (_, Ok(_)) => Err("does not answer the request"),
                (_, Err(failure)) => Ok(self.handle_failure(operator, &failure, is_outdated)),
            };
            let reply = outcome.unwrap_or_else(|reason| {
                self.exchange.reject_reply(operator, reason);
                Reply::Unusable
            });
            let was_full = is_limit_full(&self.state);
            // A reply under an earlier context replaces none, but shows that the operator is there.
            let state = self.state.get_operator_mut(operator);
            state.reply = state.reply.filter(|_| is_outdated).or(Some(reply));
            state.has_lacked_capacity |= reply.lacks_capacity();
            if was_full || is_limit_full(&self.state) {
                self.state.full_limit_time = Some(self.exchange.get_time());
            }
            next = self.exchange.pop_reply();
        }
    }

    fn handle_failure(
        &mut self,
        operator: OperatorIndex,
        failure: &Failure,
        is_outdated: bool,
    ) -> Reply {
        self.ticket_refusals.record_failure(operator, failure);
        let state = self.state.get_operator_mut(operator);
        state.offer.take_if(|offer| matches!(offer.stage, Stage::Reserved | Stage::Claimed));
        match failure {
            &Failure::Refused(Refusal::Throttled { retry_after_s, version_tag }) => {
                // Without an owner proof, the refusal does not depend on the version.
                if !is_outdated && self.state.context.owner_key.is_some() {
                    self.state.record_version_tag(operator, version_tag);
                }
                Reply::Throttled { retry_after_s }
            }
            Failure::Refused(Refusal::Busy) => Reply::Busy,
            Failure::Refused(Refusal::ClockSkew) => Reply::ClockSkew,
            Failure::Refused(Refusal::StaleEpochs(_)) => Reply::StaleEpochs,
            // The operator serves the account, and a new start gets a new handshake.
            Failure::Refused(Refusal::UnknownHandshake | Refusal::ResetPending)
            | Failure::Unusable(_) => Reply::Unusable,
            failure if failure.is_overload() => Reply::Overloaded,
            _ => Reply::Refused,
        }
    }

    fn handle_start_response(
        &mut self,
        operator: OperatorIndex,
        context: Context,
        is_deferred: bool,
        StartResponse { version_tag, epochs, evaluation }: StartResponse,
    ) -> Result<(), &'static str> {
        let state = self.state.get_operator_mut(operator);
        state.may_hold_capacity = true;
        state.may_have_evaluated |= evaluation.is_some();
        if context.epochs.is_none() {
            self.exchange.operation.record_epochs(operator, epochs);
        }
        if context != self.state.context {
            return Ok(());
        }
        self.state.record_version_tag(operator, version_tag);
        let operation = &self.exchange.operation;
        if let Some(evaluation) = &evaluation {
            let state = self.state.get_operator_mut(operator);
            state.profile = Some((version_tag, evaluation.argon2_profile));
            // Once the envelope is open, a late evaluation's element is not used.
            if self.opened.is_none() {
                (self.handshake.check_element(evaluation))
                    .inspect_err(|_| state.has_sent_invalid_element = true)?;
            }
            self.handshake.prepare(operation, operator, evaluation)?;
        }
        let candidate = evaluation.map(|evaluation| {
            let (account, timestamp) = (&operation.account, context.timestamp);
            let write_purpose = self.get_intent(is_deferred).map(Purpose::Write);
            let purpose = write_purpose.as_ref().unwrap_or(&self.purpose);
            let context = build_opaque_context(account, purpose, timestamp, &epochs, operator);
            Candidate { operator, evaluation, context, is_deferred }
        });
        self.state.record_answer(operator, (version_tag, epochs), candidate);
        Ok(())
    }

    fn handle_finish_response(
        &mut self,
        operator: OperatorIndex,
        FinishStep { handshake, session_key, is_deferred, export_key }: FinishStep,
        ciphertext: &[u8],
    ) -> Result<(), &'static str> {
        let payload = match export_key {
            Some(_) => KeyPayload::decrypt(&session_key, ciphertext),
            None => FinishPayload::decrypt(&session_key, ciphertext).map(KeyPayload::from),
        };
        let payload = payload.ok_or("does not decrypt")?;
        let state = self.state.get_operator_mut(operator);
        (state.may_hold_capacity, state.has_finished) = (false, true);
        self.refresh_interval = self.refresh_interval.min(payload.refresh_interval.max(1));
        self.priority_tokens[operator.to_offset()] = Some(payload.priority_token);
        let KeyPayload { version, wrapped_device_key, key_epochs, key_report, .. } = payload;
        let account = &self.exchange.operation.account;
        let key_report = (key_report.zip(export_key.as_ref()))
            .map(|(report, export_key)| OpenedReport::open(report, export_key, account));
        let details = CredentialDetails { wrapped_device_key, key_epochs, key_report };
        if is_deferred {
            let session = export_key.map(|_| (handshake, session_key));
            self.record_deferred_reply(DeferredReply { operator, version, details, session });
            return Ok(());
        }
        let (statement, signature) = payload.signed_statement.ok_or("has no signature")?;
        self.payloads.insert(operator, statement, details, signature)
    }

    /// Returns the token that three operators issued. Fewer could hand out a useless one.
    pub(super) fn find_priority_token(&self) -> Option<&PriorityToken> {
        let tokens = || self.priority_tokens.iter().flatten();
        tokens().find(|token| tokens().filter(|other| other == token).count() >= THRESHOLD)
    }

    pub(super) fn take_proof(&mut self) -> Option<Proof> {
        if self.is_deferred() {
            return self.find_deferred_proof();
        }
        let (certified, details) = self.payloads.find_quorum(&mut self.exchange)?;
        let version = certified.statement.get_proved_version();
        self.build_proof(Some(certified), version, details)
    }

    pub(super) fn build_proof(
        &self,
        certified: Option<Certified<Statement>>,
        version: u64,
        CredentialDetails { wrapped_device_key, key_epochs, key_report }: CredentialDetails,
    ) -> Option<Proof> {
        let (envelope, argon2_profile) = self.opened.clone()?;
        Some(Proof {
            certified,
            version,
            key_epochs,
            argon2_profile,
            refresh_interval: self.refresh_interval,
            wrapped_device_key,
            key_report,
            handshake: self.handshake.clone_without_seed(),
            envelope,
        })
    }
}
