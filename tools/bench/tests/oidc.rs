//! `oidc` against real nodes and two instances of the login service, with TLS and their own relays.

use std::fs::{self, File};
use std::io::{Read as _, Write as _};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;

use rustix::process::{Pid, Signal, kill_process};
use rustls::pki_types::{CertificateDer, pem::PemObject as _};
use rustls::{ClientConnection, StreamOwned};
use serde_json::{Value, json};
use splitpass_testkit::{CommandOutput, TestCluster, get_binary_path, run_command, wait_until};

const ACCOUNTS: &str = "--accounts 50 --seed 1";

struct Deployment {
    cluster: TestCluster,
    directory: PathBuf,
    addresses: [String; 2],
}

/// Is killed when dropped.
struct Instance(Child);

impl Deployment {
    /// Installs the service as its guide says, outside the checkout.
    fn create() -> anyhow::Result<Self> {
        let cluster = TestCluster::start();
        let directory = PathBuf::from(cluster.build_path("login"));
        let page_directory = directory.join("share/splitpass-login");
        fs::create_dir_all(page_directory.join("assets"))?;
        fs::write(page_directory.join("index.html"), r#"<meta content="PAGE_DATA">"#)?;
        fs::create_dir(directory.join("bin"))?;
        // Another thread's child process could inherit a descriptor that this one had opened to write.
        let program = get_binary_path().with_file_name("splitpass-login");
        run_command(Command::new("cp").arg(program).arg(directory.join("bin")), "")
            .assert_success();
        let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
        fs::write(directory.join("tls.pem"), certified.cert.pem())?;
        let mut key_file = tempfile::NamedTempFile::new_in(&directory)?;
        key_file.write_all(certified.signing_key.serialize_pem().as_ref())?;
        key_file.persist(directory.join("tls.key"))?;

        let addresses = [(); 2].map(|()| cluster.reserve_address());
        let deployment = Self { cluster, directory, addresses };
        for index in 0..2 {
            fs::write(
                deployment.get_path(index, "json"),
                deployment.build_config(index).to_string(),
            )?;
        }
        run_command(&mut deployment.build_command(0, "create-secrets"), "").assert_success();
        deployment.run_bench(&format!("preload {ACCOUNTS}")).assert_success();
        let users = deployment.run_bench(&format!("oidc --print-users {ACCOUNTS}"));
        deployment.open_database()?.execute_batch(&users.assert_success().stdout)?;
        Ok(deployment)
    }

    fn build_config(&self, index: usize) -> Value {
        let cluster_path = self.cluster.get_directory().get_cluster_path();
        let create_client = |algorithm| {
            json!({
                "client_id": algorithm,
                "client_secret": "secret",
                "id_token_signed_response_alg": algorithm,
                "grant_types": ["authorization_code", "refresh_token"],
                "redirect_uris": ["https://application.example/"],
            })
        };
        json!({
            "origin": "https://localhost",
            "port": self.addresses[index].parse::<std::net::SocketAddr>().ok().map(|it| it.port()),
            "tls": { "certificateFile": "tls.pem", "keyFile": "tls.key" },
            "clusterFile": cluster_path,
            "registrarKeyFile": cluster_path.with_file_name("registrar.key"),
            "relayKeyFile": cluster_path.with_file_name("relay.key"),
            "mail": { "url": "smtp://127.0.0.1:1", "from": "login@example.com" },
            "rateLimits": { "requestsPerMinute": 1_000_000 },
            "clients": [create_client("RS256"), create_client("ES256")],
        })
    }

    fn get_path(&self, index: usize, extension: &str) -> PathBuf {
        self.directory.join(format!("instance-{index}.{extension}"))
    }

    fn open_database(&self) -> rusqlite::Result<rusqlite::Connection> {
        rusqlite::Connection::open(self.directory.join("login.sqlite"))
    }

    fn build_command(&self, index: usize, name: &str) -> Command {
        let mut command = Command::new(self.directory.join("bin/splitpass-login"));
        command.args([name, "--config"]).arg(self.get_path(index, "json")).current_dir("/");
        command
    }

    fn start_instance(&self, index: usize) -> anyhow::Result<Instance> {
        let (log_path, mut command) =
            (self.get_path(index, "log"), self.build_command(index, "serve"));
        let log = File::create(&log_path)?;
        let mut instance = Instance(command.stdout(log.try_clone()?).stderr(log).spawn()?);
        wait_until("the instance listens", || {
            assert!(matches!(instance.0.try_wait(), Ok(None)), "{}", read_text(&log_path));
            read_text(&log_path).contains("Serving")
        });
        Ok(instance)
    }

    fn connect(&self, index: usize) -> anyhow::Result<StreamOwned<ClientConnection, TcpStream>> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(self.directory.join("tls.pem"))?)?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let connection = ClientConnection::new(Arc::new(config), "localhost".try_into()?)?;
        Ok(StreamOwned::new(connection, TcpStream::connect(&self.addresses[index])?))
    }

    fn run_bench(&self, arguments: &str) -> CommandOutput {
        let mut command = Command::new(env!("CARGO_BIN_EXE_splitpass-bench"));
        command.args(arguments.split_whitespace()).current_dir(&self.directory);
        let cluster_path = self.cluster.get_directory().get_cluster_path();
        run_command(command.env("SPLITPASS_CLUSTER", cluster_path), "")
    }

    fn run_load(&self, arguments: &str) -> CommandOutput {
        self.run_bench(&format!(
            "oidc {ACCOUNTS} --origin https://localhost --address {} --ca tls.pem --json \
             --client-secret secret --redirect-uri https://application.example/ \
             --timeout-ms 60000 {arguments}",
            self.addresses.join(",")
        ))
    }
}

