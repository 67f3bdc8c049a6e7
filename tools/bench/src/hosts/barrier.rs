//! Lets the hosts of a run wait for each other, and gives them one start time.
//!
//! Each host keeps a TCP connection to the coordinator, and sends a line of JSON at the end of each
//! [`Phase`]. When all have, the coordinator replies with its time. A failure ends the run everywhere.
//!
//! The coordinator's first line names the run that hosts can join, or is `null` once that has begun.
//! So a host that sits out one run can already wait for the next.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use itertools::Itertools as _;
use parking_lot::Mutex;
use rustix::net::sockopt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::get_unix_time_ms;

const MAX_LINE_BYTES: u64 = 1 << 16;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// After this much silence a connection is probed, and again at this interval.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// The unanswered probes after which the other host counts as lost.
const KEEPALIVE_COUNT: u32 = 8;
const CONNECT_INTERVAL: Duration = Duration::from_millis(500);

/// A part of a run, at whose end every host waits for all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// The command starts on every host.
    Join,
    /// Nodes and relays start and become ready.
    Start,
    /// Generators send the users to the login service's database, if the run asks for a preload.
    CopyUsers,
    /// Generators preload the accounts, if the run asks for it.
    Preload,
    /// Generators register the accounts that they change, and measure their round trips.
    Prepare,
    /// The workload and the faults. A host that fails now does not end the run.
    Load,
}

/// The longest duration of each phase.
pub(super) type Timeouts = BTreeMap<Phase, Duration>;

/// One host's connection to the coordinator.
pub(super) struct Barrier {
    reader: BufReader<TcpStream>,
    timeouts: Timeouts,
    host: String,
    run_digest: String,
}

#[derive(Serialize, Deserialize)]
struct Arrival {
    host: String,
    /// Differs if the host has another plan or other options.
    run_digest: String,
    error: Option<String>,
}

/// The coordinator's Unix time in milliseconds, or why the run has ended.
type Release = Result<u64, String>;

struct Coordinator {
    /// The hosts that have not failed.
    hosts: BTreeSet<String>,
    run_digest: String,
    arrivals: Receiver<(Arrival, Arc<TcpStream>)>,
    connections: BTreeMap<String, Arc<TcpStream>>,
}

/// Coordinates `hosts` on a new thread, which ends after the last phase or a failure.
pub(super) fn spawn_coordinator(
    listener: TcpListener,
    hosts: BTreeSet<String>,
    (run_name, run_digest): (&str, String),
    timeouts: Timeouts,
) -> JoinHandle<()> {
    let (sender, arrivals) = mpsc::channel();
    let joinable_run = Arc::new(Mutex::new(Some(run_name.to_owned())));
    let greeting = Arc::clone(&joinable_run);
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let (sender, greeting) = (sender.clone(), greeting.lock().clone());
            std::thread::spawn(move || {
                enable_keepalive(&stream)?;
                write_line(&stream, &greeting)?;
                forward_arrivals(&Arc::new(stream), &sender)
            });
        }
    });
    let mut coordinator = Coordinator { hosts, run_digest, arrivals, connections: BTreeMap::new() };
    std::thread::spawn(move || {
        for (phase, timeout) in timeouts {
            let result = coordinator.wait_for_hosts(phase, Instant::now() + timeout);
            joinable_run.lock().take();
            let release: Release =
                result.map(|()| get_unix_time_ms()).map_err(|error| error.to_string());
            for stream in coordinator.connections.values() {
                // The reader of a broken connection reports it.
                let _ = write_line(stream, &release);
            }
            if release.is_err() {
                return;
            }
        }
    })
}

/// Passes on a connection's lines, and its end as a failure of its host.
fn forward_arrivals(
    stream: &Arc<TcpStream>,
    sender: &Sender<(Arrival, Arc<TcpStream>)>,
) -> Result<()> {
    let mut reader = BufReader::new(&**stream);
    let mut arrival: Arrival = read_line(&mut reader)?;
    loop {
        let (host, run_digest) = (arrival.host.clone(), arrival.run_digest.clone());
        let has_failed = arrival.error.is_some();
        sender.send((arrival, Arc::clone(stream)))?;
        if has_failed {
            return Ok(());
        }
        arrival = read_line(&mut reader).unwrap_or_else(|error| Arrival {
            host,
            run_digest,
            error: Some(format!("{error:#}")),
        });
    }
}

