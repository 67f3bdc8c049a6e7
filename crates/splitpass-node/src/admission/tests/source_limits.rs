//! The limits on each source address.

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
            count_admitted(&|| admit_packet(&admission, &packet, origin, false).is_ok()) >= 1200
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
