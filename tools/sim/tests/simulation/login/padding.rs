//! Every read of an account's record that an outsider can time is padded.
//!
//! Work takes no virtual time, so a reply is as late as its paddings only if they are there.

use super::*;

/// Far above a round trip and a disk sync, and a quarter of the wait for a pull.
const PADDED_DURATION: Duration = Duration::from_millis(30);
/// How long a start waits for capacity.
const MAX_WAIT: Duration = Duration::from_millis(500);

fn create_fixture(seed: u64) -> Fixture {
    let fixture = Fixture::new(seed);
    for operator in ALL {
        fixture.simulation.get_clock(operator.into()).set_padded_duration(PADDED_DURATION);
    }
    fixture
}

/// Returns the first operator's answer to `request`, and how many paddings fit in its delay beyond `wait`.
fn count_paddings(
    fixture: &Fixture,
    request: &Request,
    wait: Duration,
) -> (Result<Response, Refusal>, u32) {
    let start_time = fixture.get_time();
    let result = fixture.send(ALL[0], request);
    let duration = fixture.get_time() - start_time - wait;
    (result, duration.div_duration_f32(PADDED_DURATION) as u32)
}

#[test]
fn evaluations_reservations_waits_and_refusals_are_padded() {
    let fixture = create_fixture(1);
    let build_start = || Request::Start(fixture.prepare_guess("wrong").request);
    let assert_padded = |request: &Request, is_expected: fn(&Result<Response, Refusal>) -> bool| {
        let (result, padding_count) = count_paddings(&fixture, request, Duration::ZERO);
        assert!(is_expected(&result) && padding_count == 1, "{padding_count}: {result:?}");
    };
    let start = build_start();
    for _ in 0..2 {
        assert_padded(
            &start,
            |it| matches!(it, Ok(Response::Start(it)) if it.evaluation.is_some()),
        );
    }
    let reserve = Request::Reserve(fixture.prepare_guess("wrong").request);
    assert_padded(&reserve, |it| matches!(it, Ok(Response::Start(it)) if it.evaluation.is_none()));
    let proofs = Request::ProveAttempts { account: fixture.account, proofs: Vec::new() };
    assert_padded(&proofs, |it| *it == Ok(Response::Done));

    fixture.sleep(4 * SECOND);
    fixture.add_attempts(OPEN_LIMIT - 1);
    assert_eq!(count_paddings(&fixture, &build_start(), MAX_WAIT), (Err(Refusal::Busy), 2));
    fixture.sleep(4 * SECOND);
    assert_padded(&build_start(), |it| matches!(it, Err(Refusal::Throttled { .. })));
}

/// The four reads are the puller's two, the peer's and the start's.
#[test]
fn each_read_of_a_start_with_sync_is_padded() {
    let fixture = create_fixture(2);
    let mut request = fixture.prepare_guess("wrong").request;
    request.sync = true;
    let (result, padding_count) =
        count_paddings(&fixture, &Request::Reserve(request), Duration::ZERO);
    assert_eq!((result.is_ok(), padding_count), (true, 4));
}

/// Returns how much longer a reservation takes for a registered account than for an unknown one.
fn measure_excess(seed: u64, read_latency: Duration) -> Duration {
    let fixture = create_fixture(seed);
    fixture.simulation.get_disk(ALL[0].into()).set_login_read_latency(read_latency);
    let request = fixture.prepare_guess("wrong").request;
    let mut unknown_request = request.clone();
    unknown_request.account.0[31] ^= 1;
    let [duration, unknown_duration] = [request, unknown_request].map(|request| {
        let start_time = fixture.get_time();
        fixture.send(ALL[0], &Request::Reserve(request)).expect("the reservation succeeds");
        fixture.get_time() - start_time
    });
    duration.saturating_sub(unknown_duration)
}

#[test]
fn read_that_is_shorter_than_the_padding_hides_whether_the_account_exists() {
    assert!(measure_excess(3, PADDED_DURATION / 2) < PADDED_DURATION / 4);
}

#[test]
#[should_panic(expected = "the delay shows that the account exists")]
fn known_issue_read_that_is_longer_than_the_padding_hides_whether_the_account_exists() {
    let excess = measure_excess(3, 2 * PADDED_DURATION);
    assert!(excess < PADDED_DURATION / 4, "the delay shows that the account exists");
}
