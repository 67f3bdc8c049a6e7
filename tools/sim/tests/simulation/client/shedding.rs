//! Operators that shed a login do not keep three others from completing it.

use splitpass_protocol::message::Refusal;

use super::*;

#[test]
fn shedding_operator_does_not_discard_the_answers_of_a_slow_third() {
    for delay in [SECOND / 2, 3 * SECOND / 2] {
        let fixture = Fixture::new(1);
        fixture.crash(get_name(2));
        fixture.intercept(
            move |operator, _| delay_if(operator == 5, delay),
            |operator, reply| {
                if operator == 1 {
                    reply.result = Err(Refusal::Overloaded);
                }
            },
        );
        let session = fixture.log_in(PASSWORD).0.unwrap_or_else(|it| panic!("{delay:?}: {it}"));
        assert_eq!(session.get_operators().map(u8::from), [3, 4, 5]);
    }
}

#[test]
fn overload_backoff_in_progress_ends_when_three_operators_reply() {
    let fixture = Fixture::new(1);
    let (scheduler, round_times) =
        (Arc::clone(&fixture.scheduler), Arc::new(Mutex::new(Vec::new())));
    let (request_times, reply_times) = (Arc::clone(&round_times), Arc::clone(&round_times));
    // The fourth round times out after 1 s, which begins a backoff of at least 500 ms.
    let get_delay = move |_, _: &Request| {
        let (mut times, now) = (request_times.lock(), scheduler.get_elapsed_time());
        if times.last() != Some(&now) {
            times.push(now);
        }
        delay_if(times.len() == 4, SECOND)
    };
    fixture.intercept(get_delay, move |_, reply| match reply_times.lock().len() {
        ..4 => reply.result = Err(Refusal::Overloaded),
        4 => reply.result = Err(Refusal::Busy),
        _ => {}
    });
    fixture.log_in(PASSWORD).0.unwrap();
    let interval = round_times.lock().windows(2).map(|it| it[1] - it[0]).nth(3).unwrap();
    assert!((SECOND..SECOND + 10 * ROUND_TRIP).contains(&interval), "{interval:?}");
}

#[test]
fn two_refusals_do_not_discard_the_claims_of_a_slow_quorum() {
    let fixture = Fixture::new(2);
    // With three entries, a start needs a reservation.
    for _ in 0..3 {
        assert_eq!(fixture.log_in("wrong").0.err(), Some(ClientError::InvalidCredentials));
    }
    fixture.block_on(fixture.client.wait_until_idle());
    let get_delay = |operator, request: &Request| {
        let is_claim = matches!(request, Request::Start(start) if start.claim_reservation);
        delay_if(operator == 3 && is_claim, SECOND / 2)
    };
    fixture.intercept(get_delay, |operator, reply| {
        if operator > 3 {
            reply.result = Err(Refusal::RateLimited("1 per second".to_owned()));
        }
    });
    fixture.log_in(PASSWORD).0.unwrap();
    let starts = fixture.list_starts();
    assert_eq!(starts.iter().filter(|start| start.claim_reservation).count(), 3);
    assert!(starts.iter().all(|start| start.timestamp == starts[0].timestamp));
}

#[test]
fn timeout_during_a_retry_names_the_earlier_refusal() {
    let fixture = Fixture::new(3);
    let (scheduler, start_time) =
        (Arc::clone(&fixture.scheduler), fixture.scheduler.get_elapsed_time());
    fixture.intercept(
        move |_, _| delay_if(scheduler.get_elapsed_time() > start_time + ROUND_TRIP, NEVER),
        |_, reply| reply.result = Err(Refusal::RateLimited("1 per second".to_owned())),
    );
    let message = fixture.log_in(PASSWORD).0.err().unwrap().to_string();
    assert_eq!(message.matches("1 per second, then no reply").count(), 5, "{message}");
}

#[test]
fn operator_that_evaluates_a_claim_and_then_refuses_gets_the_token() {
    let fixture = Fixture::new(4);
    (0..3).for_each(|_| _ = fixture.log_in("wrong").0.unwrap_err());
    // As if the evaluation were lost, and the node shed the request that replaced the claim.
    fixture.edit_replies(|operator, reply| {
        if let (5, Ok(Response::Start(response))) = (operator, &reply.result)
            && response.evaluation.is_some()
        {
            reply.result = Err(Refusal::Overloaded);
        }
    });
    fixture.log_in(PASSWORD).0.unwrap();
    fixture.block_on(fixture.client.wait_until_idle());
    assert_eq!(fixture.count_attempts(5), 3);
}

#[test]
fn operator_that_only_reserves_gets_a_release_and_not_the_token() {
    let fixture = Fixture::new(4);
    fixture.intercept(
        |operator, _| delay_if(operator == 5, 5 * ROUND_TRIP),
        |operator, reply| {
            if let (5, Ok(Response::Start(response))) = (operator, &mut reply.result) {
                response.evaluation = None;
            }
        },
    );
    fixture.log_in(PASSWORD).0.unwrap();
    fixture.block_on(fixture.client.wait_until_idle());
    assert_eq!(fixture.list_receivers(|it| matches!(it, Request::Release { .. })), [5]);
    assert_eq!(fixture.list_receivers(|it| matches!(it, Request::Confirm(_))), [0; 0]);
}
