//! Whether an operator that is silent toward the client is out of service, or only slow.

use std::time::Duration;

use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{Request, Response};
use splitpass_protocol::subsets::OperatorSet;

use crate::delivery::ConnectionPolicy;
use crate::delivery::timers::REQUEST_TIMEOUT;
use crate::exchange::{Event, Exchange, OperatorReply};
use crate::operation::Operation;

/// Returns `suspects` once each of `witnesses` has reported all of them as silent, and an empty set at
/// the operation's deadline.
///
/// An outage is reported only after 10 s. So one witness that denies it is asked again every
/// [`REQUEST_TIMEOUT`], and the others when that one agrees.
pub(super) async fn wait_for_outages(
    operation: Operation,
    mut witnesses: OperatorSet,
    suspects: OperatorSet,
) -> OperatorSet {
    let request = encode(&Request::GetSilentOperators(operation.account));
    let mut exchange = Exchange::new(operation);
    exchange.driver.scheduler.conditions.connection_policy = ConnectionPolicy::NEVER;
    let (mut receiver_count, mut query_time) = (witnesses.count(), Duration::ZERO);
    while !witnesses.is_empty() {
        let due = exchange.list_due();
        for witness in witnesses.iter().filter(|it| due.contains(*it)).take(receiver_count) {
            exchange.send(witness, &request);
        }
        if receiver_count > 0 {
            query_time = exchange.get_time() + REQUEST_TIMEOUT;
        }
        receiver_count = match exchange.wait_for_event_until(query_time).await {
            Some(Event::Reply(OperatorReply {
                operator,
                result: Ok(Response::SilentOperators(is_silent)),
                ..
            })) if witnesses.contains(operator)
                && suspects.iter().all(|it| is_silent[it.to_offset()]) =>
            {
                witnesses = witnesses.iter().filter(|it| *it != operator).collect();
                witnesses.count()
            }
            Some(Event::Deadline) => return OperatorSet::default(),
            Some(_) => 0,
            None => 1,
        };
    }
    suspects
}
