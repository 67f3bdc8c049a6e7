//! Which logins overloaded operators serve, and which get hints.

use super::*;

#[test]
fn in_an_overload_all_operators_serve_tokens_and_the_same_logins_and_it_ends_with_its_load() {
    // The operators' other loads differ, so that the order of arrival would not make them agree.
    let served_tags = [0, 1, 2, 3, 4].map(|operator_offset| {
        let mut worker = Worker::new(operator_offset);
        let submit_jobs = |worker: &mut Worker| {
            worker.submit_starts(10 * CAPACITY);
            let account = AccountId(worker.rng.random());
            worker.submit_token(account);
        };
        (0..1000 * (operator_offset as u32 % 2)).for_each(|tag| {
            _ = worker.submit_packet(tag, &worker.build_packet(tag, 0), ORIGIN, Duration::ZERO)
        });
        worker.run_passes(1500, submit_jobs);
        worker.run_passes(1000, submit_jobs);
        assert_eq!(
            [Level::Token, Level::First].map(|it| worker.count_served(it)),
            [250, 250 * (CAPACITY - 1)]
        );
        let tags = worker.list_tags(Result::is_ok);
        let hashes: Vec<_> = (worker.verdicts.iter().filter(|(_, verdict)| verdict.is_ok()))
            .map(|((tag, _), _)| {
                [1999, 2000].map(|time| {
                    worker.admission.hash_rank(
                        [0, (*tag).into()],
                        Now { wall_time: Timestamp(time), ..worker.get_now() },
                    )
                })
            })
            .collect();
        // Each operator serves the lowest tenth of all, from three fifths of the logins.
        let is_low = |hash: &u64| *hash < u64::MAX / 6 / 4 * 5;
        let low_rank_count = hashes.iter().filter(|hashes| hashes.iter().any(is_low)).count();
        assert!(low_rank_count > tags.len() * 95 / 100, "{low_rank_count}");

        worker.run_passes(200, |it| it.submit_starts(CAPACITY * 8 / 10));
        worker.run_passes(1000, |it| it.submit_starts(CAPACITY * 8 / 10));
        assert!(worker.count_rejected() == 0 && !worker.admission.get_load().is_overloaded);
        tags
    });
    let count_operators = |tag: &u32| served_tags.iter().filter(|it| it.contains(tag)).count();
    let all_tags: std::collections::BTreeSet<_> = served_tags.iter().flatten().collect();
    let count_logins =
        |min_count| all_tags.iter().filter(|it| count_operators(it) >= min_count).count();
    assert!(count_logins(THRESHOLD) > 250 * CAPACITY * 150 / 100, "{}", count_logins(THRESHOLD));
    assert_eq!(count_logins(OPERATOR_COUNT), 250, "only the tokens are served by all");
}

#[test]
fn two_operators_leave_a_login_to_the_others_in_a_backlog_until_its_third_copy() {
    let mut workers = [0, 1, 2, 3, 4].map(Worker::new);
    let list_levels = |worker: &mut Worker, tag| {
        let packet = worker.build_packet(tag, 0);
        [(); 4].map(|()| worker.submit_packet(tag, &packet, ORIGIN, Duration::ZERO))
    };
    for worker in &mut workers {
        assert_eq!(
            list_levels(worker, 100),
            [Level::First, Level::Redundant, Level::Needed, Level::Redundant]
        );
        worker.run_passes(1500, |it| it.submit_starts(3 * CAPACITY));
    }
    for tag in 0..100 {
        let mut levels = workers.each_mut().map(|worker| list_levels(worker, tag));
        levels.sort();
        let first_levels = [Level::First, Level::First, Level::First, Level::Fourth, Level::Fifth];
        assert_eq!(
            levels,
            first_levels.map(|it| [it, Level::Redundant, Level::First, Level::Redundant])
        );
    }
}

/// Returns how many of the reachable operators serve each login, and how many send a hint.
fn count_operators(arrival_count: usize, unreachable: OperatorSet) -> Vec<[usize; 2]> {
    let reachable = OperatorIndex::ALL.into_iter().filter(|it| !unreachable.contains(*it));
    let run_worker = |operator: OperatorIndex| {
        let mut worker = Worker::new(operator.to_offset());
        worker.admission.set_unreachable_operators(unreachable);
        worker.run_passes(3000, |it| it.submit_starts(arrival_count));
        worker.run_passes(800, |it| it.submit_starts(arrival_count));
        [worker.list_tags(|_| true), worker.list_tags(Result::is_ok), worker.list_tags(has_hint)]
    };
    let tags: Vec<_> = reachable.map(run_worker).collect();
    let count = |tag, index: usize| tags.iter().filter(|it| it[index].contains(tag)).count();
    let decided_tags = tags[0][0].iter().filter(|tag| count(tag, 0) == tags.len());
    decided_tags.map(|tag| [count(tag, 1), count(tag, 2)]).collect()
}

