//! What one source address can and cannot take from a node and from other sources.

use std::num::NonZeroU32;

use futures::future::join_all;
use splitpass_client_core::{Client, ClientConfig};
use splitpass_protocol::AttemptId;
use splitpass_protocol::message::{FinishRequest, Refusal};
use splitpass_sim::raw_channel::assert_refusal;

use super::*;

const PASSWORD: &str = "correct horse battery";

/// Returns limits of one start and one other request a second.
fn build_low_limits(burst_seconds: u32) -> RateLimitConfig {
    RateLimitConfig {
        starts_per_second: NonZeroU32::MIN,
        requests_per_second: NonZeroU32::MIN,
        burst_seconds: NonZeroU32::new(burst_seconds).unwrap(),
        ..RateLimitConfig::default()
    }
}

fn post_request(
    fixture: &Fixture,
    operator: u8,
    channel: &mut RawChannel,
    request: &Request,
    address: IpAddr,
) -> Result<Response, Failure> {
    let ingress = &fixture.ingresses[get_operator(operator).to_offset()];
    let reply = fixture.simulation.block_on(ingress.post_packet(channel.seal(request), address));
    channel.open_reply(&reply.unwrap().encode())
}

fn exhaust_limit(
    fixture: &Fixture,
    operator: u8,
    address: IpAddr,
    build_request: impl Fn() -> Request,
) {
    while post_request(
        fixture,
        operator,
        &mut fixture.open_channel(operator),
        &build_request(),
        address,
    )
    .is_ok()
    {}
}

#[test]
fn unvalidated_datagrams_cannot_use_up_the_limit_of_their_address() {
    let fixture = Fixture::with_limits(&build_low_limits(10));
    let builders: [&dyn Fn() -> Request; 2] =
        [&|| Request::Start(fixture.generate_start()), &|| Request::GetStatus];
    for build_request in builders {
        let refused_packets = std::iter::repeat_with(|| {
            let mut channel = fixture.open_channel(1);
            let packet = channel.seal(&build_request());
            let failure = fixture.exchange_packet(&channel, &packet, SOURCE).err()?;
            let Failure::Hint(Hint::Cookie(cookie)) = failure else { panic!("{failure:?}") };
            Some((channel, RequestPacket { cookie: Some(cookie), ..packet }))
        });
        let refused_packets: Vec<_> = refused_packets.flatten().take(40).collect();
        // The same packets get the whole validated burst, and then a refusal that names the limit.
        let mut results = refused_packets
            .iter()
            .map(|(channel, packet)| fixture.exchange_packet(channel, packet, SOURCE));
        assert!(results.by_ref().take(10).all(|result| result.is_ok()));
        assert_refusal(results.next().unwrap(), "per_second is 1");
    }
}

#[test]
fn a_copy_from_a_limited_address_does_not_decide_the_reply() {
    let fixture = Fixture::with_limits(&build_low_limits(10));
    exhaust_limit(&fixture, 1, OTHER_SOURCE, || Request::GetStatus);
    let mut channel = fixture.open_channel(1);
    let packet = channel.seal(&Request::GetStatus);
    let reply =
        fixture.simulation.block_on(fixture.ingresses[0].post_packet(packet.clone(), OTHER_SOURCE));
    assert_refusal(channel.open_reply(&reply.unwrap().encode()), "requests_per_second is 1");
    fixture.exchange_packet(&channel, &packet, SOURCE).unwrap();
}