impl Drop for Instance {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

fn read_text(path: &Path) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

#[test]
fn a_rolling_restart_fails_no_login_refresh_or_userinfo_call() -> anyhow::Result<()> {
    let deployment = Deployment::create()?;
    let mut instances = [deployment.start_instance(0)?, deployment.start_instance(1)?];
    let output = std::thread::scope(|scope| {
        let arguments = "--client-id RS256 --rate 20 --refresh-rate 50 --userinfo-rate 200";
        let deployment = &deployment;
        let load = scope.spawn(move || deployment.run_load(&format!("{arguments} --duration 10")));
        let mut restart_count = 0;
        loop {
            let index = restart_count % 2;
            let log_path = deployment.get_path(index, "log");
            wait_until("the instance has served a login", || {
                read_text(&log_path).contains(r#""type":"login""#) || load.is_finished()
            });
            if load.is_finished() {
                assert!(restart_count > 0);
                return anyhow::Ok(load.join().unwrap());
            }
            kill_process(Pid::from_child(&instances[index].0), Signal::TERM)?;
            assert!(instances[index].0.wait()?.success());
            instances[index] = deployment.start_instance(index)?;
            restart_count += 1;
        }
    })?;
    let summary = output.assert_success().parse_json();
    for (kind, expected_count) in [("login", 200), ("refresh", 500), ("userinfo", 2000)] {
        let results = &summary["operations"][kind]["results"];
        assert_eq!(*results, json!({ "ok": expected_count }), "{kind}: {}", summary["failures"]);
    }
    Ok(())
}

#[test]
fn a_request_that_crosses_the_end_of_an_idle_connection_is_served() -> anyhow::Result<()> {
    const REQUEST: &[u8] = b"GET /healthz HTTP/1.1\r\nhost: localhost\r\n\r\n";
    let deployment = Deployment::create()?;
    let mut instance = deployment.start_instance(0)?;
    let mut stream = deployment.connect(0)?;
    stream.write_all(REQUEST)?;
    let mut first_response = Vec::new();
    while !first_response.ends_with(b"ok\n") {
        let mut byte = [0];
        stream.read_exact(&mut byte)?;
        first_response.extend(byte);
    }

    kill_process(Pid::from_child(&instance.0), Signal::TERM)?;
    // The client sends its request before it has read whatever the instance sends at its stop.
    stream.sock.peek(&mut [0])?;
    stream.write_all(REQUEST)?;
    let response = std::io::read_to_string(stream)?;
    assert!(response.contains("HTTP/1.1 200 OK") && response.ends_with("ok\n"), "{response:?}");
    assert!(response.contains("connection: close"), "{response:?}");
    assert!(instance.0.wait()?.success());
    Ok(())
}

#[test]
fn a_login_stores_two_rows_and_another_subject_is_a_wrong_result() -> anyhow::Result<()> {
    let deployment = Deployment::create()?;
    let _instance = deployment.start_instance(0)?;
    let arguments = "--client-id ES256 --rate 20 --duration 1";
    let summary = deployment.run_load(arguments).assert_success().parse_json();
    assert_eq!(summary["ok_count"], 20, "{}", summary["failures"]);

    let database = deployment.open_database()?;
    let sql = "SELECT (SELECT count(*) FROM sessions), (SELECT count(*) FROM grants),
        (SELECT count(*) FROM events), (SELECT count(*) FROM items WHERE key NOT LIKE 'cluster:%'
            AND key NOT LIKE 'signing-key:%')";
    let counts: (i64, i64, i64, i64) = database.query_row(sql, [], |row| row.try_into())?;
    // One more login precedes the run.
    assert_eq!(counts, (21, 21, 0, 0));

    database.execute("UPDATE accounts SET id = 'other-' || id", [])?;
    deployment.run_load(arguments).assert_error("sub is \"other-user-1-");
    Ok(())
}
