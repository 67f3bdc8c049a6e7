//! Requests that a node serves in one batch are ordered as if it had served them one by one.

use futures::future::join;

use super::*;

const BATCH_DELAY: Duration = Duration::from_millis(20);

fn create_fixture(seed: u64) -> Fixture {
    let fixture = Fixture::new(seed);
    fixture.simulation.network.set_batch_delay(BATCH_DELAY);
    fixture
}

/// Sends `count` new claims to the first operator at once, and returns how many it evaluates.
async fn count_evaluations(fixture: &Fixture, count: usize) -> usize {
    let send_claim = async |_| {
        let request = Request::Start(fixture.prepare_guess("wrong").request);
        let response = fixture.guesser.send_request(ALL[0], &request).await;
        matches!(response, Ok(Response::Start(it)) if it.evaluation.is_some())
    };
    join_all((0..count).map(send_claim)).await.into_iter().filter(|it| *it).count()
}

#[test]
fn starts_of_one_batch_see_each_others_entries() {
    let fixture = create_fixture(1);
    assert_eq!(fixture.block_on(count_evaluations(&fixture, 2 * LIMIT)), OPEN_LIMIT);
    assert_eq!(fixture.count_attempts()[0], OPEN_LIMIT);
}

#[test]
fn every_evaluation_of_a_batch_survives_a_power_loss_right_after_the_replies() {
    for seed in 0..8 {
        let fixture = create_fixture(seed);
        fixture.simulation.get_disk(ALL[0].into()).set_sync_latency(SECOND / 10);
        assert_eq!(fixture.block_on(count_evaluations(&fixture, OPEN_LIMIT)), OPEN_LIMIT);
        fixture.simulation.crash(ALL[0].into());
        fixture.simulation.restart(ALL[0].into());
        assert_eq!(fixture.count_attempts()[0], OPEN_LIMIT, "seed {seed}");
    }
}

#[test]
fn finish_leaves_only_once_the_removal_of_its_entry_is_durable() {
    for seed in 0..8 {
        let fixture = create_fixture(seed);
        let guess = fixture.open_handshakes(&ALL[..3]);
        fixture.simulation.get_disk(ALL[0].into()).set_sync_latency(SECOND / 10);
        fixture.finish(&guess, ALL[0]).expect("the handshake is open");
        fixture.simulation.crash(ALL[0].into());
        fixture.simulation.restart(ALL[0].into());
        assert_eq!(fixture.count_attempts()[0], 0, "seed {seed}");
    }
}

#[test]
fn invalid_start_affects_no_other_start_of_its_batch() {
    let fixture = create_fixture(2);
    let mut request = fixture.prepare_guess("wrong").request;
    request.ke1.0[..32].fill(0xff);
    let request = Request::Start(request);
    let invalid_start = fixture.guesser.send_request(ALL[0], &request);
    let (result, evaluation_count) =
        fixture.block_on(join(invalid_start, count_evaluations(&fixture, 3)));
    assert!(matches!(result, Err(Refusal::InvalidRequest(_))), "{result:?}");
    assert_eq!((evaluation_count, fixture.count_attempts()[0]), (3, 3));
}

/// A client releases its reservation before it retries, and a backlog puts both into one batch.
#[test]
fn release_does_not_cancel_the_reservation_of_a_later_start_in_its_batch() {
    let fixture = create_fixture(3);
    fixture.add_attempts(OPEN_LIMIT - 1);
    let [guess, other_guess] = [(); 2].map(|()| fixture.prepare_guess(PASSWORD));
    let release = Request::Release { account: fixture.account, attempt: guess.get_attempt() };
    let [start, other_start] = [guess, other_guess].map(|mut guess| {
        guess.request.claim_reservation = false;
        Request::Start(guess.request)
    });
    fixture.send(ALL[0], &start).expect("one entry is free");

    let retry = async {
        fixture.simulation.sleep(BATCH_DELAY / 2).await;
        fixture.guesser.send_request(ALL[0], &start).await
    };
    let (_, result) = fixture.block_on(join(fixture.guesser.send_request(ALL[0], &release), retry));
    result.expect("one entry is free");
    assert_eq!(fixture.send(ALL[0], &other_start), Err(Refusal::Busy));
}