#[test]
fn an_admitted_start_pays_once_for_each_request_that_completes_it_on_its_channel() {
    let fixture = Fixture::with_limits(&build_low_limits(10));
    let (start, mut channel) = (fixture.generate_start(), fixture.open_channel(1));
    post_request(&fixture, 1, &mut channel, &Request::Start(start.clone()), OTHER_SOURCE).unwrap();
    exhaust_limit(&fixture, 1, SOURCE, || Request::Start(fixture.generate_start()));
    exhaust_limit(&fixture, 1, SOURCE, || Request::GetStatus);
    let is_limited = |channel: &mut RawChannel, request: &Request| {
        let result = post_request(&fixture, 1, channel, request, SOURCE);
        matches!(result, Err(Failure::Refusal(Refusal::RateLimited(_))))
    };
    let finish: FinishRequest =
        fixture.simulation.scheduler.sample(splitpass_fixtures::generate_value);
    let build_requests = |account| {
        [
            Request::Start(StartRequest { account, claim_reservation: true, ..start.clone() }),
            Request::Finish(FinishRequest { account, ..finish.clone() }),
            Request::Release { account, attempt: AttemptId([0; 32]) },
        ]
    };
    for (request, other_request) in
        build_requests(start.account).iter().zip(&build_requests(finish.account))
    {
        assert!(is_limited(&mut fixture.open_channel(1), request), "{request:?}");
        assert!(is_limited(&mut channel, other_request), "{request:?}");
        assert!(!is_limited(&mut channel, request), "{request:?}");
        assert!(is_limited(&mut channel, request), "{request:?}");
    }
}

#[test]
fn a_flood_of_requests_gets_a_bounded_share_and_other_sources_log_in() {
    let fixture = Fixture::with_limits(&RateLimitConfig::default());
    let (simulation, client) = (&fixture.simulation, fixture.simulation.create_client());
    simulation.block_on(client.register("alice", PASSWORD, Default::default())).unwrap();
    fixture.route_clients();
    // For 2 s, 2,500 requests a second to each of three operators.
    let flood = async |operator: u8| {
        let mut replies = Vec::new();
        for _ in 0..5000 {
            let mut channel = fixture.open_channel(operator);
            let ingress = &fixture.ingresses[get_operator(operator).to_offset()];
            let reply = ingress.post_packet(channel.seal(&Request::GetStatus), OTHER_SOURCE);
            replies.push(reply.map(move |reply| Some(channel.open_reply(&reply?.encode()))));
            simulation.sleep(SECOND / 2500).await;
        }
        join_all(replies).await
    };
    let log_in = async {
        for _ in 0..20 {
            client.login("alice", PASSWORD, &Default::default(), Default::default()).await.unwrap();
            simulation.sleep(SECOND / 12).await;
        }
    };
    let (floods, ()) =
        simulation.block_on(futures::future::join(join_all([1, 2, 3].map(flood)), log_in));
    for replies in floods {
        let served_count = replies.iter().flatten().filter(|result| result.is_ok()).count();
        let refusal_count = replies.iter().flatten().count() - served_count;
        // 100 requests a second with a burst of 10 s, and 1,000 refusals a second with one of 1 s.
        assert!((1000..=1200).contains(&served_count), "{served_count}");
        assert!((1000..=3000).contains(&refusal_count), "{refusal_count}");
        assert!(replies.contains(&None));
    }
}

#[test]
fn a_flood_of_datagrams_beyond_the_capacity_delays_no_login_and_gets_few_cookies_from_a_slow_reader()
 {
    let fixture = Fixture::with_limits(&RateLimitConfig::default());
    let (simulation, client) = (&fixture.simulation, fixture.simulation.create_client());
    simulation.block_on(client.register("alice", PASSWORD, Default::default())).unwrap();
    fixture.route_clients();
    // For 2 s, 64,000 packets a second that do not open. Returns the number of replies.
    let flood = async |operator: u8| {
        let mut bytes = fixture.open_channel(operator).seal(&Request::GetStatus).encode(0);
        *bytes.last_mut().unwrap() ^= 1;
        let (ingress, mut replies) =
            (&fixture.ingresses[get_operator(operator).to_offset()], Vec::new());
        let age = if operator == 1 { Duration::ZERO } else { 20 * PASS_DURATION };
        for _ in 0..2000 {
            replies.extend((0..64).map(|_| ingress.send_datagram(&bytes, OTHER_SOURCE, age)));
            simulation.sleep(PASS_DURATION).await;
        }
        join_all(replies).await.iter().flatten().count()
    };
    let log_in = async {
        for _ in 0..20 {
            let start_time = simulation.scheduler.get_elapsed_time();
            client.login("alice", PASSWORD, &Default::default(), Default::default()).await.unwrap();
            assert!(simulation.scheduler.get_elapsed_time() < start_time + SECOND / 20);
            simulation.sleep(SECOND / 12).await;
        }
    };
    let (reply_counts, ()) =
        simulation.block_on(futures::future::join(join_all([1, 2, 3].map(flood)), log_in));
    // The true owner of a forged address gets its cookie from a node that has time.
    assert_eq!(reply_counts[0], 128_000);
    assert!(reply_counts[1..].iter().all(|count| *count <= 2700 + 4500), "{reply_counts:?}");
}

