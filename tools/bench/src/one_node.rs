//! The `one-node` command: logins at a single operator, with a generator that is cheap enough to saturate a node.
//!
//! It repeats the deterministic dealing of each preloaded account, so it needs no quorum. It verifies each
//! `KE2`, sends a valid `KE3` and decrypts the signed statement.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::net::UdpSocket;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rayon::prelude::*;
use splitpass_crypto::{Answer, ClientLogin, ClientSignature, OpenedEnvelope, SymmetricKey};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::context::build_opaque_context;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{
    FinishPayload, FinishRequest, Purpose, Reply, Request, Response, StartRequest,
};
use splitpass_protocol::transport::{
    ClientChannel, PADDED_DATAGRAM_BYTES, ReplyBody, ReplyPacket, RequestBody, RequestPacket,
};
use splitpass_protocol::{AccountId, Nonce, OperatorIndex, Timestamp};

use crate::load::{AccountSelector, Popularity, Workload};
use crate::{AccountSet, ClusterFile, Shard};

const OPERATOR: OperatorIndex = OperatorIndex::ALL[0];
const ZIPF_EXPONENT: f64 = 0.5;
/// A login fails if no datagram arrives for this long.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_micros(100);

/// The arguments of `one-node`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The number of preloaded accounts.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    accounts: u64,
    /// The seed of the preload.
    #[arg(long, value_name = "S")]
    seed: u64,
    /// The number of logins.
    #[arg(long, value_name = "N")]
    logins: usize,
    /// The rate of Poisson arrivals [default: whenever fewer than --concurrency are in progress]
    #[arg(long, value_name = "LOGINS_PER_S")]
    rate: Option<std::num::NonZeroU32>,
    /// The most logins in progress.
    #[arg(long, value_name = "N", default_value = "384")]
    concurrency: std::num::NonZeroUsize,
}

/// A login whose cryptography is computed up to the first request.
struct Login {
    account: AccountId,
    client: ClientLogin,
    envelope: OpenedEnvelope,
    channel: ClientChannel,
    timestamp: Timestamp,
    session_key: Option<SymmetricKey>,
}

/// One thread's socket and its logins in progress, by channel.
struct Sender<'a> {
    cluster: &'a Cluster,
    purpose: Purpose,
    socket: UdpSocket,
    logins: HashMap<[u8; 8], Login>,
    ok_count: usize,
}

/// Prepares the logins, prints `started`, runs them at operator 1's only node, and prints the counts as JSON.
pub fn run(arguments: &Arguments) -> Result<()> {
    let cluster = arguments.cluster.load()?;
    let popularity = Popularity { zipf_exponent: ZIPF_EXPONENT, ..Popularity::default() };
    let workload = Workload { account_count: arguments.accounts, popularity, ..Default::default() };
    let selector = AccountSelector::new(&workload, Shard::WHOLE);
    let accounts = AccountSet::from_seed(arguments.seed);
    let thread_count = rayon::current_num_threads();
    let prepare_login =
        |_| Login::prepare(&cluster, &accounts, selector.choose_popular(&mut rand::rng()));
    let shares = (0..thread_count)
        .into_par_iter()
        .map(|index| (index..arguments.logins).step_by(thread_count).map(prepare_login).collect());
    let shares: Vec<Vec<Login>> = shares.collect::<Result<_>>()?;

    println!("started");
    let start_time = Instant::now();
    let rate = arguments.rate.map(|rate| f64::from(rate.get()) / thread_count as f64);
    let concurrency = arguments.concurrency.get().div_ceil(thread_count);
    let run_share = |logins| Sender::connect(&cluster)?.run_logins(logins, rate, concurrency);
    let ok_count = shares.into_par_iter().with_max_len(1).map(run_share).sum::<Result<usize>>()?;
    let (failed_count, duration_s) =
        (arguments.logins - ok_count, start_time.elapsed().as_secs_f64());
    let counts = serde_json::json!({
        "ok_count": ok_count, "failed_count": failed_count, "duration_s": duration_s
    });
    println!("{counts}");
    Ok(())
}

impl Login {
    fn prepare(cluster: &Cluster, accounts: &AccountSet, index: u64) -> Result<Self> {
        let (account, client, envelope) = accounts.open_envelope(cluster, index)?;
        let operator = cluster.get_operator(OPERATOR);
        let key_epoch = operator.get_key_epoch();
        let transport_key = operator.get_transport_key(key_epoch).context("no transport key")?;
        let recipients = [(OPERATOR, key_epoch, *transport_key)];
        let channels = ClientChannel::open_all(cluster.get_id(), &recipients, &mut rand::rng());
        let channel = channels.into_iter().flatten().next().context("invalid transport key")?;
        Ok(Self { account, client, envelope, channel, timestamp: Timestamp(0), session_key: None })
    }
}