#[test]
fn operators_that_lack_capacity_shed_different_logins_while_three_remain_for_each() {
    let paused = OperatorSet::from_fn(|it| it == OperatorIndex::ALL[0]);
    for (load_percent, unreachable) in [(150, OperatorSet::default()), (125, paused)] {
        let counts = count_operators(CAPACITY * load_percent / 100, unreachable);
        let failed_count = counts.iter().filter(|[count, _]| *count < THRESHOLD).count();
        assert!(counts.len() > 5000);
        assert_eq!(failed_count, 0, "at {load_percent}% of the capacity");
    }
}

#[test]
fn every_operator_sends_hints_beside_an_unreachable_one() {
    let paused = OperatorSet::from_fn(|it| it == OperatorIndex::ALL[0]);
    let counts = count_operators(10 * CAPACITY, paused);
    let shed_counts: Vec<_> = counts.iter().filter(|[count, _]| *count == 0).collect();
    let hinted_count = shed_counts.iter().filter(|[_, count]| *count == 4).count();
    assert!(hinted_count > 5000 && 100 * hinted_count >= 99 * shed_counts.len());
}

#[test]
fn in_an_overload_three_copies_have_about_the_odds_of_three_requests() {
    let [copy_count, request_count] = [0, 1].map(|tag_step| {
        let mut worker = Worker::new(0);
        worker.run_passes(1500, |it| it.submit_starts(3 * CAPACITY));
        let arrival = Arrival { origin: ORIGIN, datagram_age: None, has_channel: false };
        let ranks = (0..30_000).map(|index| {
            let packet = worker.build_packet(index / 3 * 3 + index % 3 * tag_step, 0);
            worker.admission.rank_packet(&packet, arrival, worker.get_now())
        });
        ranks.filter(|rank| (rank.level, rank.hash) < (Level::First, u64::MAX / 10)).count()
    });
    // An operator leaves two fifths of the requests to the others, but no third copy.
    assert!(copy_count * 4 <= request_count * 5, "{copy_count}, {request_count}");
}

#[test]
fn only_logins_near_the_cutoff_need_a_reservation() {
    let mut worker = Worker::new(0);
    worker.run_passes(1500, |it| it.submit_starts(3 * CAPACITY));
    worker.run_passes(1000, |it| it.submit_starts(3 * CAPACITY));
    let count = worker.count_verdicts(|_, verdict| verdict.is_ok_and(|it| it.needs_reservation));
    assert!((1..250 * CAPACITY / 10).contains(&count), "{count}");
}

#[test]
fn ranks_are_uniform_equal_at_all_operators_and_change_with_time_and_key() {
    let list_low_tags = |operator_offset, key_byte, time| -> Vec<_> {
        let admission =
            build_admission::<()>(operator_offset, key_byte, &RateLimitConfig::default());
        let now = Now { monotonic_time: Duration::ZERO, wall_time: Timestamp(time) };
        (0..4000).filter(|tag| admission.hash_rank([0, *tag], now) < u64::MAX / 2).collect()
    };
    let tags = list_low_tags(0, 1, 0);
    assert!((1800..2200).contains(&tags.len()), "{}", tags.len());
    assert_eq!(list_low_tags(1, 1, RANK_PERIOD_MS - 1), tags);
    for other_tags in [list_low_tags(0, 1, RANK_PERIOD_MS), list_low_tags(0, 2, 0)] {
        let common_count = other_tags.iter().filter(|tag| tags.contains(tag)).count();
        assert!((850..1150).contains(&common_count), "{common_count}");
    }
}

#[test]
fn a_copy_is_redundant_and_another_request_with_the_same_tag_ranks_at_random() {
    let worker = Worker::new(0);
    let rank_packet = |packet: &RequestPacket| {
        let arrival = Arrival { origin: ORIGIN, datagram_age: None, has_channel: false };
        worker.admission.admit_packet(packet, arrival, worker.get_now()).unwrap()
    };
    let mut packet = worker.build_packet(7, 0);
    assert_eq!([(); 2].map(|()| rank_packet(&packet).level), [Level::First, Level::Redundant]);
    let ranks = (0..1000_u16).map(|index| {
        let RequestBody::Sealed(sealed) = &mut packet.body else { unreachable!() };
        sealed.encapsulated_key.0[..2].copy_from_slice(&index.to_le_bytes());
        rank_packet(&packet)
    });
    let low_rank_count =
        ranks.filter(|rank| rank.level == Level::First && rank.hash < u64::MAX / 2).count();
    assert!((450..550).contains(&low_rank_count), "{low_rank_count}");
}

