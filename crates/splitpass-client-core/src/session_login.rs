//! A login whose session key is agreed with the application's current key.

use std::time::Duration;

use splitpass_crypto::{Element, KeyExchange, SymmetricKey};
use splitpass_protocol::account_key::KeyAccess;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{Purpose, Request, Response};
use splitpass_protocol::session::derive_session_key;
use splitpass_protocol::statement::{Certified, SessionClaims, Statement};
use splitpass_protocol::{Nonce, OPERATOR_COUNT, THRESHOLD};

use super::device::Device;
use super::exchange::{Event, Exchange, OperatorReply};
use super::login::{Goal, Handshake, Proof, prove_password};
use super::operation::Operation;
use super::{ClientError, InputError, SessionRequest, Ticket};

/// How often a login checks whether a `cluster.json` has arrived, which causes no event. The
/// interval grows from the minimum, because the document usually arrives with the last finish.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Proves the password in `oprf_input` for `request`. Also returns the token and the session key.
///
/// An application key from `cluster.json` may have been added, replaced or removed since the
/// client's copy. The login is then repeated with the current one, or refused.
pub(super) async fn create_session(
    operation: &mut Operation,
    oprf_input: &[u8],
    request: &SessionRequest,
    device: &mut Device<'_>,
    ticket: Option<&Ticket>,
    key_access: Option<KeyAccess>,
) -> Result<(Proof, Certified<SessionClaims>, SymmetricKey), ClientError> {
    let mut application_key = match request.select_application_key(&operation.cluster) {
        Err(InputError::UnknownAudience(_)) => fetch_application_key(operation, request).await?,
        result => result?,
    };
    loop {
        let (handshake, exchange) =
            Handshake::start_with_exchange(operation, oprf_input, Some(&application_key))?;
        let KeyExchange { public_key: client_key, shared_secret } =
            exchange.expect("peer_key is present");
        let nonce =
            request.nonce.unwrap_or_else(|| Nonce(operation.get_platform().generate_bytes()));
        let purpose = Purpose::Session { audience: request.audience.clone(), nonce, client_key };
        let goal = Goal { purpose, key_access };
        let (mut proof, _) = prove_password(operation, handshake, goal, device, ticket).await?;
        let used_key = application_key;
        if request.application_key.is_none() {
            application_key = fetch_application_key(operation, request).await?;
        }
        if application_key == used_key {
            let Some(Certified { statement: Statement::Session(claims), signatures }) =
                proof.certified.take()
            else {
                return Err(ClientError::build_wrong_statement_error());
            };
            let session_key = derive_session_key(&shared_secret, &application_key, &claims);
            return Ok((proof, Certified { statement: claims, signatures }, session_key));
        }
    }
}

/// Returns the key that the operators list for the audience of `request`.
///
/// It is the one in the client's `cluster.json` once no three operators can hold a newer document.
/// Until then three equal answers suffice, because a client may have no carrier for that document.
async fn fetch_application_key(
    operation: &mut Operation,
    request: &SessionRequest,
) -> Result<Element, ClientError> {
    let is_current = |operation: &Operation| {
        operation.has_quorum_without(operation.list_silent_operators())
            && !operation.awaits_cluster_update()
    };
    if !is_current(operation) {
        let mut exchange = Exchange::new(operation.clone());
        let query = encode(&Request::GetApplicationKey(request.audience.clone()));
        let (mut answers, mut event) = ([None; OPERATOR_COUNT], Some(Event::Retry));
        let start_time = exchange.get_time();
        let answer = loop {
            match event {
                Some(Event::Retry) => {
                    exchange.list_due().iter().for_each(|operator| exchange.send(operator, &query));
                }
                Some(Event::Reply(OperatorReply {
                    operator,
                    result: Ok(Response::ApplicationKey(key)),
                    ..
                })) => {
                    answers[operator.to_offset()] = Some(key);
                    if answers.iter().filter(|it| **it == Some(key)).count() >= THRESHOLD {
                        break Some(key);
                    }
                }
                Some(Event::Deadline) => return Err(exchange.build_unavailable_error()),
                _ => {}
            }
            if is_current(&exchange.operation) {
                break None;
            }
            let now = exchange.get_time();
            let interval = (now - start_time).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
            event = exchange.wait_for_event_until(now + interval).await;
        };
        exchange.linger();
        if let Some(key) = answer {
            return Ok(key.ok_or_else(|| InputError::UnknownAudience(request.audience.clone()))?);
        }
    }
    operation.adopt_cluster();
    Ok(request.select_application_key(&operation.cluster)?)
}