impl Coordinator {
    fn wait_for_hosts(&mut self, phase: Phase, deadline: Instant) -> Result<()> {
        let mut awaited_hosts = self.hosts.clone();
        let mut first_error = None;
        while !awaited_hosts.is_empty() {
            let timeout = deadline.saturating_duration_since(Instant::now());
            let Ok((arrival, stream)) = self.arrivals.recv_timeout(timeout) else {
                let names = awaited_hosts.iter().join(",");
                first_error.get_or_insert(anyhow!("the phase {phase:?} timed out at {names}"));
                break;
            };
            let Arrival { host, run_digest, error } = arrival;
            let mismatch = || "its plan or its options differ from the first node's".to_owned();
            if !self.hosts.contains(&host) {
                let _ = write_line(&stream, &Release::Err(mismatch()));
                continue;
            }
            awaited_hosts.remove(&host);
            self.connections.insert(host.clone(), stream);
            if let Some(error) = error.or_else(|| (run_digest != self.run_digest).then(mismatch)) {
                first_error.get_or_insert(anyhow!("{host} failed: {error}"));
                // Hosts that have not joined yet would otherwise not learn the cause.
                if !matches!(phase, Phase::Join | Phase::Load) {
                    break;
                }
            }
        }
        first_error.map_or(Ok(()), Err)
    }
}

impl Barrier {
    /// Waits until the coordinator at `address` is that of the run `run_name`.
    pub(super) fn connect(
        address: SocketAddr,
        host: &str,
        (run_name, run_digest): (&str, String),
        timeouts: Timeouts,
    ) -> Result<Self> {
        let read_greeting = || {
            let stream = TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)?;
            stream.set_read_timeout(Some(CONNECT_TIMEOUT))?;
            enable_keepalive(&stream)?;
            let mut reader = BufReader::new(stream);
            anyhow::Ok((read_line::<Option<String>>(&mut reader)?, reader))
        };
        let mut deadline = Instant::now() + timeouts[&Phase::Join];
        loop {
            match read_greeting() {
                Ok((Some(name), reader)) if name == run_name => {
                    return Ok(Self { reader, timeouts, host: host.to_owned(), run_digest });
                }
                // The timeout begins when the other run has ended.
                Ok(_) => deadline = Instant::now() + timeouts[&Phase::Join],
                Err(_) if Instant::now() < deadline => {}
                Err(error) => {
                    return Err(error.context(format!("cannot reach the first node at {address}")));
                }
            }
            std::thread::sleep(CONNECT_INTERVAL);
        }
    }

    /// Waits until every host has ended `phase`, and returns the coordinator's Unix time in ms.
    pub(super) fn wait(&mut self, phase: Phase) -> Result<u64> {
        // After a failed write, the reply may still give the cause.
        let _ = self.send_arrival(None);
        self.reader.get_ref().set_read_timeout(Some(self.timeouts[&phase] + CONNECT_TIMEOUT))?;
        let release: Release = read_line(&mut self.reader)
            .with_context(|| format!("the first node's host did not end the phase {phase:?}"))?;
        release.or_else(|reason| bail!(reason))
    }

    /// Tells the other hosts why this one leaves.
    pub(super) fn report_failure(&self, error: &anyhow::Error) {
        // The coordinator has gone if the error came from it.
        let _ = self.send_arrival(Some(format!("{error:#}").chars().take(2000).collect()));
    }

    fn send_arrival(&self, error: Option<String>) -> Result<()> {
        let (host, run_digest) = (self.host.clone(), self.run_digest.clone());
        write_line(self.reader.get_ref(), &Arrival { host, run_digest, error })
    }
}