#[test]
fn a_shed_login_gets_hints_from_four_operators_or_in_a_larger_overload_from_three() {
    for (load, expected_counts) in [(CAPACITY * 3 / 4, [4, 4]), (5 * CAPACITY, [3, 0])] {
        let workers = [0, 1, 2, 3, 4].map(|operator_offset| {
            let mut worker = Worker::new(operator_offset);
            for duration_ms in [2000, 100] {
                worker.run_passes(duration_ms, |it| {
                    (0..2).for_each(|counter| it.submit_requests(load, counter, ORIGIN))
                });
            }
            worker
        });
        let hinted_tags = workers.each_ref().map(|worker| worker.list_tags(has_hint));
        let shed_tags = workers.each_ref().map(|worker| worker.list_tags(Result::is_err));
        let is_shed = |((tag, level), _): &&((u32, Level), Verdict)| {
            *level != Level::Redundant && shed_tags.iter().all(|tags| tags.contains(tag))
        };
        assert!(workers[0].verdicts.iter().filter(is_shed).count() > 50);
        for ((tag, level), _) in workers[0].verdicts.iter().filter(is_shed) {
            let hint_count = hinted_tags.iter().filter(|tags| tags.contains(tag)).count();
            assert_eq!(
                hint_count,
                expected_counts[usize::from(*level == Level::Retry)],
                "{load} {level:?}"
            );
        }
    }
}

#[test]
fn a_few_retries_are_served_by_a_node_that_leaves_logins_to_other_operators() {
    let mut worker = Worker::new(0);
    for duration_ms in [3000, 1000] {
        worker.run_passes(duration_ms, |worker| {
            worker.submit_starts(CAPACITY * 5 / 4);
            worker.submit_requests(2, 1, ORIGIN);
        });
    }
    assert!(worker.count_rejected() > 1000);
    assert_eq!(worker.count_served(Level::Retry), 2 * 250);
}

#[test]
fn operators_agree_on_their_order_across_two_periods_of_the_ranks() {
    let mut workers = [0, 1, 2, 3, 4].map(Worker::new);
    for (worker, duration_ms) in workers.iter_mut().zip([1996, 2000, 1996, 2000, 1996]) {
        worker.run_passes(duration_ms, |it| it.submit_starts(3 * CAPACITY));
    }
    for tag in 0..100 {
        let levels = workers.each_mut().map(|worker| {
            worker.submit_packet(tag, &worker.build_packet(tag, 0), ORIGIN, Duration::ZERO)
        });
        assert_eq!(levels.iter().filter(|it| **it == Level::First).count(), THRESHOLD);
    }
}

#[test]
fn many_retries_compete_only_while_first_requests_alone_overload_the_node() {
    for (first_count, expected_fraction) in
        [(3 * CAPACITY, 0.45..0.55), (CAPACITY * 15 / 16, 0.06..0.07)]
    {
        let mut worker = Worker::new(0);
        for duration_ms in [2000, 1000] {
            worker.run_passes(duration_ms, |worker| {
                worker.submit_starts(first_count);
                worker.submit_requests(3 * CAPACITY, 1, ORIGIN);
            });
        }
        let fraction = worker.count_served(Level::Retry) as f64 / (250 * CAPACITY) as f64;
        assert!(Range::contains(&expected_fraction, &fraction), "{fraction}");
    }
}

#[test]
fn session_checks_get_only_the_capacity_that_first_requests_and_their_retries_leave() {
    let (mut worker, mut retry_tags) = (Worker::new(0), 0..);
    let mut submit_jobs = |worker: &mut Worker| {
        worker.submit_starts(CAPACITY * 3 / 4);
        let tag = retry_tags.next().unwrap();
        worker.submit_packet(tag, &worker.build_packet(tag, 1), ORIGIN, Duration::ZERO);
        worker.submit_requests(CAPACITY, MIN_POOLED_COUNTER, ORIGIN);
    };
    worker.run_passes(1000, &mut submit_jobs);
    worker.run_passes(1000, &mut submit_jobs);
    assert_eq!(worker.list_tags(Result::is_ok).range(250..500).count(), 250);
    assert_eq!(worker.count_served(Level::Pooled), 250 * (CAPACITY / 4 - 1));
}

#[test]
fn few_session_checks_have_the_odds_of_first_requests() {
    let mut worker = Worker::new(0);
    let submit_jobs = |worker: &mut Worker| {
        worker.submit_starts(CAPACITY * 9 / 8);
        worker.submit_requests(1, MIN_POOLED_COUNTER, ORIGIN);
    };
    worker.run_passes(2000, submit_jobs);
    worker.run_passes(1000, submit_jobs);
    let count = worker.count_served(Level::Pooled);
    assert!(count > 150, "{count} of 250");
}
