//! Passes, workers, and what counts as an overload.

use super::*;

#[test]
fn a_stall_and_a_burst_within_the_capacity_of_a_second_shed_nothing() {
    let (mut worker, load) = (Worker::new(0), CAPACITY * 6 / 10);
    for _ in 0..3 {
        worker.run_passes(1000, |it| it.submit_starts(load));
        assert_eq!(worker.count_rejected(), 0);
        worker.time += 500 * MILLISECOND;
        worker.submit_starts(load * 125);
    }
    worker.run_passes(2000, |_| {});
    worker.run_passes(480, |it| it.submit_starts(2 * CAPACITY));
    assert_eq!(worker.count_rejected(), 0);
    worker.run_passes(520, |_| {});
    assert_eq!((worker.count_rejected(), worker.admission.count_jobs()), (0, 0));
}

#[test]
fn requests_that_waited_in_the_socket_follow_new_ones() {
    let mut worker = Worker::new(0);
    for tag in 0..2 * CAPACITY as u32 {
        let age = if tag < CAPACITY as u32 { LATE_AGE + MILLISECOND } else { LATE_AGE };
        worker.submit_packet(tag, &worker.build_packet(tag, 0), ORIGIN, age);
    }
    worker.run_passes(4, |_| {});
    assert!(worker.list_tags(Result::is_ok).into_iter().eq(32..64));
}

#[test]
fn a_full_queue_sheds_its_last_job() {
    let mut worker = Worker::new(0);
    worker.submit_requests(5, 1, ORIGIN);
    worker.submit_starts(2 * 16_384);
    assert_eq!(worker.verdicts.len(), 5);
    assert_eq!(
        worker.count_verdicts(|level, verdict| level == Level::Retry && verdict.is_err()),
        5
    );
}

#[test]
fn a_busy_node_holds_no_partial_batch_and_wakes_a_second_worker_only_for_a_second_pass() {
    let mut worker = Worker::new(0);
    worker.submit_starts(1);
    assert_eq!(worker.admission.poll_worker(worker.time), Some(0), "an idle node does not wait");
    worker.run_passes(200, |it| it.submit_starts(BATCH_LENGTH));
    let take_jobs = |worker: &Worker| worker.admission.take_pass(0, worker.time).len();
    worker.submit_starts(BATCH_LENGTH + 3);
    assert_eq!([take_jobs(&worker), take_jobs(&worker)], [BATCH_LENGTH + 3, 0]);
    assert_eq!(worker.admission.poll_worker(worker.time), None);
    worker.submit_starts(3);
    assert_eq!((worker.admission.poll_worker(worker.time), take_jobs(&worker)), (Some(0), 3));

    worker.submit_starts(CAPACITY);
    assert_eq!(worker.admission.poll_worker(worker.time), None);
    worker.submit_starts(BATCH_LENGTH);
    assert_eq!([(); 2].map(|()| worker.admission.poll_worker(worker.time)), [Some(1), None]);
}

#[test]
fn a_busy_or_stalled_worker_delays_a_job_by_at_most_two_milliseconds() {
    let mut worker = Worker::new(0);
    worker.submit_starts(1);
    assert_eq!(worker.admission.poll_worker(Duration::ZERO), Some(0));
    assert_eq!(worker.admission.take_pass(0, MILLISECOND).len(), 1);
    worker.submit_starts(1);
    let poll_worker = |time_ms: u32| worker.admission.poll_worker(time_ms * MILLISECOND);
    assert_eq!([3, 4].map(poll_worker), [None, Some(1)]);
}

#[test]
fn an_overload_in_pulses_is_detected() {
    let mut worker = Worker::new(0);
    for _ in 0..4 {
        worker.run_passes(600, |it| it.submit_starts(3 * CAPACITY));
        if worker.count_verdicts(|_, verdict| has_hint(verdict)) > 0 {
            return;
        }
        worker.run_passes(200, |_| {});
    }
    panic!("no packet got a hint");
}

#[test]
fn a_backlog_that_grows_beyond_the_work_of_a_second_is_an_overload_at_once() {
    let mut worker = Worker::new(0);
    worker.run_passes(400, |it| it.submit_starts(10 * CAPACITY));
    assert!(worker.count_verdicts(|_, verdict| has_hint(verdict)) > 0);
}

#[test]
fn a_hint_waits_for_a_worker_only_while_passes_are_frequent() {
    let mut worker = Worker::new(0);
    worker.run_passes(2000, |it| it.submit_starts(10 * CAPACITY));
    let hint_counts = [0, 10].map(|delay_ms| {
        worker.time += delay_ms * MILLISECOND;
        worker.verdicts.clear();
        worker.submit_starts(10 * CAPACITY);
        worker.count_verdicts(|_, verdict| has_hint(verdict))
    });
    assert!(hint_counts[0] == 0 && hint_counts[1] > CAPACITY, "{hint_counts:?}");
}
