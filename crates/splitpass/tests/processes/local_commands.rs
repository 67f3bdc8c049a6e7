//! `node reload` and `node backup`, which reach the node on their own machine.

use std::net::{Ipv4Addr, TcpListener};
use std::time::{Duration, SystemTime};

use rcgen::{
    CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, Issuer, KeyPair,
};
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::build_operator_tls_name;
use splitpass_testkit::{TestCluster, run_command, wait_until};

/// Replaces the certificate of the first operator's node by one that is valid until `expiry`.
fn issue_certificate(cluster: &TestCluster, expiry: SystemTime) {
    let text = std::fs::read(cluster.get_operator_path(1).join("authority.key")).unwrap();
    let authority: serde_json::Value = serde_json::from_slice(&text).unwrap();
    let root_key = KeyPair::from_pem(authority["private_key"].as_str().unwrap()).unwrap();
    let digest =
        splitpass_crypto::compute_digest("splitpass/1/tls-root", &[root_key.public_key_raw()]);
    let mut root = CertificateParams::default();
    root.distinguished_name = DistinguishedName::new();
    let name = format!("Splitpass root {}", hex::encode(&digest.0[..8]));
    root.distinguished_name.push(DnType::CommonName, name);

    let mut leaf =
        CertificateParams::new([build_operator_tls_name(OperatorIndex::ALL[0])]).unwrap();
    leaf.not_after = expiry.into();
    leaf.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let key = KeyPair::generate().unwrap();
    let certificate = leaf.signed_by(&key, &Issuer::new(root, root_key)).unwrap();
    let path = cluster.read_config(1, 1).files.certificate;
    std::fs::write(path, certificate.pem() + &key.serialize_pem()).unwrap();
}

#[test]
fn reload_and_backup_bypass_the_proxy_for_peers() {
    let cluster = TestCluster::create(Default::default());
    cluster.edit_config(1, 1, |config| config.listen.peer.set_ip(Ipv4Addr::UNSPECIFIED.into()));
    cluster.start_node(1, 1);
    let silent_proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    for arguments in [&["reload"][..], &["backup", &cluster.build_path("backup")]] {
        let mut command = cluster.build_node_command(1, 1, arguments);
        command.env("HTTPS_PROXY", format!("http://{}", silent_proxy.local_addr().unwrap()));
        run_command(command.env_remove("NO_PROXY").env_remove("no_proxy"), "").assert_success();
    }
}

#[test]
fn reload_replaces_an_expired_certificate() {
    let cluster = TestCluster::create(Default::default());
    cluster.start_node(1, 1);
    // A node loads only a valid certificate, and a slow machine may miss this one's lifetime.
    let mut expiry = SystemTime::now();
    wait_until("the node has the short-lived certificate", || {
        expiry = SystemTime::now() + Duration::from_secs(2);
        issue_certificate(&cluster, expiry);
        cluster.run_node_command(1, 1, &["reload"]).stdout.contains("reloaded")
    });
    wait_until("it has expired", || SystemTime::now() > expiry + Duration::from_secs(1));
    cluster.open_operator(1).write_derived_files().unwrap();
    cluster.run_node_command(1, 1, &["reload"]).assert_success();
}

/// A systemd unit's `PrivateTmp` has the same effect on `/var/tmp`.
#[test]
fn backup_fails_if_its_path_names_another_directory_at_the_node() {
    let cluster = TestCluster::create(Default::default());
    cluster.start_node(1, 1);
    // This path leads to the root from the node's working directory, and not from a deeper one.
    let depth = std::env::current_dir().unwrap().components().count();
    let destination =
        format!("/proc/self/cwd{}{}", "/..".repeat(depth), cluster.build_path("backup"));
    let working_directory = cluster.build_path(&"deeper/".repeat(depth));
    std::fs::create_dir_all(&working_directory).unwrap();
    let mut command = cluster.build_node_command(1, 1, &["backup", &destination]);
    run_command(command.current_dir(working_directory), "").assert_error("this command sees none");
}
