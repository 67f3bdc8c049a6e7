use std::net::Ipv4Addr;
use std::num::NonZeroU32;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use splitpass_fixtures::generate_value;
use splitpass_protocol::Timestamp;
use splitpass_protocol::transport::SealedRequest;
use splitpass_protocol::{AccountId, AttemptId};

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));
const ORIGIN: Origin = Origin { address: ADDRESS, class: SourceClass::Validated };
const UNVALIDATED_ORIGIN: Origin = Origin { class: SourceClass::Unvalidated, ..ORIGIN };
/// The jobs of one pass.
const CAPACITY: usize = 4 * BATCH_LENGTH;

/// A node whose one worker takes a pass every 4 ms. A job is its shedding tag and its level.
struct Worker {
    admission: Admission<(u32, Level)>,
    packet: RequestPacket,
    rng: StdRng,
    time: Duration,
    verdicts: Vec<((u32, Level), Verdict)>,
}

fn build_admission<T>(
    operator_offset: usize,
    key_byte: u8,
    rate_limit: &RateLimitConfig,
) -> Admission<T> {
    Admission::new(AdmissionParameters {
        node: (OperatorIndex::ALL[operator_offset], NodeId(1)),
        enumeration_key: &SymmetricKey::from_bytes(&[key_byte; 32]),
        local_key: [operator_offset as u8; 16],
        rate_limit,
        worker_count: 2,
        overload_timeout: 60 * MILLISECOND,
        batch_delay: 2 * MILLISECOND,
    })
}

impl Worker {
    /// Every worker draws the same tags.
    fn new(operator_offset: usize) -> Self {
        let admission = build_admission(
            operator_offset,
            1,
            &RateLimitConfig { enabled: false, ..Default::default() },
        );
        let mut rng = StdRng::seed_from_u64(1);
        let body = RequestBody::Sealed(generate_value(&mut rng));
        let (operator, node) = admission.node;
        let packet = RequestPacket { operator, node, cookie: None, priority: None, body };
        Self { admission, packet, rng, time: Duration::ZERO, verdicts: Vec::new() }
    }

    fn get_now(&self) -> Now {
        Now { monotonic_time: self.time, wall_time: Timestamp(0) + self.time }
    }

    fn build_packet(&self, shedding_tag: u32, counter: u32) -> RequestPacket {
        let RequestBody::Sealed(sealed) = self.packet.body.clone() else { unreachable!() };
        let body = RequestBody::Sealed(SealedRequest { shedding_tag, counter, ..sealed });
        RequestPacket { body, ..self.packet.clone() }
    }

    fn submit_packet(
        &mut self,
        tag: u32,
        packet: &RequestPacket,
        origin: Origin,
        age: Duration,
    ) -> Level {
        let arrival = Arrival { origin, datagram_age: Some(age), has_channel: false };
        let rank = self.admission.admit_packet(packet, arrival, self.get_now()).unwrap();
        self.verdicts.extend(self.admission.enqueue(rank, origin, (tag, rank.level), self.time));
        rank.level
    }

    fn submit_requests(&mut self, count: usize, counter: u32, origin: Origin) {
        for _ in 0..count {
            let tag = self.rng.random();
            self.submit_packet(tag, &self.build_packet(tag, counter), origin, Duration::ZERO);
        }
    }

    fn submit_starts(&mut self, count: usize) {
        self.submit_requests(count, 0, ORIGIN);
    }

    fn submit_token(&mut self, account: AccountId) -> (RequestPacket, Level) {
        let (tag, time) = (self.rng.random(), self.get_now().wall_time);
        let mut packet = self.build_packet(tag, 0);
        packet.priority = self
            .admission
            .priority_key
            .issue(&account, &AttemptId([0; 32]), time)
            .prove(&packet, time);
        let level = self.submit_packet(tag, &packet, UNVALIDATED_ORIGIN, Duration::ZERO);
        (packet, level)
    }

    /// Afterwards `verdicts` holds only those of this call.
    fn run_passes(&mut self, duration_ms: u32, mut submit_jobs: impl FnMut(&mut Self)) {
        self.verdicts.clear();
        for _ in 0..duration_ms / 4 {
            submit_jobs(self);
            self.time += 4 * MILLISECOND;
            self.verdicts.extend(self.admission.take_pass(0, self.time));
        }
    }

