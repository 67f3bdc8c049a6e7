//! A provider's revocation of its tickets for one account.

use splitpass_protocol::OPERATOR_COUNT;
use splitpass_protocol::context::build_revocation_input;
use splitpass_protocol::message::{MAX_AUTHORIZATION_LIFETIME, Refusal, Request, Response};
use splitpass_protocol::ticket::TicketError;

use super::exchange::Exchange;
use super::quorum::{collect_votes_until, wait_for_unanimity};
use super::{Client, ClientError, Ticket, Username};

/// The refusals that no retry changes.
const FINAL_ERRORS: [TicketError; 5] = [
    TicketError::WrongAction,
    TicketError::NotPermitted,
    TicketError::InvalidSignature,
    TicketError::OutsideValidity,
    TicketError::Suspended,
];

impl Client {
    /// Voids the `reset` ticket `ticket`, and each ticket for a write to `username` that its key has
    /// issued before it. The password stays.
    ///
    /// Returns 4 s after three operators have stored that, when earlier authorizations have expired.
    /// After `Unavailable`, some operators may have stored it.
    pub async fn revoke_tickets(&self, username: &str, ticket: &Ticket) -> Result<(), ClientError> {
        let mut exchange = Exchange::new(self.create_operation(&Username::parse(username)?));
        let account = exchange.operation.account;
        let input = build_revocation_input(exchange.operation.cluster.get_id(), &account);
        let request = Request::RevokeTickets { account, proof: ticket.build_proof(&input) };
        let read_vote = |response: &Response| match response {
            Response::RevokeTickets { epochs } => Some(((), *epochs)),
            _ => None,
        };
        let (refusals, mut votes) = (FINAL_ERRORS.map(Refusal::from), [None; OPERATOR_COUNT]);
        let vote = collect_votes_until(&mut exchange, &request, read_vote, &refusals, &mut votes);
        if vote.await.is_none() {
            let is_refused = |error: &TicketError| {
                !exchange.operation.has_quorum_without(exchange.list_refused((*error).into()))
            };
            let error = FINAL_ERRORS.into_iter().find(is_refused);
            return Err(error.map_or_else(|| exchange.build_unavailable_error(), Into::into));
        }
        let end_time = exchange.get_time() + MAX_AUTHORIZATION_LIFETIME;
        wait_for_unanimity(&mut exchange, read_vote, votes, MAX_AUTHORIZATION_LIFETIME).await;
        self.shared.platform.sleep(end_time.saturating_sub(exchange.get_time())).await;
        Ok(())
    }
}
