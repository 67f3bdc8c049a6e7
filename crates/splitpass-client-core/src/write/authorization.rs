//! Obtains three operators' authorization for a write, by a login or by other evidence.

use super::{Authority, Write};
use crate::account_key::OpenedReport;
use crate::device::Device;
use crate::exchange::{Event, Exchange, OperatorReply};
use crate::inheritance::Inheritance;
use crate::key_transfer::{KeyAction, KeyTransfer};
use crate::login::{Goal, Handshake, Proof, SuspendedLogin, prove_password};
use crate::operation::{Failure, Operation};
use crate::quorum::{SignatureCollector, TicketRefusals};
use crate::{ClientError, InputError};
use splitpass_protocol::account::{WriteIntent, WriteKind};
use splitpass_protocol::account_key::{KeyAccess, KeyReport};
use splitpass_protocol::context::build_reset_proof_input;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{
    AuthorizeRequest, Evidence, Purpose, Refusal, Request, Response,
};
use splitpass_protocol::statement::{Authorization, Certified, OperatorSignature, Statement};
use splitpass_protocol::subsets::OperatorSet;
use splitpass_protocol::{Epochs, OPERATOR_COUNT, THRESHOLD, Timestamp};

/// Proves the password, if that is the `authority`, before the write of `kind` has a value. It gives
/// `inheritance` and `key_transfer` the keys that the value needs.
pub(super) async fn begin_login(
    operation: &mut Operation,
    kind: WriteKind,
    authority: Authority<'_>,
    (inheritance, key_transfer): (Option<&Inheritance>, &KeyTransfer),
    device: &mut Device<'_>,
) -> Result<Option<SuspendedLogin>, ClientError> {
    let Authority::Password(input, ticket) = authority else { return Ok(None) };
    let handshake = Handshake::start(operation, input)?;
    let purpose = Purpose::Write(WriteIntent::defer(kind));
    let goal = Goal { purpose, key_access: Some(key_transfer.get_access()) };
    let (proof, login) = prove_password(operation, handshake, goal, device, ticket).await?;
    record_keys(&proof, inheritance, Some(key_transfer)).await?;
    Ok(login)
}

impl Write<'_> {
    pub(super) async fn authorize(
        &self,
        operation: &mut Operation,
        device: &mut Device<'_>,
    ) -> Result<Certified<Authorization>, ClientError> {
        let intent = self.value.compute_intent();
        let (cluster_id, account) = (*operation.cluster.get_id(), operation.account);
        let key_transfer = self.key_transfer;
        match self.authority {
            Authority::Password(..) => self.authorize_by_login(operation, intent, device).await,
            Authority::Refresh(_, version, _) => {
                let certified = self.authorize_by_login(operation, intent, device).await?;
                let is_same_version = certified.statement.instance.version == version + 1;
                is_same_version.then_some(certified).ok_or(ClientError::Conflict)
            }
            Authority::OpenSignUp => {
                let build_evidence = |_| Evidence::OpenSignUp;
                authorize_by_evidence(
                    operation,
                    intent,
                    &build_evidence,
                    key_transfer,
                    ClientError::InvalidGrant,
                )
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
                authorize_by_evidence(operation, intent, &build_evidence, key_transfer, error).await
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
                authorize_by_evidence(operation, intent, &build_evidence, key_transfer, error).await
            }
        }
    }

    async fn authorize_by_login(
        &self,
        operation: &mut Operation,
        intent: WriteIntent,
        device: &mut Device<'_>,
    ) -> Result<Certified<Authorization>, ClientError> {
        let inheritance = self.inheritance.map(|(inheritance, _)| inheritance);
        let proof = match self.prove_intent(operation, intent, device).await {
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
        record_keys(&proof, inheritance, self.key_transfer).await?;
        match proof.certified {
            Some(Certified { statement: Statement::Write(statement), signatures }) => {
                Ok(Certified { statement, signatures })
            }
            _ => Err(ClientError::build_wrong_statement_error()),
        }
    }

    /// Resumes the login from which the value was built, or else runs one.
    async fn prove_intent(
        &self,
        operation: &mut Operation,
        intent: WriteIntent,
        device: &mut Device<'_>,
    ) -> Result<Proof, ClientError> {
        let login = self.login.lock().take();
        if let Some(login) = login {
            return login.resume(operation, intent, device).await;
        }
        let (handshake, ticket) = match self.authority {
            Authority::Password(input, ticket) => {
                match self.inheritance.and_then(|(it, _)| it.take_handshake()) {
                    Some(handshake) => (handshake, ticket),
                    None => (Handshake::start(operation, input)?, ticket),
                }
            }
            Authority::Refresh(handshake, _, ticket) => (handshake.clone(), ticket),
            _ => unreachable!("no other authority has a password"),
        };
        let key_access = self.key_transfer.map(KeyTransfer::get_access);
        let goal = Goal { purpose: Purpose::Write(intent), key_access };
        Ok(prove_password(operation, handshake, goal, device, ticket).await?.0)
    }
}

