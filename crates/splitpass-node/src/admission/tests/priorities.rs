//! Tokens, cookies and connections in an overload.

use super::*;

#[test]
fn only_a_flood_requires_cookies_and_then_validated_addresses_come_first() {
    let is_cookie =
        |_, verdict: &Verdict| verdict.is_err_and(|it| matches!(it.hint, Some(Hint::Cookie(_))));
    for (factor, counter, is_flood) in [(10, 0, false), (50, 0, true), (50, 1, true)] {
        let mut worker = Worker::new(0);
        for duration_ms in [1300, 200] {
            worker.run_passes(duration_ms, |worker| {
                worker.submit_requests(factor * CAPACITY, counter, UNVALIDATED_ORIGIN);
                worker.submit_starts(1);
            });
        }
        let cookie_count = worker.count_verdicts(is_cookie);
        if is_flood {
            assert!((50 * CAPACITY..4 * 50 * CAPACITY).contains(&cookie_count), "{cookie_count}");
            // The other validated requests are left to other operators.
            assert_eq!(
                worker.count_served(Level::First),
                worker.count_verdicts(|level, _| level == Level::First)
            );
            assert!(worker.count_served(Level::First) > 25);
        } else {
            assert_eq!(cookie_count, 0);
        }
    }
}

#[test]
fn connections_get_a_sixteenth_of_an_overloaded_node_and_an_authorized_write_goes_first() {
    let mut worker = Worker::new(0);
    let submit_jobs = |worker: &mut Worker| {
        worker.submit_starts(3 * CAPACITY);
        let address = Ipv4Addr::from_bits(worker.rng.random()).into();
        let (rank, _) = worker.admission.admit_connection(address, worker.get_now()).unwrap();
        worker.admission.enqueue(rank, ORIGIN, (0, rank.level), worker.time);
    };
    worker.run_passes(2000, submit_jobs);
    worker.run_passes(1600, submit_jobs);
    assert_eq!(
        [Level::Connection, Level::First].map(|it| worker.count_served(it)),
        [100, 1500 * BATCH_LENGTH]
    );

    worker.admission.expect_write(ADDRESS);
    let levels = [(); 2]
        .map(|()| worker.admission.admit_connection(ADDRESS, worker.get_now()).unwrap().0.level);
    assert_eq!(levels, [Level::Continuation, Level::Connection]);
}

#[test]
fn handshakes_beside_as_many_packets_get_neither_more_nor_less_than_their_share() {
    let mut worker = Worker::new(0);
    for index in 0..2000 {
        let address = Ipv4Addr::from_bits(index).into();
        let (rank, _) = worker.admission.admit_connection(address, worker.get_now()).unwrap();
        worker.admission.enqueue(rank, ORIGIN, (0, rank.level), worker.time);
        worker.submit_starts(1);
    }
    // 32 passes of four batches.
    worker.run_passes(128, |_| {});
    let counts = [Level::Connection, Level::First].map(|it| worker.count_served(it));
    assert_eq!(counts, [8, 120 * BATCH_LENGTH]);
}

#[test]
fn a_token_moves_a_handshake_ahead_once_per_proof_and_within_the_rate_of_its_account() {
    let worker = Worker::new(0);
    let (admission, now) = (&worker.admission, worker.get_now());
    let token =
        admission.priority_key.issue(&AccountId([1; 32]), &AttemptId([0; 32]), now.wall_time);
    let rank_handshake = |counter| {
        let protocol = token.prove_connection(&worker.build_packet(0, counter), now.wall_time);
        let (rank, _) = admission.admit_connection(ADDRESS, now).unwrap();
        admission.rank_handshake(rank, protocol.unwrap().as_bytes(), now).level
    };
    assert_eq!([0, 0].map(rank_handshake), [Level::Token, Level::Connection]);
    assert_eq!((1..30).filter(|counter| rank_handshake(*counter) == Level::Token).count(), 9);
}

#[test]
fn all_tokens_of_an_account_share_one_rate_which_copies_do_not_use() {
    let mut worker = Worker::new(0);
    worker.submit_starts(CAPACITY);
    let (packet, level) = worker.submit_token(AccountId([1; 32]));
    assert_eq!(level, Level::Token);
    assert!(
        (0..50).all(|_| worker.submit_packet(0, &packet, ORIGIN, Duration::ZERO) != Level::Token)
    );
    assert_eq!(
        (0..50).filter(|_| worker.submit_token(AccountId([1; 32])).1 == Level::Token).count(),
        9
    );
    assert_eq!(worker.submit_token(AccountId([2; 32])).1, Level::Token);
}

#[test]
fn a_cookie_belongs_to_one_address_and_one_node_and_expires() {
    let [admission, other_admission] = [0, 1].map(|offset| Worker::new(offset).admission);
    let cookie = Some(admission.issue_cookie(ADDRESS, Duration::ZERO));
    let is_valid = |admission: &Admission<_>, address, period_count| {
        admission.identify_datagram(address, cookie, COOKIE_PERIOD * period_count).class
            == SourceClass::Validated
    };
    assert_eq!([0, 1, 2].map(|count| is_valid(&admission, ADDRESS, count)), [true, true, false]);
    assert!(!is_valid(&admission, [192, 0, 2, 2].into(), 0));
    assert!(!is_valid(&other_admission, ADDRESS, 0));
}
