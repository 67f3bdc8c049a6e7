//! Metrics, probes and logs.

use std::collections::BTreeSet;
use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD};
use serde_json::Value;
use splitpass_testkit::{ClusterOptions, TestCluster, wait_until};

use crate::raw_http::{RawConnection, build_start, parse_metric, read_metric, start_single_node};
use crate::raw_packets::assert_refusal;

const PASSWORD: &str = "correct horse battery";

fn read_repository_file(path: &str) -> String {
    std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)).unwrap()
}

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("splitpass_")).collect()
}

fn parse_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn metrics_count_requests_and_match_the_dashboard_alerts_and_manual() {
    let cluster = TestCluster::start();
    cluster.kill_operator(4);
    cluster.kill_operator(5);
    cluster.register("alice", PASSWORD).assert_result("ok");
    cluster.login("alice", PASSWORD).assert_result("ok");
    for (series, expected_value) in [
        (r#"splitpass_requests_total{kind="finish",result="ok"}"#, 1.0),
        (r#"splitpass_request_duration_seconds_count{kind="finish"}"#, 1.0),
        ("splitpass_logins_total", 1.0),
        (r#"splitpass_accounts{key_epoch="0"}"#, 1.0),
        (r#"splitpass_unreachable_peer_nodes{peer="2"}"#, 0.0),
        (r#"splitpass_unreachable_peer_nodes{peer="5"}"#, 1.0),
        ("splitpass_open_connections", 0.0),
        ("splitpass_certificate_expires_soon", 0.0),
        ("splitpass_ready", 1.0),
    ] {
        wait_until(series, || read_metric(&cluster, series) == expected_value);
    }

    let fetch_page = || cluster.with_node(1, 1, |node| node.fetch_page("/metrics"));
    // This series has no sample until the followers start, up to 250 ms after the node is ready.
    wait_until("the node follows a peer's feed", || {
        parse_metric(&fetch_page(), r#"splitpass_peer_lag_seconds{peer="2"}"#).is_some()
    });
    let page = fetch_page();
    let samples = page.lines().filter(|line| !line.starts_with('#')).collect::<Vec<_>>().join("\n");
    let existing_names = list_metric_names(&samples);
    let dashboard = read_repository_file("deploy/monitoring/dashboard.json");
    serde_json::from_str::<Value>(&dashboard).unwrap();
    let manual = read_repository_file("docs/guide/monitoring.md");
    for text in [&dashboard, &read_repository_file("deploy/monitoring/alerts.yml"), &manual] {
        let names = list_metric_names(text);
        assert!(names.len() > 10, "{names:?}");
        assert_eq!(&names - &existing_names, BTreeSet::new(), "these metrics do not exist");
    }
    let undocumented_names = &existing_names - &list_metric_names(&manual);
    assert_eq!(undocumented_names, BTreeSet::new(), "docs/guide/monitoring.md lacks these metrics");
}

#[test]
fn a_node_that_must_rebuild_is_live_but_not_ready() {
    let cluster = start_single_node(|_| {});
    cluster.wipe_node(1, 1);
    cluster.spawn_node(1, 1);
    let fetch_page =
        |path| cluster.with_node(1, 1, |node| Ok(node.fetch_page(path).unwrap_or_default()));
    wait_until("the node is live", || fetch_page("/livez").starts_with("HTTP/1.1 200"));
    assert!(fetch_page("/readyz").starts_with("HTTP/1.1 503"));
    assert!(fetch_page("/other").starts_with("HTTP/1.1 404"));
    let request = splitpass_protocol::message::Request::Start(build_start());
    assert_refusal(RawConnection::open(&cluster).unwrap().post_request(&request), "not ready");
}

#[test]
fn trace_logs_hold_no_secret_and_the_audit_log_holds_every_write() {
    let environment = vec![("SPLITPASS_LOG".to_owned(), "trace,audit=trace".to_owned())];
    let cluster = TestCluster::start_with(ClusterOptions { environment, ..Default::default() });
    let passwords = [PASSWORD, "second secret phrase", "third secret phrase"];
    let registration = cluster.register("alice", passwords[0]).assert_result("ok");
    let recovery_code = registration.get_string("recovery_code");
    let login = cluster.login("alice", passwords[0]).assert_result("ok");
    cluster.login("alice", passwords[1]).assert_result("invalid_credentials");
    cluster.run_client(&["passwd", "alice"], &passwords[..2]).assert_result("ok");
    let reset = cluster.run_client(&["reset", "alice"], &[&recovery_code, passwords[2]]);
    let next_recovery_code = reset.assert_result("ok").get_string("recovery_code");
    cluster.run_client(&["delete", "alice"], &passwords[2..]).assert_result("ok");

    let mut secrets = Vec::from(passwords.map(str::to_owned));
    secrets.extend(["alice".to_owned(), recovery_code, next_recovery_code]);
    secrets.extend(list_long_words(&login.stdout));
    let (mut logs, mut audit_events) = (String::new(), Vec::new());
    for operator in 1..=5 {
        assert!(cluster.stop_node(operator, 1).success());
        let files = cluster.read_config(operator, 1).files;
        for path in [files.operator_keys, files.certificate_key] {
            secrets.extend(list_long_words(&std::fs::read_to_string(path).unwrap()));
        }
        let (log, audit_log) =
            (cluster.read_log(operator, 1), std::fs::read_to_string(files.audit_log).unwrap());
        assert!(parse_lines(&log).iter().any(|event| event["message"] == "listening"));
        audit_events.extend(parse_lines(&audit_log));
        logs.extend([log, audit_log]);
    }
    assert!(secrets.len() > 40, "{secrets:?}");
    for secret in secrets {
        let decoded = hex::decode(&secret).ok().or_else(|| URL_SAFE_NO_PAD.decode(&secret).ok());
        for bytes in [secret.clone().into_bytes()].into_iter().chain(decoded) {
            for form in [
                String::from_utf8_lossy(&bytes).into_owned(),
                format!("{bytes:?}"),
                hex::encode(&bytes),
                STANDARD_NO_PAD.encode(&bytes),
                URL_SAFE_NO_PAD.encode(&bytes),
            ] {
                assert!(!logs.contains(&form), "a log holds {secret} as {form}");
            }
        }
    }
    for kind in ["Register", "Change", "Reset", "Delete"] {
        let is_commit =
            |event: &&Value| event["message"] == "committed a write" && event["kind"] == kind;
        assert!(audit_events.iter().filter(is_commit).count() >= 3, "{kind}: {audit_events:?}");
    }
}

/// Returns the keys, tokens and proofs in `text`.
fn list_long_words(text: &str) -> Vec<String> {
    let words =
        text.split(|character: char| !character.is_alphanumeric() && !"-_+/".contains(character));
    words.filter(|word| word.len() >= 32).map(str::to_owned).collect()
}
