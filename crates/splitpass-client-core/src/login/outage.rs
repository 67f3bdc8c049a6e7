//! Whether an operator that is silent toward the client is out of service, or only slow.

use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{Request, Response};
use splitpass_protocol::subsets::OperatorSet;

use crate::delivery::timers::REQUEST_TIMEOUT;
use crate::exchange::{Event, Exchange, OperatorReply};
use crate::operation::Operation;

/// Returns the operators that each of `witnesses` reports as silent.
///
/// The result is empty if a witness refuses the request, or does not reply within [`REQUEST_TIMEOUT`].
pub(super) async fn fetch_outages(mut operation: Operation, witnesses: OperatorSet) -> OperatorSet {
    operation.deadline = operation.deadline.min(operation.get_monotonic_time() + REQUEST_TIMEOUT);
    let request = encode(&Request::GetSilentOperators(operation.account));
    let mut exchange = Exchange::new(operation);
    witnesses.iter().for_each(|witness| exchange.send(witness, &request));
    let (mut outages, mut reply_count) = (OperatorSet::from_fn(|_| true), 0);
    while reply_count < witnesses.count() && !outages.is_empty() {
        match exchange.wait_for_event().await {
            Event::Reply(OperatorReply {
                result: Ok(Response::SilentOperators(is_silent)),
                ..
            }) => {
                outages = outages.iter().filter(|it| is_silent[it.to_offset()]).collect();
                reply_count += 1;
            }
            Event::Reply(_) | Event::Deadline => return OperatorSet::default(),
            Event::Stall | Event::Retry => {}
        }
    }
    outages
}