impl<'a> Sender<'a> {
    fn connect(cluster: &'a Cluster) -> Result<Self> {
        let operator = cluster.get_operator(OPERATOR);
        let node = cluster.get_owner(OPERATOR, splitpass_protocol::Partition(0));
        let socket = UdpSocket::bind("0.0.0.0:0")?;
        socket.connect(&node.client_address)?;
        socket.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20)?;
        let client_key = operator.get_current_keys().exchange_key;
        let purpose =
            Purpose::Session { audience: "bench".to_owned(), nonce: Nonce([0; 32]), client_key };
        Ok(Self { cluster, purpose, socket, logins: HashMap::new(), ok_count: 0 })
    }

    /// Returns how many of `logins` succeeded. A refused, reserved or lost start is not repeated.
    fn run_logins(
        mut self,
        mut logins: Vec<Login>,
        rate: Option<f64>,
        concurrency: usize,
    ) -> Result<usize> {
        let (mut arrival_time, mut activity_time) = (Instant::now(), Instant::now());
        let mut buffer = [0; 2048];
        while !logins.is_empty() || !self.logins.is_empty() {
            while self.logins.len() < concurrency
                && arrival_time <= Instant::now()
                && let Some(login) = logins.pop()
            {
                self.send_start(login)?;
                let interval_s = rate.map(|rate| -(1.0 - rand::random::<f64>()).ln() / rate);
                arrival_time += Duration::from_secs_f64(interval_s.unwrap_or_default());
                activity_time = Instant::now();
            }
            match self.socket.recv(&mut buffer) {
                Ok(length) => {
                    self.handle_reply(ReplyPacket::decode(&buffer[..length])?)?;
                    activity_time = Instant::now();
                }
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error.into()),
                Err(_) if activity_time.elapsed() > REPLY_TIMEOUT => self.logins.clear(),
                // A thread that blocks on the socket would make the node pay for each wake-up.
                Err(_) => std::thread::sleep(POLL_INTERVAL),
            }
        }
        Ok(self.ok_count)
    }

    fn send_start(&mut self, mut login: Login) -> Result<()> {
        login.timestamp = SystemTime::now().into();
        let request = Request::Start(StartRequest {
            account: login.account,
            ke1: *login.client.get_ke1(),
            timestamp: login.timestamp,
            purpose: self.purpose.clone(),
            epochs: None,
            sync: false,
            claim_reservation: false,
            reservation_tag: None,
            owner_proof: None,
        });
        self.send_request(login, &request)
    }

    fn handle_reply(&mut self, ReplyPacket { id, body }: ReplyPacket) -> Result<()> {
        let (Some(mut login), ReplyBody::Sealed(sealed)) = (self.logins.remove(&id.channel), body)
        else {
            return Ok(());
        };
        let reply =
            login.channel.open_reply(id.counter, &sealed).context("invalid sealed reply")?;
        match decode::<Reply>(&reply)?.result {
            Ok(Response::Start(response)) => {
                let Some(evaluation) = response.evaluation else { return Ok(()) };
                let Login { account, timestamp, .. } = login;
                let context = build_opaque_context(
                    &account,
                    &self.purpose,
                    timestamp,
                    &response.epochs,
                    OPERATOR,
                );
                let answer = Answer { operator: OPERATOR, ke2: &evaluation.ke2 };
                let session =
                    login.client.finish(&login.envelope, &[(answer, &context)]).remove(0)?;
                login.session_key = Some(session.session_key);
                let request = Request::Finish(FinishRequest {
                    account,
                    handshake: evaluation.handshake,
                    ke3: session.ke3,
                    // A node stores this signature for its peers without verifying it.
                    signature: Some(ClientSignature([1; 64])),
                    expiry: None,
                    account_key: None,
                    ticket: None,
                });
                self.send_request(login, &request)?;
            }
            Ok(Response::Finish(ciphertext)) => {
                let payload =
                    login.session_key.and_then(|key| FinishPayload::decrypt(&key, &ciphertext));
                ensure!(payload.is_some(), "the session key does not decrypt the finish reply");
                self.ok_count += 1;
            }
            _ => {}
        }
        Ok(())
    }

    fn send_request(&mut self, mut login: Login, request: &Request) -> Result<()> {
        let node = self.cluster.get_owner(OPERATOR, self.cluster.get_partition(&login.account)).id;
        let sealed = login.channel.seal_request(node, rand::rng().random(), &encode(request));
        let body = RequestBody::Sealed(sealed);
        let packet = RequestPacket { operator: OPERATOR, node, cookie: None, priority: None, body };
        self.socket.send(&packet.encode(PADDED_DATAGRAM_BYTES))?;
        self.logins.insert(packet.get_id().channel, login);
        Ok(())
    }
}
