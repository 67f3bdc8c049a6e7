//! Single requests outside any flow, for tools that examine nodes.

use std::future::poll_fn;

use splitpass_protocol::encoding::{DecodeError, decode, encode};
use splitpass_protocol::message::{Reply, Request};
use splitpass_protocol::transport::Hint;
use splitpass_protocol::{AccountId, NodeId, OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::Client;
use crate::delivery::timers::REQUEST_TIMEOUT;
use crate::delivery::{Mode, RequestKind};
use crate::driver::{Driver, DriverEvent};
use crate::operation::Operation;

/// Why [`Client::send_request`] has no reply. The operator may still have served the request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// [`Hint::Overloaded`] or [`Hint::RateLimited`], which anyone on the path can forge.
    #[error(transparent)]
    Shed(Hint),
    /// The client's timeout has passed. Holds the last error of a carrier, if there was one.
    #[error("{0}")]
    NoReply(String),
    /// The operator sealed something that is not a [`Reply`].
    #[error("the reply is undecodable: {0}")]
    Undecodable(#[from] DecodeError),
}

impl Client {
    /// Seals `request` to `operator`, delivers it as the configuration allows, and returns the reply.
    ///
    /// Without `node`, it goes to the owner of its account. The request is retransmitted, and sealed
    /// again only for a newer key or address. Each call makes a key exchange.
    pub async fn send_request(
        &self,
        operator: OperatorIndex,
        node: Option<NodeId>,
        request: &Request,
    ) -> Result<Reply, RequestError> {
        self.send_to_nodes(&[operator], node, request, 1).await.remove(0)
    }

    /// As [`Self::send_request`] to each of the distinct `operators`, with one batched key exchange.
    /// Returns the results in the same order.
    pub async fn broadcast_request(
        &self,
        operators: &[OperatorIndex],
        request: &Request,
    ) -> Vec<Result<Reply, RequestError>> {
        self.send_to_nodes(operators, None, request, operators.len()).await
    }

    /// As [`Self::broadcast_request`] to all operators, but returns once three have served it.
    pub async fn ask_quorum(&self, request: &Request) -> Vec<Result<Reply, RequestError>> {
        self.send_to_nodes(&OperatorIndex::ALL, None, request, THRESHOLD).await
    }

    async fn send_to_nodes(
        &self,
        operators: &[OperatorIndex],
        node: Option<NodeId>,
        request: &Request,
        success_count: usize,
    ) -> Vec<Result<Reply, RequestError>> {
        let account = request.get_account().unwrap_or(AccountId([0; 32]));
        let mut operation = Operation::new(self, account);
        let mut driver = Driver::new(&operation, operators.iter().copied().collect());
        let request = encode(request);
        let mut results: [Option<Result<Reply, RequestError>>; OPERATOR_COUNT] = Default::default();
        let mut event = Some(DriverEvent::NewRoute);
        loop {
            match event {
                Some(DriverEvent::NewRoute) => {
                    operation.adopt_cluster();
                    for &operator in operators.iter().filter(|it| results[it.to_offset()].is_none())
                    {
                        driver.send(&operation, (operator, node), &request, RequestKind::Awaited);
                    }
                }
                Some(DriverEvent::Reply(operator, _, reply)) => {
                    results[operator.to_offset()] = Some(decode(&reply).map_err(Into::into));
                }
                Some(DriverEvent::Shed(operator, hint)) => {
                    results[operator.to_offset()].get_or_insert(Err(RequestError::Shed(hint)));
                    // The silence of the others probably means the same, so they get no retry.
                    operation.deadline =
                        operation.deadline.min(operation.get_monotonic_time() + REQUEST_TIMEOUT);
                }
                None => break,
            }
            let replies = results.iter().flatten().flatten();
            if results.iter().flatten().count() == operators.len()
                || replies.filter(|reply| reply.result.is_ok()).count() >= success_count
            {
                break;
            }
            let get_deadline = |_: &Driver| operation.deadline;
            event = poll_fn(|context| {
                driver.poll_event(&operation, context, Mode::Blocked, get_deadline)
            })
            .await;
        }
        let take_result = |operator: &OperatorIndex| {
            let result = results[operator.to_offset()].take();
            result.unwrap_or_else(|| Err(RequestError::NoReply(driver.describe_silence(*operator))))
        };
        operators.iter().map(take_result).collect()
    }
}
