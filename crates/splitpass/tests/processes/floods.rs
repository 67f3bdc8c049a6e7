//! What one source address can and cannot take from a node and from other sources.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use splitpass_client::{Client, ClientConfig, NativePlatform};
use splitpass_protocol::message::Request;
use splitpass_server::RateLimitConfig;
use splitpass_testkit::{TIMEOUT, TestCluster, wait_until};

use crate::raw_http::{RawConnection, connect_from, parse_metric, start_single_node};

const PASSWORD: &str = "correct horse battery";
/// Clients and nodes connect from 127.0.0.1.
const FLOOD_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

fn build_client(cluster: &TestCluster, timeout: Duration) -> Client {
    let platform = Arc::new(NativePlatform::new(Default::default()));
    Client::new(cluster.read_cluster(), platform, ClientConfig { timeout, ..Default::default() })
        .with_storage(None)
}

/// Starts or restarts `operators` with `limits`.
fn restart_with_limits(cluster: &TestCluster, operators: &[u8], limits: &RateLimitConfig) {
    for &operator in operators {
        cluster.kill_operator(operator);
        cluster.edit_config(operator, 1, |config| config.rate_limit = limits.clone());
    }
    cluster.start_operators(operators);
}

fn read_metric_at(cluster: &TestCluster, operator: u8, series: &str) -> f64 {
    let page = cluster.with_node(operator, 1, |node| node.fetch_page("/metrics"));
    parse_metric(&page, series).unwrap_or(0.0)
}

#[test]
fn a_flood_of_requests_gets_a_bounded_share_and_other_sources_log_in() {
    let cluster = TestCluster::create(Default::default());
    restart_with_limits(&cluster, &[1, 2, 3], &RateLimitConfig::default());
    cluster.register("alice", PASSWORD).assert_result("ok");
    let open_connection = |operator| RawConnection::open_from(&cluster, FLOOD_ADDRESS, operator);
    let connections: Vec<_> = [1, 2, 3].repeat(150).into_iter().map(open_connection).collect();
    let start_time = Instant::now();
    for connection in connections {
        let connection = connection.unwrap();
        // The thread ends with the node.
        std::thread::spawn(move || connection.pipeline_until_closed(&Request::GetStatus));
    }
    let series = r#"splitpass_packets_total{source="validated",result="rate_limited"}"#;
    let count_refusals = || read_metric_at(&cluster, 1, series);
    wait_until("the flood is refused", || count_refusals() > 3000.0);
    for _ in 0..20 {
        cluster.login("alice", PASSWORD).assert_result("ok");
    }
    // 1,000 refusals a second with a burst of one second, and one a second per connection.
    let refusal_count = count_refusals();
    let max_count = (1000.0 + 150.0) * (start_time.elapsed().as_secs_f64() + 1.0);
    assert!(refusal_count <= max_count, "{refusal_count} refusals exceed {max_count}");
}

#[tokio::test]
async fn logins_over_the_limit_cost_no_guess_budget_and_name_the_limit() {
    let cluster = TestCluster::start();
    let usernames: Vec<_> = (0..20).map(|index| format!("user{index}")).collect();
    let client = build_client(&cluster, TIMEOUT);
    for username in &usernames {
        client.register(username, PASSWORD, Default::default()).await.unwrap();
    }
    // Two operators admit ten starts that the other three refuse.
    for (operators, burst_seconds) in [(&[1, 2][..], 30), (&[3, 4, 5], 20)] {
        let limits = RateLimitConfig {
            starts_per_second: NonZeroU32::MIN,
            requests_per_second: NonZeroU32::MIN,
            burst_seconds: NonZeroU32::new(burst_seconds).unwrap(),
            ..RateLimitConfig::default()
        };
        restart_with_limits(&cluster, operators, &limits);
    }
    for operator in 1..=5 {
        let mut connection =
            RawConnection::open_from(&cluster, Ipv4Addr::LOCALHOST, operator).unwrap();
        while connection.post_request(&Request::GetStatus).is_ok() {}
    }

    let client = build_client(&cluster, Duration::from_secs(3));
    let log_in = async |(index, username): (u32, &String)| {
        tokio::time::sleep(Duration::from_secs(1) / 60 * index).await;
        client.login(username, PASSWORD, &Default::default(), Default::default()).await.err()
    };
    let errors = join_all((0..60).zip(usernames.iter().cycle()).map(log_in)).await;
    client.wait_until_idle().await;
    let errors: Vec<_> = errors.iter().flatten().map(ToString::to_string).collect();
    assert!((1..=45).contains(&errors.len()), "{errors:?}");
    for error in errors {
        assert!(error.contains("rate_limit.starts_per_second is 1"), "{error}");
    }
    for operator in 1..=5 {
        wait_until(&format!("operator {operator} counts no attempt"), || {
            read_metric_at(&cluster, operator, "splitpass_unconfirmed_attempts") == 0.0
        });
    }
}

#[test]
fn idle_connections_to_the_peer_and_metrics_ports_block_no_other_connection() {
    splitpass_server::reserve_descriptors(4096).unwrap();
    let cluster = start_single_node(|config| {
        config.limits.request_timeout_ms = NonZeroU32::new(60_000).unwrap();
    });
    let listen = cluster.read_config(1, 1).listen;
    let open_idle_connections = |source, address: SocketAddr, count| -> Vec<_> {
        (0..count).map(|_| connect_from(source, address).unwrap()).collect()
    };
    for source in [FLOOD_ADDRESS, Ipv4Addr::LOCALHOST] {
        let _connections = open_idle_connections(source, listen.peer, 600);
        cluster.run_node_command(1, 1, &["reload"]).assert_success();
        let _connections = open_idle_connections(source, listen.metrics.unwrap(), 64);
        let page = cluster.with_node(1, 1, |node| node.fetch_page("/livez"));
        assert!(page.starts_with("HTTP/1.1 200"), "{page}");
    }
}
