//! `splitpass demo`: a narrated run against five temporary node processes.
//!
//! Every step checks its result, and the command fails if one is not as narrated.

mod web;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use splitpass_client::{Client, ClientConfig, ClientError, Session, SessionRequest, create_client};
use splitpass_protocol::cluster::{Cluster, Settings, SignUp, parse_application_key};
use splitpass_protocol::{OPERATOR_COUNT, Timestamp};
use splitpass_setup::development::{DevelopmentDirectory, DevelopmentOptions, Placement};
use splitpass_setup::files::{Access, parse_file};
use splitpass_setup::{NodeProcess, PortRange, RelayProcess, Signal};
use splitpass_verifier::internal::OfflineVerifier;
use tokio::signal::unix::{SignalKind, signal};

const USERNAME: &str = "alice";
const PASSWORD: &str = "correct horse battery staple";
const WRONG_PASSWORD: &str = "correct horse battery stable";
const NEW_PASSWORD: &str = "a new password for a new year";

/// The options of `splitpass demo`.
#[derive(clap::Args)]
pub struct DemoArguments {
    /// Serve an example web application with a live view of the operators, until Ctrl-C
    #[arg(long)]
    web: bool,
    #[command(flatten)]
    web_arguments: web::WebArguments,
}

/// Five running nodes, ordered by operator, and a relay.
struct DemoCluster {
    cluster: Arc<Cluster>,
    nodes: Vec<NodeProcess>,
    relay: RelayProcess,
    ports: PortRange,
}

/// Runs the demo. Its processes and files are gone afterwards, also after Ctrl-C.
pub async fn run(arguments: DemoArguments) -> Result<()> {
    let temporary_directory = tempfile::TempDir::with_prefix("splitpass-demo-")?;
    let directory = DevelopmentDirectory(temporary_directory.path().to_owned());
    let mut terminations = signal(SignalKind::terminate())?;
    tokio::select! {
        biased;
        _ = tokio::signal::ctrl_c() => {}
        _ = terminations.recv() => {}
        result = web::serve(&arguments.web_arguments, &directory), if arguments.web => return result,
        result = run_steps(&directory), if !arguments.web => return result,
    }
    ensure!(arguments.web, "interrupted");
    Ok(())
}

fn start_cluster(directory: &DevelopmentDirectory) -> Result<DemoCluster> {
    let ports = PortRange::reserve()?;
    let cluster = Arc::new(directory.create_cluster(&DevelopmentOptions {
        placement: Placement::Loopback([1; OPERATOR_COUNT]),
        base_port: ports.get_first_port(),
        settings: Settings { sign_up: SignUp::Open, ..Settings::default() },
        node_template: toml::Table::new(),
    })?);
    let nodes = crate::dev::start_nodes(directory)?;
    Ok(DemoCluster {
        cluster,
        nodes,
        relay: crate::dev::start_relay(directory, None, None)?,
        ports,
    })
}

async fn run_steps(directory: &DevelopmentDirectory) -> Result<()> {
    println!("1. Five operators each generate their own keys and start a node.");
    let DemoCluster { cluster, mut nodes, relay, ports: _ports } = start_cluster(directory)?;
    for ((operator, address), node) in
        crate::probe::list_targets(&cluster, 1).into_iter().zip(&nodes)
    {
        println!("   operator {operator}: {}, process {}", address.client_address, node.get_id());
    }
    println!("   a relay, which is trusted for nothing: {}", relay.url);
    let (timeout, relay_url) = (Duration::from_secs(60), Some(relay.url.clone()));
    let config = ClientConfig { timeout, relay: relay_url, ..ClientConfig::default() };
    // The cluster is temporary, so its recovery code needs no backup.
    let client = create_client(Arc::clone(&cluster), config).with_storage(None);

    println!("2. {USERNAME} registers with {PASSWORD:?}. No operator sees the password.");
    let receipt = client.register(USERNAME, PASSWORD, Default::default()).await?;
    println!("   three operators have stored version {}", receipt.version);

    println!("3. {USERNAME} logs in, and an application verifies the token.");
    let session = expect_login(&client, PASSWORD).await?;
    compare_session_keys(directory, cluster, &session)?;

    println!("4. A login with {WRONG_PASSWORD:?} is rejected.");
    expect_rejection(&client, WRONG_PASSWORD).await?;

    println!("5. Operators 1 and 2 are stopped. The other three are enough.");
    signal_nodes(&mut nodes[..2], Signal::STOP)?;
    expect_login(&client, PASSWORD).await?;

    println!("6. Operator 3 is stopped too. Two operators cannot log anyone in.");
    signal_nodes(&mut nodes[2..3], Signal::STOP)?;
    let config = ClientConfig { timeout: Duration::from_secs(2), ..ClientConfig::default() };
    match log_in(&client.with_config(config), PASSWORD).await {
        Err(error @ ClientError::Unavailable(_)) => println!("   refused: {}", error.get_code()),
        result => bail!("expected `unavailable`, but the result is {result:?}"),
    }

    println!("7. All five run again. {USERNAME} changes the password to {NEW_PASSWORD:?}.");
    signal_nodes(&mut nodes[..3], Signal::CONT)?;
    nodes.iter_mut().try_for_each(|node| node.wait_until_ready(Duration::from_secs(60)))?;
    let receipt =
        client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default()).await?;
    println!("   three operators have stored version {}", receipt.version);

    println!("8. The old password is rejected, and the new one works.");
    expect_rejection(&client, PASSWORD).await?;
    expect_login(&client, NEW_PASSWORD).await?;

    println!("Done. `splitpass dev` runs a cluster for your own commands.");
    Ok(())
}

async fn log_in(client: &Client, password: &str) -> Result<Session, ClientError> {
    client.login(USERNAME, password, &SessionRequest::default(), Default::default()).await
}

async fn expect_login(client: &Client, password: &str) -> Result<Session> {
    let start = Instant::now();
    let session = log_in(client, password).await?;
    let ([first, second, third], elapsed_ms) =
        (session.get_operators(), start.elapsed().as_millis());
    println!(
        "   logged in by operators {first}, {second} and {third} in {elapsed_ms} ms, with Argon2id"
    );
    Ok(session)
}

async fn expect_rejection(client: &Client, password: &str) -> Result<()> {
    match log_in(client, password).await {
        Err(error @ ClientError::InvalidCredentials) => {
            println!("   rejected: {}", error.get_code())
        }
        result => bail!("expected `invalid_credentials`, but the result is {result:?}"),
    }
    Ok(())
}

fn compare_session_keys(
    directory: &DevelopmentDirectory,
    cluster: Arc<Cluster>,
    session: &Session,
) -> Result<()> {
    let key =
        parse_file(&directory.get_application_key_path(), Access::Private, parse_application_key)?;
    let now = Timestamp::from(SystemTime::now());
    let verifier = OfflineVerifier::new(cluster, Settings::DEFAULT_AUDIENCE);
    let verified = verifier.verify(&session.encode_token(), &session.compute_proof(), &key, now)?;
    println!("   client's session key:      {}", hex::encode(session.session_key.expose_secret()));
    println!("   application's session key: {}", hex::encode(verified.session_key.expose_secret()));
    ensure!(session.session_key == verified.session_key, "the session keys differ");
    Ok(())
}

fn signal_nodes(nodes: &mut [NodeProcess], signal: Signal) -> Result<()> {
    nodes.iter_mut().try_for_each(|node| node.send_signal(signal))
}
