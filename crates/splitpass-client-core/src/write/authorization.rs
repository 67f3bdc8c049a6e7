//! Obtains three operators' authorization for a write, by a login or by other evidence.

use super::{Authority, Write};
use crate::device::Device;
use crate::exchange::{Event, Exchange, OperatorReply};
use crate::inheritance::Inheritance;
use crate::login::{Handshake, prove_password};
use crate::operation::{Failure, Operation};
use crate::quorum::{SignatureCollector, TicketRefusals};
use crate::{ClientError, InputError, Ticket};
use splitpass_protocol::account::WriteIntent;
use splitpass_protocol::context::build_reset_proof_input;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{
    AuthorizeRequest, Evidence, Purpose, Refusal, Request, Response,
};
use splitpass_protocol::statement::{Authorization, Certified, Statement};
use splitpass_protocol::{OPERATOR_COUNT, THRESHOLD, Timestamp};

impl Write<'_> {
    pub(super) async fn authorize(
        &self,
        operation: &mut Operation,
        device: &mut Device<'_>,
    ) -> Result<Certified<Authorization>, ClientError> {
        let intent = self.value.compute_intent();
        let (cluster_id, account) = (*operation.cluster.get_id(), operation.account);
        let inheritance = self.inheritance.map(|(inheritance, _)| inheritance);
        match self.authority {
            Authority::Password(input, ticket) => {
                let handshake = match inheritance.and_then(Inheritance::take_handshake) {
                    Some(handshake) => handshake,
                    None => Handshake::start(operation, input)?,
                };
                authorize_by_login(operation, handshake, intent, device, ticket, inheritance).await
            }
            Authority::Refresh(handshake, version, ticket) => {
                let certified = authorize_by_login(
                    operation,
                    handshake.clone(),
                    intent,
                    device,
                    ticket,
                    inheritance,
                )
                .await?;
                let is_same_version = certified.statement.instance.version == version + 1;
                is_same_version.then_some(certified).ok_or(ClientError::Conflict)
            }
            Authority::OpenSignUp => {
                let build_evidence = |_| Evidence::OpenSignUp;
                authorize_by_evidence(operation, intent, &build_evidence, ClientError::InvalidGrant)
                    .await
            }
            Authority::Ticket(ticket) => {
                let build_evidence = |expiry| {
                    Evidence::Ticket(ticket.build_write_proof(
                        &cluster_id,
                        &account,
                        &intent,
                        expiry,
                    ))
                };
                let error = ClientError::InvalidCredentials;
                authorize_by_evidence(operation, intent, &build_evidence, error).await
            }
            Authority::RecoveryKey(key, ticket) => {
                let build_evidence = |expiry| {
                    let input = build_reset_proof_input(&cluster_id, &account, &intent, expiry);
                    let proof = key.sign(&input);
                    ticket.map_or(Evidence::Reset(proof), |ticket| {
                        let ticket =
                            ticket.build_write_proof(&cluster_id, &account, &intent, expiry);
                        Evidence::ResetWithTicket(proof, ticket)
                    })
                };
                let error = ClientError::InvalidCredentials;
                authorize_by_evidence(operation, intent, &build_evidence, error).await
            }
        }
    }
}

async fn authorize_by_login(
    operation: &mut Operation,
    handshake: Handshake,
    intent: WriteIntent,
    device: &mut Device<'_>,
    ticket: Option<&Ticket>,
    inheritance: Option<&Inheritance>,
) -> Result<Certified<Authorization>, ClientError> {
    let proof =
        match prove_password(operation, handshake, Purpose::Write(intent), device, ticket).await {
            // A rejection at the deadline may rest on three evaluations, of which one may be a lie.
            Err(ClientError::InvalidCredentials)
                if inheritance.is_some_and(Inheritance::has_proof)
                    && !operation.has_four_rejections
                    && operation.get_monotonic_time() >= operation.deadline =>
            {
                let detail = "too few answered after they had accepted the password";
                return Err(ClientError::Unavailable(detail.to_owned()));
            }
            result => result?,
        };
    if let Some(inheritance) = inheritance {
        inheritance.select_key(&proof).await.map_err(InputError::Storage)?;
    }
    match proof.certified {
        Certified { statement: Statement::Write(statement), signatures } => {
            Ok(Certified { statement, signatures })
        }
        _ => Err(ClientError::build_wrong_statement_error()),
    }
}