    fn count_verdicts(&self, predicate: impl Fn(Level, &Verdict) -> bool) -> usize {
        self.verdicts.iter().filter(|((_, level), verdict)| predicate(*level, verdict)).count()
    }

    fn count_served(&self, expected_level: Level) -> usize {
        self.count_verdicts(|level, verdict| level == expected_level && verdict.is_ok())
    }

    fn count_rejected(&self) -> usize {
        self.count_verdicts(|_, verdict| verdict.is_err())
    }

    fn list_tags(&self, predicate: impl Fn(&Verdict) -> bool) -> std::collections::BTreeSet<u32> {
        self.verdicts
            .iter()
            .filter(|(_, verdict)| predicate(verdict))
            .map(|((tag, _), _)| *tag)
            .collect()
    }
}

fn has_hint(verdict: &Verdict) -> bool {
    verdict.is_err_and(|rejection| rejection.hint == Some(Hint::Overloaded))
}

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
        // Each operator serves the lowest tenth of all, from four fifths of the logins.
        let is_low = |hash: &u64| *hash < u64::MAX / 8 / 4 * 5;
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
    assert!(count_logins(THRESHOLD) > 250 * CAPACITY * 120 / 100, "{}", count_logins(THRESHOLD));
    assert_eq!(count_logins(OPERATOR_COUNT), 250, "only the tokens are served by all");
}

#[test]
fn one_operator_leaves_a_login_to_the_others_in_a_backlog_until_its_third_copy() {
    let mut workers = [0, 1, 2, 3, 4].map(Worker::new);
    let list_levels = |worker: &mut Worker, tag| {
        let packet = worker.build_packet(tag, 0);
        [(); 4].map(|()| worker.submit_packet(tag, &packet, ORIGIN, Duration::ZERO))
    };
    let ordinary_levels = [Level::First, Level::Redundant, Level::First, Level::Redundant];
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
        assert_eq!(levels[..4], [ordinary_levels; 4]);
        assert_eq!(levels[4], [Level::Redundant, Level::Redundant, Level::First, Level::Redundant]);
    }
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
    // An operator leaves a fifth of the requests to the others, but no third copy.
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
                expected_counts[usize::from(*level != Level::First)],
                "{load} {level:?}"
            );
        }
    }
}

