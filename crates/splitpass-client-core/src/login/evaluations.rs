//! Searches the evaluations for an envelope that opens, and answers them with finishes.

use super::decision::REPETITION_TIMEOUT;
use super::handshake::{MIN_TIME_AFTER_SEARCH, SearchResult};
use super::state::{Rejection, Stage};
use super::{FinishStep, Login, Step};
use crate::operation::Operation;
use crate::{ClientError, Ticket};
use splitpass_crypto::{ClientSession, ClientSignature};
use splitpass_protocol::Timestamp;
use splitpass_protocol::account::WriteIntent;
use splitpass_protocol::account_key::KeyAccess;
use splitpass_protocol::context::build_password_proof_input;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{FinishRequest, Request};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::ticket::TicketProof;

impl Login {
    /// Finishes late evaluations of the opened envelope, and searches among the others.
    pub(super) async fn process_evaluations(&mut self) -> Result<(), ClientError> {
        self.finish_late_evaluations();
        let Some((members, (version_tag, _), profile_index)) = self.state.find_search_members()
        else {
            return Ok(());
        };
        let settings = self.exchange.operation.cluster.get_settings();
        let profile = settings.argon2_profiles[usize::from(profile_index)];
        let (candidates, start_time) =
            (self.state.list_candidates(members), self.exchange.get_time());
        match self.handshake.search(&mut self.exchange, profile, &candidates).await? {
            SearchResult::Opened(envelope, sessions) => {
                if self.opened.replace((envelope, profile_index)).is_none() {
                    let now = self.exchange.get_time();
                    self.exchange.driver.scheduler.begin_round(now);
                }
                (self.state.is_opened, self.state.rejection) = (true, None);
                self.outage_query = None;
                self.send_finish(members, sessions);
            }
            SearchResult::Rejected { is_consistent } => {
                let previous = self.state.rejection;
                if previous.is_none_or(|it| it.members != members) {
                    (self.state.outages, self.outage_query) = (None, None);
                    self.state.stalled = OperatorSet::default();
                }
                let deadline = previous.map_or(self.exchange.operation.deadline, |it| it.deadline);
                let was_consistent = previous.is_none_or(|it| it.is_consistent);
                let is_timeout_short =
                    self.exchange.operation.client.config.timeout < MIN_TIME_AFTER_SEARCH;
                if was_consistent && !is_consistent || previous.is_none() && is_timeout_short {
                    // The absent operators may need a retry, which had to wait for the search, and
                    // the verdict needs their silence.
                    self.exchange.operation.extend_deadline(MIN_TIME_AFTER_SEARCH);
                }
                // A new context repeats the search, but the absent operators have had their time.
                let end_time = previous
                    .filter(|it| {
                        it.members == members && it.end_time + REPETITION_TIMEOUT <= start_time
                    })
                    .map_or(self.exchange.get_time(), |it| it.end_time);
                self.state.rejection = Some(Rejection {
                    context: self.state.context,
                    version_tag,
                    profile_index,
                    members,
                    is_consistent: was_consistent && is_consistent,
                    first_start_time: previous.map_or(start_time, |it| it.first_start_time),
                    end_time,
                    deadline,
                });
            }
        }
        Ok(())
    }

    pub(super) fn finish_late_evaluations(&mut self) {
        self.state.has_new_evaluation = false;
        let operators = self.state.list_evaluated();
        if let Some((envelope, _)) = &self.opened
            && !operators.is_empty()
        {
            let sessions = self.handshake.finish(envelope, &self.state.list_candidates(operators));
            self.send_finish(operators, sessions);
        }
    }

    /// Returns the client key's signature over the attempt, if the envelope is open.
    pub(super) fn sign_attempt(&mut self) -> Option<ClientSignature> {
        let (envelope, _) = self.opened.as_ref()?;
        let sign = || envelope.sign(&build_password_proof_input(&self.attempt));
        Some(*self.signature.get_or_insert_with(sign))
    }

    /// Returns the expiry to propose for `intent`, and the ticket's proof for both.
    pub(super) fn select_write_terms(
        &mut self,
        intent: &WriteIntent,
    ) -> (Timestamp, Option<Box<TicketProof>>) {
        let operation @ Operation { cluster, account, .. } = &self.exchange.operation;
        let expiry = *self.expiry.insert(operation.select_expiry(self.expiry));
        let build_proof =
            |it: &Ticket| it.build_write_proof(cluster.get_id(), account, intent, expiry);
        (expiry, self.ticket.as_deref().map(build_proof).map(Box::new))
    }

    /// Sends `KE3` to each of `operators` whose element of `sessions` is present.
    fn send_finish(&mut self, operators: OperatorSet, sessions: Vec<Option<ClientSession>>) {
        let signature = self.sign_attempt();
        for (operator, session) in operators.iter().zip(sessions) {
            if let Some(ClientSession { ke3, session_key }) = session
                && let Some(Stage::Evaluated(candidate)) =
                    self.state.get_operator_mut(operator).set_stage(Stage::Finished)
            {
                let (handshake, is_deferred) =
                    (candidate.evaluation.handshake, candidate.is_deferred);
                // A node of release 0.4.1 holds no key, and must refuse to create one.
                let account_key = (self.key_access).filter(|access| {
                    handshake.accepts_key_access() || *access == KeyAccess::Create
                });
                let (expiry, ticket) = match self.get_intent(is_deferred) {
                    None => (self.expiry, None),
                    Some(_) if is_deferred && account_key.is_some() => (None, None),
                    Some(intent) => {
                        let (expiry, ticket) = self.select_write_terms(&intent);
                        (Some(expiry), ticket)
                    }
                };
                let account = self.exchange.operation.account;
                let request = FinishRequest {
                    account,
                    handshake,
                    ke3,
                    signature,
                    expiry,
                    account_key,
                    ticket,
                };
                self.exchange.send(operator, &encode(&Request::Finish(request)));
                let export_key =
                    account_key.and(self.opened.as_ref()).map(|it| it.0.get_export_key());
                let step = FinishStep { handshake, session_key, is_deferred, export_key };
                self.steps.push(Some(Step::Finish(step)));
            }
        }
    }
}
