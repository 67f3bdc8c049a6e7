//! An operator that has a reset's proof and its value can have both authorized for a later version.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{join_all, join3};
use parking_lot::Mutex;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::{AuthorizeRequest, WriteRequest};
use splitpass_protocol::statement::Certified;
use splitpass_sim::Host;

use super::*;

/// The requests that operator 1 has received from clients.
type Requests = Arc<Mutex<Vec<Request>>>;

/// Delays every write by a second, and each later request for an authorization by `retry_delay`.
fn delay_writes(fixture: &Fixture, retry_delay: Duration) -> Requests {
    let (requests, scheduler) = (Requests::default(), Arc::clone(&fixture.scheduler));
    let (recorded, retry_time) = (Arc::clone(&requests), scheduler.get_elapsed_time() + SECOND);
    fixture.network.set_interceptor(move |network, call| {
        let request = (call.source == Host::Client).then(|| decode(&call.request).unwrap());
        let is_first_try = scheduler.get_elapsed_time() < retry_time;
        let delay = match request {
            Some(Request::Write(_)) if is_first_try => SECOND,
            Some(Request::Authorize(_)) if !is_first_try => retry_delay,
            _ => Duration::ZERO,
        };
        recorded.lock().extend(request.filter(|_| is_first_try && call.destination == get_name(1)));
        let network = Arc::clone(network);
        scheduler.sleep(delay).then(move |()| network.transmit(call)).boxed()
    });
    requests
}

/// Has the last recorded write authorized again, and proposes it.
async fn replay_last_write(fixture: &Fixture, requests: &Requests) {
    let (mut authorize, mut value): (Option<AuthorizeRequest>, _) = (None, None);
    for request in requests.lock().clone() {
        match request {
            Request::Authorize(request) => authorize = Some(request),
            Request::Write(request) => value = Some(request.value),
            _ => {}
        }
    }
    let broadcast = |request: Request| {
        join_all([1, 2, 3].map(|operator| {
            let (node, request) = (fixture.get_node(get_name(operator)), request.clone());
            async move { node.handle_request(request).await.result }
        }))
    };
    let results = broadcast(Request::Authorize(authorize.unwrap())).await;
    let signed = results.into_iter().filter_map(|result| match result {
        Ok(Response::Authorize { authorization, signature }) => Some((authorization, signature)),
        _ => None,
    });
    let (mut statements, signatures): (Vec<_>, Vec<_>) = signed.unzip();
    if let Ok(signatures) = signatures.try_into() {
        let authorization = Certified { statement: statements.remove(0), signatures };
        let request = WriteRequest { authorization, value: value.unwrap() };
        broadcast(Request::Write(Box::new(request))).await;
    }
}

/// Runs two resets that are authorized for one version, and replays the second, which loses. Its
/// ticket is later than the winner's time. Returns its result.
fn replay_losing_reset(seed: u64, retry_delay: Duration) -> Result<WriteReceipt, ClientError> {
    let fixture = Fixture::new(seed);
    let requests = delay_writes(&fixture, retry_delay);
    let reset = async |password, delay| {
        fixture.sleep(delay).await;
        let (client, ticket) = (fixture.create_client(), fixture.issue_ticket(Action::Reset));
        client.reset_with_ticket(USERNAME, password, build_options(Some(&ticket))).await
    };
    let replay = fixture.sleep(2 * SECOND).then(|()| replay_last_write(&fixture, &requests));
    let (winner, loser, ()) = fixture.block_on(join3(
        reset(PASSWORD, Duration::ZERO),
        reset(NEW_PASSWORD, SECOND / 2),
        replay,
    ));
    assert_eq!(winner.unwrap().version, 2);
    fixture.log_in(NEW_PASSWORD, None).expect("the second reset has committed");
    loser
}

#[test]
fn reset_whose_ticket_outlasts_the_winner_commits_instead_of_a_conflict() {
    assert_eq!(replay_losing_reset(1, Duration::ZERO).map(|receipt| receipt.version), Ok(3));
}

#[test]
fn reset_that_a_replay_may_have_committed_is_not_reported_as_failed() {
    // The second authorization is refused after the replay, or never answered.
    for retry_delay in [SECOND, 1000 * SECOND] {
        let result = replay_losing_reset(2, retry_delay);
        let is_unknown =
            matches!(result, Err(ClientError::OutcomeUnknown { recovery_code: Some(_), .. }));
        assert!(is_unknown, "{retry_delay:?}: {result:?}");
    }
}