#[test]
fn retries_compete_only_while_first_requests_alone_overload_the_node() {
    for (first_count, expected_fraction) in
        [(3 * CAPACITY, 0.45..0.55), (CAPACITY * 15 / 16, 0.24..0.26)]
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
            // The other validated requests are redundant.
            assert_eq!(
                worker.count_served(Level::First),
                worker.count_verdicts(|level, _| level == Level::First)
            );
            assert!(worker.count_served(Level::First) > 35);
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
fn a_busy_or_stalled_worker_delays_a_job_by_at_most_a_millisecond() {
    let mut worker = Worker::new(0);
    worker.submit_starts(1);
    assert_eq!(worker.admission.poll_worker(Duration::ZERO), Some(0));
    assert_eq!(worker.admission.take_pass(0, MILLISECOND).len(), 1);
    worker.submit_starts(1);
    let poll_worker = |time_ms: u32| worker.admission.poll_worker(time_ms * MILLISECOND);
    assert_eq!([1, 2].map(poll_worker), [None, Some(1)]);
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

mod source_limits {
    use splitpass_protocol::message::Request;

    use super::*;

    const NOW: Now = Now { monotonic_time: Duration::ZERO, wall_time: Timestamp(0) };

    fn build_limited_admission() -> Admission<()> {
        let config = RateLimitConfig {
            starts_per_second: NonZeroU32::MIN,
            requests_per_second: NonZeroU32::MIN,
            burst_seconds: NonZeroU32::new(100).unwrap(),
            max_open_connections: NonZeroU32::new(2).unwrap(),
            back_ends: vec!["198.51.100.0/24".parse().unwrap()],
            ..RateLimitConfig::default()
        };
        build_admission(0, 1, &config)
    }

    /// Returns a start, a session check and another request.
    fn build_requests() -> [Request; 3] {
        let rng = &mut StdRng::seed_from_u64(1);
        [
            Request::Start(generate_value(rng)),
            Request::CheckSession(generate_value(rng)),
            Request::GetStatus,
        ]
    }

    fn admit_packet(
        admission: &Admission<()>,
        packet: &RequestPacket,
        origin: Origin,
        has_channel: bool,
    ) -> Result<Rank, Rejection> {
        admission.admit_packet(packet, Arrival { origin, datagram_age: None, has_channel }, NOW)
    }

    #[test]
    fn a_source_near_any_limit_gets_only_reservations() {
        let [start, ..] = build_requests();
        let is_reserved = |admission: &Admission<()>| {
            admission.admit_request(ORIGIN, &start, Duration::ZERO).unwrap().needs_reservation
        };
        let admission = build_limited_admission();
        assert!((0..100).all(|index| is_reserved(&admission) == (index >= 50)));

        let admission = build_limited_admission();
        let permits = [(); 2].map(|()| admission.admit_connection(ADDRESS, NOW));
        assert!(is_reserved(&admission));
        drop(permits);
        assert!(!is_reserved(&admission));
        while admission.admit_connection(ADDRESS, NOW).is_some() {}
        assert!(is_reserved(&admission));
    }

    #[test]
    fn session_checks_have_their_own_limit_except_from_a_listed_back_end() {
        let (admission, packet, [start, check, other]) =
            (build_limited_admission(), Worker::new(0).packet, build_requests());
        let find_refusal = |address, class| {
            let origin = Origin { address, class };
            (0..100_000).find(|_| {
                admit_packet(&admission, &packet, origin, false).is_err()
                    || admission.admit_request(origin, &check, Duration::ZERO).is_err()
            })
        };
        let back_end = [198, 51, 100, 1].into();
        assert_eq!(find_refusal(ADDRESS, SourceClass::Validated), Some(1000));
        assert_eq!(find_refusal(back_end, SourceClass::Unvalidated), Some(1000));
        assert_eq!(find_refusal(back_end, SourceClass::Validated), None);
        for request in [start, other] {
            admission.admit_request(ORIGIN, &request, Duration::ZERO).unwrap();
        }
    }

    #[test]
    fn bounds_open_connections() {
        let admission = build_limited_admission();
        let admit = || admission.admit_connection(ADDRESS, NOW);
        let (first, _second) = (admit().unwrap(), admit().unwrap());
        assert!(admit().is_none());
        drop(first);
        assert!(admit().is_some());
    }

    #[test]
    fn each_class_has_its_own_budget_for_every_kind_of_request() {
        let (admission, packet) = (build_limited_admission(), Worker::new(0).packet);
        for class in [SourceClass::Unvalidated, SourceClass::Relayed, SourceClass::Validated] {
            let origin = Origin { class, ..ORIGIN };
            let count_admitted = |admit: &dyn Fn() -> bool| (0..).take_while(|_| admit()).count();
            assert!(
                count_admitted(&|| admit_packet(&admission, &packet, origin, false).is_ok())
                    >= 1200
            );
            assert!(
                count_admitted(&|| admit_packet(&admission, &packet, origin, true).is_ok()) >= 4800
            );
            for request in &build_requests() {
                let admit = || admission.admit_request(origin, request, Duration::ZERO).is_ok();
                assert!(count_admitted(&admit) >= 100, "{class:?} {request:?}");
            }
        }
    }

    #[test]
    fn a_source_that_is_refused_often_gets_no_key_exchange_and_then_no_hint() {
        let (admission, packet) = (build_limited_admission(), Worker::new(0).packet);
        let submit = || {
            admit_packet(&admission, &packet, ORIGIN, false).map_err(|rejection| rejection.hint)?;
            admission.record_invalid_packet(ORIGIN, Duration::ZERO);
            Ok(())
        };
        let results: Vec<_> = (0..5000).map(|_| submit()).collect();
        let count = |expected| results.iter().filter(|result| **result == expected).count();
        assert_eq!([Ok(()), Err(Some(Hint::RateLimited)), Err(None)].map(count), [100, 900, 4000]);
    }
}