/// Authorizes a write without a login. Returns `invalid_error` if operators reject the evidence.
async fn authorize_by_evidence(
    operation: &mut Operation,
    intent: WriteIntent,
    build_evidence: &(dyn Fn(Timestamp) -> Evidence + Sync),
    invalid_error: ClientError,
) -> Result<Certified<Authorization>, ClientError> {
    let mut exchange = Exchange::new(operation.clone());
    exchange.expect_write(intent.kind);
    let mut signatures = SignatureCollector::default();
    let (mut expiry, mut ticket_refusals) = (None, TicketRefusals::default());
    let (mut event, mut requested_epochs) = (Event::Retry, Vec::new());
    let result = loop {
        match event {
            Event::Retry => {
                let is_stale =
                    |it: &Failure| matches!(it, Failure::Refused(Refusal::StaleEpochs(_)));
                let is_epoch_refused = !exchange.list_failed(is_stale).is_empty();
                let is_refused = [Refusal::UsernameTaken, Refusal::InvalidProof]
                    .into_iter()
                    .any(|refusal| !exchange.list_refused(refusal).is_empty());
                let operation = &mut exchange.operation;
                operation.sync |= is_refused || signatures.count_entries() > 0;
                operation.select_epochs(is_epoch_refused);
                let expiry = *expiry.insert(operation.select_expiry(expiry));
                let Operation { account, epochs, sync, .. } = *operation;
                let evidence = build_evidence(expiry);
                let request = AuthorizeRequest { account, intent, expiry, epochs, sync, evidence };
                let request = encode(&Request::Authorize(request));
                for operator in exchange.list_due().iter() {
                    exchange.send(operator, &request);
                    requested_epochs.push(epochs);
                }
            }
            Event::Reply(OperatorReply {
                operator,
                index,
                result: Ok(Response::Authorize { authorization, signature }),
            }) => {
                if requested_epochs[index].is_none() {
                    exchange.operation.record_epochs(operator, authorization.epochs);
                }
                if let Err(reason) = signatures.insert(operator, authorization, (), signature) {
                    exchange.reject_reply(operator, reason);
                }
                if let Some((certified, ())) = signatures.find_quorum(&mut exchange) {
                    exchange.operation.save_clock_correction();
                    break Ok(certified);
                }
            }
            Event::Reply(OperatorReply { operator, result: Err(failure), .. }) => {
                ticket_refusals.record_failure(operator, &failure);
                if let Err(error) = ticket_refusals.check_count() {
                    break Err(error.into());
                }
            }
            Event::Reply(_) | Event::Stall => {}
            Event::Deadline => break Err(exchange.build_unavailable_error()),
        }
        event = exchange.wait_for_event().await;
        // A distant operator's refusal arrives during the backoff, and the retry would replace it.
        if matches!(event, Event::Stall | Event::Retry) {
            // Two stale operators and a liar also give three refusals.
            let minimum_count = if exchange.operation.sync { THRESHOLD } else { OPERATOR_COUNT };
            let is_refused = |refusal| exchange.list_refused(refusal).count() >= minimum_count;
            if let Err(error) = exchange.check_permanent_failures() {
                break Err(error);
            } else if is_refused(Refusal::UsernameTaken) {
                break Err(ClientError::UsernameTaken);
            } else if is_refused(Refusal::InvalidProof) {
                break Err(invalid_error);
            }
        }
    };
    operation.clone_from(&exchange.operation);
    exchange.linger();
    result
}