async fn record_keys(
    proof: &Proof,
    inheritance: Option<&Inheritance>,
    key_transfer: Option<&KeyTransfer>,
) -> Result<(), InputError> {
    if let Some(key_transfer) = key_transfer {
        key_transfer.record_report(proof.key_report.as_deref());
    }
    match inheritance {
        Some(inheritance) => inheritance.select_key(proof).await.map_err(InputError::Storage),
        None => Ok(()),
    }
}

/// Authorizes a write without a login. Returns `invalid_error` if operators reject the evidence.
///
/// A reset asks for the account key only once an operator has refused it without, so that release
/// 0.4.1 serves all other resets.
async fn authorize_by_evidence(
    operation: &mut Operation,
    intent: WriteIntent,
    build_evidence: &(dyn Fn(Timestamp) -> Evidence + Sync),
    key_transfer: Option<&KeyTransfer>,
    invalid_error: ClientError,
) -> Result<Certified<Authorization>, ClientError> {
    let mut exchange = Exchange::new(operation.clone());
    exchange.expect_write(intent.kind);
    let mut signatures = SignatureCollector::default();
    let (mut expiry, mut ticket_refusals) = (None, TicketRefusals::default());
    let (mut event, mut requested_epochs) = (Event::Retry, Vec::<Option<Epochs>>::new());
    let code_key = key_transfer.and_then(|it| match it.get_action() {
        KeyAction::Recover(code_key) => Some(code_key),
        _ => None,
    });
    let key_access = key_transfer.filter(|it| it.has_key()).map(KeyTransfer::get_access);
    let (mut key_accesses, mut request) = ([key_access; OPERATOR_COUNT], None);
    let result = loop {
        let mut recipients = OperatorSet::default();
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
                request =
                    Some(AuthorizeRequest { account, intent, expiry, epochs, sync, evidence });
                recipients = exchange.list_due();
            }
            Event::Reply(OperatorReply { operator, index, result: Ok(response) })
                if let Some((authorization, signature, report)) = read_authorization(&response) =>
            {
                if requested_epochs[index].is_none() {
                    exchange.operation.record_epochs(operator, authorization.epochs);
                }
                if let Err(reason) = signatures.insert(operator, authorization, report, signature) {
                    exchange.reject_reply(operator, reason);
                }
                if let Some((certified, report)) = signatures.find_quorum(&mut exchange) {
                    if let Some((key_transfer, code_key)) = key_transfer.zip(code_key) {
                        let account = &exchange.operation.account;
                        let opened = report.map(|it| OpenedReport::open(*it, code_key, account));
                        key_transfer.record_report(opened.as_deref());
                    }
                    exchange.operation.save_clock_correction();
                    break Ok(certified);
                }
            }
            Event::Reply(OperatorReply { operator, result: Err(failure), .. }) => {
                ticket_refusals.record_failure(operator, &failure);
                if let Err(error) = ticket_refusals.check_count() {
                    break Err(error.into());
                }
                if matches!(failure, Failure::Refused(Refusal::InvalidRequest(_)))
                    && code_key.is_some()
                    && key_accesses[operator.to_offset()].replace(KeyAccess::Read).is_none()
                {
                    recipients = OperatorSet::from_fn(|it| it == operator);
                }
            }
            Event::Reply(_) | Event::Stall => {}
            Event::Deadline => break Err(exchange.build_unavailable_error()),
        }
        for (operator, request) in recipients.iter().filter_map(|it| Some((it, request.clone()?))) {
            requested_epochs.push(request.epochs);
            let request = match key_accesses[operator.to_offset()] {
                Some(key_access) => Request::AuthorizeWithKey(request, key_access),
                None => Request::Authorize(request),
            };
            exchange.send(operator, &encode(&request));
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

fn read_authorization(
    response: &Response,
) -> Option<(Authorization, OperatorSignature, Option<Box<KeyReport>>)> {
    match response {
        Response::Authorize { authorization, signature } => {
            Some((authorization.clone(), *signature, None))
        }
        Response::AuthorizeWithKey { authorization, signature, key_report } => {
            Some((authorization.clone(), *signature, key_report.clone()))
        }
        _ => None,
    }
}
