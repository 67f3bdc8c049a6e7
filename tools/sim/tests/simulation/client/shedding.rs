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
