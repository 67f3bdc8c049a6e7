use super::*;

fn build_control(key_byte: u8) -> Arc<OverloadControl> {
    OverloadControl::new(&SymmetricKey::from_bytes(&[key_byte; 32]), Duration::from_secs(1))
}

#[test]
fn ranks_are_uniform_equal_at_all_operators_and_change_with_time_and_key() {
    let list_low_tags = |key_byte, time| -> Vec<_> {
        let control = build_control(key_byte);
        let rank_tag = |tag| control.rank_tag(Level::Ordinary, tag, Timestamp(time));
        (0..4000).filter(|tag| rank_tag(*tag).get_fraction() < 0.5).collect()
    };
    let tags = list_low_tags(1, 0);
    assert!((1800..2200).contains(&tags.len()), "{}", tags.len());
    assert_eq!(list_low_tags(1, TIME_BUCKET_MS - 1), tags);
    for other_tags in [list_low_tags(1, TIME_BUCKET_MS), list_low_tags(2, 0)] {
        let common_count = other_tags.iter().filter(|tag| tags.contains(tag)).count();
        assert!((850..1150).contains(&common_count), "{common_count}");
    }
}

#[tokio::test]
async fn handshakes_follow_all_packets() {
    let (control, order) = (build_control(1), Arc::new(Mutex::new(Vec::new())));
    for index in 0..2000 {
        let record = |cost: u32| {
            let order = Arc::clone(&order);
            move |_| order.lock().push(cost)
        };
        let rank = control.rank_address(IpAddr::V4(index.into()), Timestamp(0));
        control.enqueue(Job::for_handshake(rank, record(HANDSHAKE_COST)));
        control.enqueue(Job::for_packet(Rank::draw(Level::Ordinary), record(1)));
    }
    while order.lock().len() < 4000 {
        requeue_task().await;
    }
    assert!(order.lock().is_sorted());
}

fn record_interval(control: &OverloadControl, served_count: usize, shed_count: usize) {
    let meter = &control.meters[Class::FirstRequest as usize];
    (0..served_count).for_each(|_| meter.record_served(Duration::ZERO));
    (0..shed_count).for_each(|_| meter.record_shed());
    control.end_interval();
}

#[test]
fn a_shed_login_gets_hints_from_all_operators_or_in_a_flood_from_three() {
    let control = build_control(1);
    for (shed_count, expected_counts) in [(90, [5, 5]), (900, [3, 0]), (90_000, [3, 0])] {
        record_interval(&control, 100, shed_count);
        for tag in 0..200 {
            let counts = [false, true].map(|is_retry| {
                let rank =
                    control.rank_tag(Level::Ordinary, tag, Timestamp(0)).with_retry(is_retry);
                OperatorIndex::ALL
                    .into_iter()
                    .filter(|it| control.can_afford_hint(rank, *it))
                    .count()
            });
            assert_eq!(counts, expected_counts, "{tag}");
        }
    }
}

#[test]
fn retries_compete_only_while_first_requests_alone_overload_the_node() {
    let control = build_control(1);
    let retries = &control.meters[Class::Retry as usize];
    // In the last case, retries have taken most of the capacity after an overload's end.
    for (first_counts, expected) in [((25, 275), Level::Ordinary), ((25, 55), Level::Retry)] {
        (0..75).for_each(|_| retries.record_served(Duration::ZERO));
        (0..500).for_each(|_| retries.record_shed());
        record_interval(&control, first_counts.0, first_counts.1);
        assert_eq!(control.select_retry_level(), expected);
    }
}

#[test]
fn a_flood_of_retries_requires_cookies_too() {
    let control = build_control(1);
    for _ in 0..FLOOD_INTERVAL_COUNT {
        (0..990).for_each(|_| control.meters[Class::Retry as usize].record_shed());
        record_interval(&control, 10, 0);
    }
    assert!(control.is_flooded());
}

#[test]
fn only_a_lasting_flood_requires_cookies() {
    let control = build_control(1);
    for _ in 0..FLOOD_INTERVAL_COUNT {
        assert!(!control.is_flooded());
        record_interval(&control, 10, 990);
    }
    assert!(control.is_flooded());
    let has_cookie = |divisor| {
        control.can_afford_cookie(Rank::from_hash(Level::Unvalidated, u64::MAX / divisor))
    };
    assert_eq!([50, 10].map(has_cookie), [true, false]);
    record_interval(&control, 100, 900);
    assert!(!control.is_flooded());
}

#[tokio::test]
async fn an_overloaded_worker_sheds_a_high_rank_at_once() {
    let (control, shed_ranks) = (build_control(1), Arc::new(Mutex::new(Vec::new())));
    record_interval(&control, 100, 900);
    let enqueue = |rank| {
        let shed_ranks = Arc::clone(&shed_ranks);
        control.enqueue(Job::for_packet(rank, move |_| shed_ranks.lock().push(rank)));
    };
    let high_rank = Rank::from_hash(Level::Ordinary, u64::MAX / 2);
    enqueue(high_rank);
    for index in 0..10 {
        let time = Instant::now() + index * Duration::from_millis(30);
        WORKER.with(|worker| worker.lock().queue.end_pass(time, Duration::from_secs(3600)));
    }
    enqueue(Rank::from_hash(Level::Ordinary, u64::MAX / 10));
    enqueue(Rank::from_hash(Level::Token, u64::MAX));
    enqueue(high_rank);
    assert_eq!(*shed_ranks.lock(), [high_rank]);
}

#[test]
fn an_authorized_write_moves_one_connection_ahead() {
    let (control, address) = (build_control(1), IpAddr::from([192, 0, 2, 1]));
    control.expect_write(address);
    let ranks = [(); 2].map(|()| control.rank_address(address, Timestamp(0)));
    assert_eq!(ranks[0], Rank::from_hash(Level::Ordinary, 0));
    assert!(ranks[1] > ranks[0]);
}

#[tokio::test]
async fn repeating_a_low_rank_buys_no_priority() {
    let (control, order) = (build_control(1), Arc::new(Mutex::new(Vec::new())));
    for is_repeated in [true, false].repeat(1000) {
        let low_rank = Rank::from_hash(Level::Ordinary, 1 << 30);
        let rank = if is_repeated { low_rank } else { Rank::draw(Level::Ordinary) };
        let order = Arc::clone(&order);
        control.enqueue(Job::for_packet(rank, move |_| order.lock().push(is_repeated)));
    }
    while order.lock().len() < 1000 {
        requeue_task().await;
    }
    let repeated_count = order.lock()[..1000].iter().filter(|it| **it).count();
    assert!((400..600).contains(&repeated_count), "{repeated_count}");
}