/// A lost machine closes no connection, and would otherwise cost the whole timeout of its phase.
fn enable_keepalive(stream: &TcpStream) -> std::io::Result<()> {
    sockopt::set_socket_keepalive(stream, true)?;
    sockopt::set_tcp_keepidle(stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(stream, KEEPALIVE_INTERVAL)?;
    Ok(sockopt::set_tcp_keepcnt(stream, KEEPALIVE_COUNT)?)
}

fn write_line(mut stream: &TcpStream, message: &impl Serialize) -> Result<()> {
    Ok(stream.write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
}

fn read_line<T: DeserializeOwned>(reader: &mut impl BufRead) -> Result<T> {
    let mut line = String::new();
    ensure!(reader.take(MAX_LINE_BYTES).read_line(&mut line)? > 0, "the connection was closed");
    Ok(serde_json::from_str(&line)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG_TIMEOUT: Duration = Duration::from_secs(120);

    /// Starts a coordinator of the hosts `a` and `b`, and returns a function that connects a host.
    fn start_coordinator(join_timeout: Duration) -> impl Fn(&str, &str) -> Barrier {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let timeouts = Timeouts::from([(Phase::Join, join_timeout), (Phase::Start, LONG_TIMEOUT)]);
        let hosts = ["a", "b"].map(str::to_owned).into();
        spawn_coordinator(listener, hosts, ("run", "digest".to_owned()), timeouts.clone());
        move |host, digest| {
            Barrier::connect(address, host, ("run", digest.into()), timeouts.clone()).unwrap()
        }
    }

    fn join_both(first: &mut Barrier, second: &mut Barrier) -> [Result<u64>; 2] {
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| second.wait(Phase::Join));
            [first.wait(Phase::Join), thread.join().unwrap()]
        })
    }

    #[test]
    fn hosts_get_one_time_and_learn_of_a_failure() {
        let connect = start_coordinator(LONG_TIMEOUT);
        let (mut first, mut second) = (connect("a", "digest"), connect("b", "digest"));
        let times = join_both(&mut first, &mut second).map(Result::unwrap);
        assert_eq!(times[0], times[1]);
        second.report_failure(&anyhow!("disk full"));
        assert_eq!(first.wait(Phase::Start).unwrap_err().to_string(), "b failed: disk full");
    }

    #[test]
    fn host_with_other_options_ends_the_run() {
        let connect = start_coordinator(LONG_TIMEOUT);
        for result in join_both(&mut connect("a", "digest"), &mut connect("b", "other")) {
            assert!(result.unwrap_err().to_string().starts_with("b failed: its plan"));
        }
    }

    #[test]
    fn host_waits_while_the_coordinator_has_another_run() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let timeouts = Timeouts::from([(Phase::Join, LONG_TIMEOUT)]);
        let run = || ("next", "digest".to_owned());
        std::thread::scope(|scope| {
            let host = scope.spawn(|| {
                Barrier::connect(address, "a", run(), timeouts.clone())?.wait(Phase::Join)
            });
            for greeting in [Some("earlier"), None] {
                write_line(&listener.accept().unwrap().0, &greeting).unwrap();
            }
            spawn_coordinator(listener, ["a".to_owned()].into(), run(), timeouts.clone());
            host.join().unwrap().unwrap();
        });
    }

    #[test]
    fn all_of_400_hosts_pass_the_barrier() {
        rlimit::increase_nofile_limit(1024).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, run) = (listener.local_addr().unwrap(), || ("run", "digest".to_owned()));
        let timeouts = Timeouts::from([(Phase::Join, LONG_TIMEOUT)]);
        let hosts: BTreeSet<_> = (0..400).map(|index| format!("host-{index}")).collect();
        spawn_coordinator(listener, hosts.clone(), run(), timeouts.clone());
        let times = std::thread::scope(|scope| {
            let join =
                |host| Barrier::connect(address, host, run(), timeouts.clone())?.wait(Phase::Join);
            let threads = hosts.iter().map(|host| scope.spawn(move || join(host))).collect_vec();
            threads.into_iter().map(|thread| thread.join().unwrap().unwrap()).collect_vec()
        });
        assert!(times.iter().all_equal());
    }

    #[test]
    fn timeout_names_the_missing_host() {
        let error = start_coordinator(Duration::from_secs(2))("a", "digest").wait(Phase::Join);
        assert_eq!(error.unwrap_err().to_string(), "the phase Join timed out at b");
    }
}