#[test]
fn credits_expire_with_their_channel() {
    let fixture = Fixture::with_limits(&build_low_limits(10));
    let (start, mut channel) = (fixture.generate_start(), fixture.open_channel(1));
    post_request(&fixture, 1, &mut channel, &Request::Start(start.clone()), SOURCE).unwrap();
    fixture.simulation.advance_time(70 * SECOND);
    exhaust_limit(&fixture, 1, SOURCE, || Request::GetStatus);
    let release = Request::Release { account: start.account, attempt: AttemptId([0; 32]) };
    assert_refusal(
        post_request(&fixture, 1, &mut channel, &release, SOURCE),
        "requests_per_second",
    );
}

#[test]
fn logins_over_the_limit_cost_no_guess_budget_and_name_the_limit() {
    // Two operators admit ten starts that the other three refuse.
    let fixture = Fixture::new(Simulation::new(1), |operator| {
        build_low_limits(if operator <= 2 { 30 } else { 20 })
    });
    let simulation = &fixture.simulation;
    let usernames: Vec<_> = (0..20).map(|index| format!("user{index}")).collect();
    for username in &usernames {
        simulation
            .block_on(simulation.create_client().register(username, PASSWORD, Default::default()))
            .unwrap();
    }
    simulation.advance_time(SECOND);
    fixture.route_clients();
    (1..=5).for_each(|operator| exhaust_limit(&fixture, operator, SOURCE, || Request::GetStatus));

    let config = ClientConfig { timeout: 3 * SECOND, ..Default::default() };
    let client = Client::new(simulation.get_cluster(), simulation.create_client_driver(), config);
    let log_in = async |(index, username): (u32, &String)| {
        simulation.sleep(SECOND / 60 * index).await;
        client.login(username, PASSWORD, &Default::default(), Default::default()).await.err()
    };
    let errors = simulation.block_on(join_all((0..60).zip(usernames.iter().cycle()).map(log_in)));
    simulation.block_on(client.wait_until_idle());
    let errors: Vec<_> = errors.iter().flatten().map(ToString::to_string).collect();
    assert!((1..=45).contains(&errors.len()), "{errors:?}");
    for error in errors {
        assert!(error.contains("rate_limit.starts_per_second is 1"), "{error}");
    }
    simulation.advance_time(5 * SECOND);
    assert_eq!(
        fixture.ingresses.each_ref().map(|it| it.node.get_login_statistics().attempt_count),
        [0; 5]
    );
}

#[test]
fn start_pays_for_no_claim_of_another_attempt() {
    let fixture = Fixture::with_limits(&build_low_limits(10));
    let (start, mut channel) = (fixture.generate_start(), fixture.open_channel(1));
    post_request(&fixture, 1, &mut channel, &Request::Start(start.clone()), OTHER_SOURCE).unwrap();
    exhaust_limit(&fixture, 1, SOURCE, || Request::Start(fixture.generate_start()));
    let claim =
        StartRequest { ke1: fixture.generate_start().ke1, claim_reservation: true, ..start };
    let result = post_request(&fixture, 1, &mut channel, &Request::Start(claim), SOURCE);
    assert!(matches!(result, Err(Failure::Refusal(Refusal::RateLimited(_)))), "{result:?}");
}
