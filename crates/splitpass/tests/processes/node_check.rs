//! `splitpass node check`, and the limits and file modes of containers.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rcgen::{CertificateParams, ExtendedKeyUsagePurpose, KeyPair, date_time_ymd};
use splitpass_server::{NodeConfig, PublicCertificateConfig};
use splitpass_testkit::{TestCluster, get_binary_path, run_command, wait_until};

use crate::raw_http::read_metric;

/// Gives node 1 of operator 1 a public certificate that is valid unless `edit` changes that.
fn install_public_certificate(
    cluster: &TestCluster,
    key: &KeyPair,
    edit: fn(&mut CertificateParams),
) {
    let mut parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    edit(&mut parameters);
    let path = cluster.build_path("public.pem");
    fs::write(&path, parameters.self_signed(key).unwrap().pem() + &key.serialize_pem()).unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
    let files =
        PublicCertificateConfig { certificate: path.clone().into(), certificate_key: path.into() };
    cluster.edit_config(1, 1, |config| config.public_certificate = Some(files));
}

#[test]
fn check_refuses_a_public_certificate_that_browsers_refuse_and_a_metric_has_its_expiry() {
    let cluster = TestCluster::create(Default::default());
    let check = || cluster.run_node_command(1, 1, &["check"]);
    install_public_certificate(
        &cluster,
        &KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap(),
        |_| {},
    );
    check().assert_error("neither RSA nor ECDSA");
    let key = KeyPair::generate().unwrap();
    install_public_certificate(&cluster, &key, |_| {});
    check().assert_success();
    let cases: [(fn(&mut CertificateParams), _); 4] = [
        (|it| it.subject_alt_names.clear(), "not valid for name"),
        (|it| it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth], "serverAuth"),
        (|it| it.not_before = date_time_ymd(4000, 1, 1), "not yet valid"),
        (|it| it.not_after = date_time_ymd(2020, 1, 1), "expired"),
    ];
    for (edit, expected_text) in cases {
        install_public_certificate(&cluster, &key, edit);
        check().assert_error("public.pem").assert_error(expected_text);
    }

    // Native clients and peers do not need the certificate.
    cluster.start_node(1, 1);
    let series = r#"splitpass_certificate_expiry_timestamp_seconds{certificate="public"}"#;
    assert_eq!(read_metric(&cluster, series), 1_577_836_800.0);
    wait_until("the log has the error", || cluster.read_log(1, 1).contains("browsers refuse it"));
}

#[test]
fn check_refuses_the_paths_and_addresses_that_serve_refuses() {
    let cluster = TestCluster::create(Default::default());
    let original = cluster.read_config(1, 1);
    let cases: [(fn(&mut NodeConfig), _); 6] = [
        (|it| it.files.audit_log = "missing/audit.log".into(), "missing/audit.log"),
        (|it| it.files.audit_log = ".".into(), "directory"),
        (|it| it.files.high_water_mark = "missing/mark".into(), "missing/mark"),
        (|it| it.files.data_directory = "node.toml/data".into(), "node.toml"),
        (|it| it.listen.peer.set_ip([192, 0, 2, 1].into()), "cannot listen on 192.0.2.1"),
        (|it| it.listen.metrics = Some(it.listen.peer), "same port"),
    ];
    for (edit, expected_text) in cases {
        cluster.edit_config(1, 1, edit);
        cluster.run_node_command(1, 1, &["check"]).assert_error(expected_text);
        let mut command = cluster.build_command(&["serve", "--config"]);
        run_command(command.arg(cluster.get_config_path(1, 1)), "").assert_error(expected_text);
        fs::write(cluster.get_config_path(1, 1), original.to_toml().unwrap()).unwrap();
    }
    cluster.start_node(1, 1);
    cluster.run_node_command(1, 1, &["check"]).assert_success();
}

#[test]
fn a_limit_on_address_space_is_named() {
    let cluster = TestCluster::create(Default::default());
    for arguments in [&["serve"][..], &["node", "check"]] {
        let mut command = Command::new("sh");
        command.args(["-c", r#"ulimit -v 8388608; exec "$0" "$@""#]).arg(get_binary_path());
        command.args(arguments).arg("--config").arg(cluster.get_config_path(1, 1));
        run_command(&mut command, "").assert_error("(RLIMIT_AS, ulimit -v) is 8192 MiB");
    }
}

#[test]
fn a_node_number_that_was_never_listed_fails_the_check_and_leaves_the_data_intact() {
    let cluster = crate::raw_http::start_single_node(|_| {});
    cluster.stop_node(1, 1);
    let set_number = |id| cluster.edit_config(1, 1, |config| config.node.0 = id);
    set_number(2);
    cluster.run_node_command(1, 1, &["check"]).assert_error("has never listed node 2");
    cluster.spawn_node(1, 1);
    wait_until("the start is refused", || cluster.read_log(1, 1).contains("never listed"));
    cluster.kill_node(1, 1);
    set_number(1);
    cluster.start_node(1, 1);
}

#[test]
fn check_refuses_a_high_water_mark_that_is_no_regular_file() {
    let cluster = TestCluster::create(Default::default());
    cluster.edit_config(1, 1, |config| config.files.high_water_mark = "/dev/null".into());
    cluster.run_node_command(1, 1, &["check"]).assert_error("must be a regular file");
}
